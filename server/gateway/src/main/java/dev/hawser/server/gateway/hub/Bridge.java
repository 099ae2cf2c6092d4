package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A share's entries from some seconds before the hub held it. They keep the view of a process moving that has the objects already, while
 * the hub's own copy comes.
 *
 * <p><b>Why it misses nothing.</b> It is made at an index of the feed from which on the hub is fed all the share's entries, and it takes
 * each of those. The steps up to that index come from a replica with the same history, without a gap, back to a step by which the share
 * was in the group and had no entry above some time. So it has each entry above that time exactly once. It shows them as a tail does,
 * before the closed time that passes them. It ends with its {@link HeldShare}, and so with any gap in the feed, and with a seal.
 */
final class Bridge {
    private final ShareTap tap;
    private final long wantedAfter;
    private final ShareCopy noObjects = new ShareObjects().freeze();
    private final Tail tail = new Tail();
    private final Turnover turnover = new Turnover();
    private final PriorityQueue<FedEntry> unclosed = new PriorityQueue<>();

    /** The entries so far, in no order, until the last page has come. */
    private @Nullable ByteWriter gathered = new ByteWriter(0);

    private long after;
    private boolean ended;

    /** For how many ticks the share has been live. */
    int spareTicks;

    Bridge(ShareTap tap, long wantedAfter) {
        this.tap = tap;
        this.wantedAfter = wantedAfter;
    }

    ShareTap tap() {
        return tap;
    }

    long wantedAfter() {
        return wantedAfter;
    }

    void take(Slice entry) {
        if (gathered != null) {
            gathered.writeRaw(entry.array(), entry.offset(), entry.length());
        } else if (!ended) {
            sortIn(FedEntry.read(0, entry, entry.reader()));
        }
    }

    private void sortIn(FedEntry fed) {
        if (fed.time() > after) {
            unclosed.add(fed);
        }
    }

    /** Hears that it has all the entries after a time. */
    void open(long time, long closed) {
        if (gathered != null) {
            Slice entries = gathered.toSlice();
            gathered = null;
            after = time;
            for (ByteReader in = entries.reader(); in.hasMore(); ) {
                sortIn(FedEntry.read(0, entries, in));
            }
            close(closed);
            publish();
        }
    }

    /** Shows lanes the entries that the closed time has passed. */
    void close(long closed) {
        int before = unclosed.size();
        while (!unclosed.isEmpty() && unclosed.element().time() <= closed) {
            FedEntry fed = unclosed.remove();
            tail.append(fed.time(), fed.encoded());
        }
        if (unclosed.size() < before) {
            publish();
        }
    }

    void shorten(TailPolicy policy, int limitBytes) {
        Entries old = tail.entries().through(policy.dropThrough(tail.entries(), limitBytes));
        if (!ended && !old.isEmpty()) {
            after = old.lastTime();
            tail.dropFirst(old.count());
            publish();
        }
    }

    private void publish() {
        Entries entries = tail.entries();
        turnover.advanceTo(tail.releasedBytes());
        var version = new Turnover.Version(turnover, turnover.mark(), tail.heldBytes());
        long lastTime = entries.isEmpty() ? after : entries.lastTime();
        tap.publishBridge(new ShareWindow(noObjects, after, 0, entries, after, lastTime, version, null));
    }

    long bytes() {
        return (long) tail.byteCount() + (gathered == null ? 0 : gathered.size());
    }

    boolean hasEnded() {
        return ended;
    }

    void end() {
        if (!ended) {
            ended = true;
            gathered = null;
            unclosed.clear();
            tail.dropFirst(tail.entries().count());
            turnover.advanceTo(Long.MAX_VALUE);
            tap.publishBridge(null);
        }
    }
}
