package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub.CopyChunk;
import dev.hawser.server.peers.ToHub.Feed;
import dev.hawser.server.peers.ToHub.FeedStart;
import dev.hawser.server.peers.ToHub.Pledge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The shares that the hub holds of one group, and the sorting of the group's feed into them. */
final class FollowedGroup {
    /** Each share is looked after once in so many ticks, and not all at the same one. */
    private static final int SWEEP_TICKS = 10;

    /** A share that will be in the feed from a filter on. */
    private record Awaited(ShareTap tap, long filter) {}

    private final Silence silence;
    private final GatewaySettings settings;
    private final Loop loop;
    private final GroupProgress progress;
    private final TailFolder folder;
    private final FeedCursor cursor;
    private final Copier copier;
    private final TailPolicy policy;
    private final Predicate<ShareTap> forget;
    private final Map<Integer, HeldShare> shares = new LinkedHashMap<>();

    /** The shares that have entries above their closed times. */
    private final List<HeldShare> unclosed = new ArrayList<>();

    private final List<HeldShare> settling = new ArrayList<>();
    private final Deque<Awaited> awaited = new ArrayDeque<>();
    private boolean filterPosted;
    private ClosedTimes closed = ClosedTimes.NONE;
    private long ticks;

    /** The predicate takes a tap out of lanes' reach unless one holds it, and tells whether it did. */
    FollowedGroup(
            GatewaySettings settings,
            Loop loop,
            GroupProgress progress,
            TailFolder folder,
            Consumer<ToGroup> leader,
            Predicate<ShareTap> forget,
            Silence silence) {
        this.silence = silence;
        this.forget = forget;
        this.settings = settings;
        this.progress = progress;
        this.folder = folder;
        this.cursor = new FeedCursor(leader, loop.random().nextLong(1L << 62));
        this.loop = loop;
        this.copier = new Copier(loop, leader, this::onLoaded);
        this.policy = new TailPolicy(settings, silence.tickMicros());
    }

    GroupProgress progress() {
        return progress;
    }

    boolean isInUse() {
        return !shares.isEmpty() || !awaited.isEmpty();
    }

    Collection<HeldShare> shares() {
        return shares.values();
    }

    void hold(ShareTap tap) {
        awaited.add(new Awaited(tap, cursor.nextFilter()));
        changeFilterSoon();
    }

    /** One open may bring thousands of shares, each in a task of its own, and one filter serves them all. */
    private void changeFilterSoon() {
        if (!filterPosted) {
            filterPosted = true;
            loop.execute(() -> {
                filterPosted = false;
                var wanted = new TreeSet<>(shares.keySet());
                awaited.forEach(share -> wanted.add(share.tap().share()));
                if (!wanted.isEmpty()) {
                    cursor.askFor(wanted);
                }
            });
        }
    }

    /** Starts to collect the entries of the shares that a filter has, and tells whether feeds with that filter can be used. */
    boolean takeFilter(long filter) {
        if (!cursor.relyOn(filter)) {
            return false;
        }
        while (!awaited.isEmpty() && awaited.element().filter() <= filter) {
            load(awaited.remove().tap());
        }
        return true;
    }

    private void load(ShareTap tap) {
        var share = new HeldShare(tap, cursor.index());
        HeldShare replaced = shares.put(tap.share(), share);
        if (replaced != null) {
            replaced.discard();
        }
        if (cursor.isStarted()) {
            copier.pull(share);
        }
    }

    void take(FeedStart start) {
        if (isInUse() && cursor.startsAt(start.index())) {
            unclosed.clear();
            for (HeldShare share : List.copyOf(shares.values())) {
                // A gateway that was cut off has lost its sessions, and would copy all their shares for nobody.
                if (!dropIfUnheld(share)) {
                    load(share.tap());
                }
            }
            close(start.closed());
            stopIfUnused();
        }
    }

    void take(Feed feed) {
        if (!takeFilter(feed.filter()) || !cursor.continuesWith(feed)) {
            return;
        }
        byte[] array = feed.entries().array();
        for (ByteReader in = feed.entries().reader(); in.hasMore(); ) {
            int id = in.readInt();
            HeldShare share = shares.get(id);
            int start = in.position();
            LogEntry entry = LogEntry.read(in);
            invariant(
                    entry.time() > closed.ofShare(id), "an entry at %s is fed after its time has closed", entry.time());
            if (share != null) {
                if (!share.hasUnclosed()) {
                    unclosed.add(share);
                }
                share.take(new FedEntry(feed.index(), entry, new Slice(array, start, in.position() - start)));
            }
        }
        close(feed.closed());
    }

    /** At any other index, the pledge would close time over entries that have yet to come, or undo what a later feed said. */
    void take(Pledge pledge) {
        if (cursor.isStarted()
                && cursor.index() == pledge.index()
                && pledge.closed().last() > closed.last()) {
            close(pledge.closed());
        }
    }

    void take(CopyChunk chunk) {
        copier.take(chunk);
    }

    private void close(ClosedTimes times) {
        closed = times;
        for (HeldShare share : unclosed) {
            share.close(closedTimeOf(share));
        }
        unclosed.removeIf(share -> share.isDiscarded() || !share.hasUnclosed());
        if (!settling.isEmpty()) {
            settling.removeIf(share -> share.isDiscarded() || share.publish(closedTimeOf(share)));
        }
        progress.close(closed);
    }

    private void onLoaded(HeldShare share) {
        if (!share.publish(closedTimeOf(share))) {
            settling.add(share);
        }
    }

    private long closedTimeOf(HeldShare share) {
        return closed.ofShare(share.tap().share());
    }

    void leaderChanged() {
        if (isInUse()) {
            cursor.leaderChanged();
            copier.leaderChanged();
        }
    }

    /**
     * Does the periodic work.
     *
     * @param limitBytes the size at which a tail is cut however young it is
     */
    void tick(int limitBytes) {
        ticks++;
        policy.tick(closed.lowest());
        if (!isInUse()) {
            return;
        }
        cursor.tick();
        progress.setFeedStalled(cursor.isStalled());
        copier.tick();
        List<HeldShare> due = shares.values().stream()
                .filter(share -> (ticks + share.tap().share()) % SWEEP_TICKS == 0 || share.entryBytes() > limitBytes)
                .toList();
        due.forEach(share -> sweep(share, limitBytes));
        stopIfUnused();
    }

    private void stopIfUnused() {
        if (!isInUse()) {
            cursor.stop();
            unclosed.clear();
            settling.clear();
            copier.tick();
        }
    }

    private void sweep(HeldShare share, int limitBytes) {
        share.idleSweeps = share.tap().isHeld() ? 0 : share.idleSweeps + 1;
        long idleMicros = silence.microsOf(SWEEP_TICKS) * share.idleSweeps;
        if (idleMicros > settings.idleShareMicros() && dropIfUnheld(share)) {
            return;
        }
        if (share.isLive()) {
            long deletesThrough = closed.lowest() - settings.deleteRetentionMicros();
            folder.fold(share, policy.foldThrough(share.tail(), limitBytes), deletesThrough);
        } else if (isOverfull(share)) {
            // The copy is so late that a newer one is cheaper than the entries that it would need.
            load(share.tap());
        }
    }

    private boolean dropIfUnheld(HeldShare share) {
        if (!forget.test(share.tap())) {
            return false;
        }
        shares.remove(share.tap().share());
        share.discard();
        changeFilterSoon();
        return true;
    }

    private static boolean isOverfull(HeldShare share) {
        return share.entryBytes() > TailPolicy.HARD_LIMIT_BYTES;
    }
}
