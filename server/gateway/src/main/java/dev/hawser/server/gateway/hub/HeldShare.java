package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.peers.ToGroup.AskCopy.Extent;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to keep a share current: from the moment that the hub starts to collect its entries, until the share is
 * dropped or the feed breaks.
 *
 * <p>It is <em>loading</em> until the copy has come, and keeps the closed entries aside meanwhile. The copy may hold
 * commits above the closed time and lack others below those, so the share is then <em>settling</em>: entries at or below
 * the copy's last write go straight into the base. Once the closed time has passed that write, the base is the share as
 * of that time, and the share is <em>live</em>.
 *
 * <p>The copy's chunks are cut at different indexes, so each key needs the entries after the index of its own chunk. Those up to the last
 * chunk's index are not above the copy's last write, so they too are in the base before the share is live.
 *
 * <p>A live share that is sealed keeps its base and tail, and is handed to its new group. It is then <em>resuming</em>: it keeps that
 * group's entries aside until those that it has missed since the seal have come.
 *
 * <p>A share that only shortcuts have lately asked for is <em>tail-only</em>. Their processes have its objects, so its base is neither copied nor
 * kept up, and its entries stay in the {@link RecentSteps}.
 */
final class HeldShare {

    /** Even the smallest copy takes a few messages, and makes a process wait. */
    private static final int LEAST_COST_OF_COPY_BYTES = 64 << 10;

    /** What it takes without objects and entries: itself, its tap, its window, its frozen base, and its places in the hub's tables. */
    private static final int OWN_BYTES = ShareObjects.OWN_BYTES + 1400;

    /** An entry that waits for the copy is six objects. */
    private static final int BYTES_PER_EARLY_ENTRY = 224;

    private final RecentSteps.@Nullable Chain chain;
    private ShareTap tap;
    private long firstIndex;
    private final Tail tail = new Tail();
    private final Turnover turnover = new Turnover();

    /** Entries above the closed time. The group parks whatever holds that back for two seconds, which bounds them. */
    private final PriorityQueue<FedEntry> unclosed = new PriorityQueue<>();

    private final List<FedEntry> early = new ArrayList<>();
    private long earlyBytes;
    private @Nullable ShareObjects objects;

    /** The index of the copy's last chunk. */
    private long copyIndex;

    /** The index of each chunk, by the key at which it begins. It is needed only until the share is live. */
    private NavigableMap<Key, Long> indexFromKey = Collections.emptyNavigableMap();

    private long baseTime;
    private long tailAfter;
    private @Nullable Base base;
    private @Nullable Bridge bridge;
    private boolean hasAppended;
    private boolean resuming;
    private volatile boolean discarded;

    /** Whether it replaces an earlier copy, so that frames may be waiting for it. */
    boolean isAwaitedAgain;

    int idleSweeps;

    /** For how many sweeps no holder has needed its objects. */
    int unreadSweeps;

    /** How many bytes of entries have left its tail since a session last held it. */
    private long foldedIdleBytes;

    /** The objects at one moment, with what they then took of the heap, and had let go of. */
    record Base(ShareCopy copy, long heldBytes, long releasedBytes) {
        static Base of(ShareObjects objects) {
            long heldBytes = objects.heldBytes();
            long releasedBytes = objects.releasedBytes();
            return new Base(objects.freeze(), heldBytes, releasedBytes);
        }
    }

    /** Starts collecting the entries that come after the index. */
    HeldShare(ShareTap tap, long firstIndex, RecentSteps steps) {
        chain = tap.needsObjects() ? null : steps.new Chain();
        this.tap = tap;
        this.firstIndex = firstIndex;
    }

    ShareTap tap() {
        return tap;
    }

    boolean isTailOnly() {
        return chain != null;
    }

    /** Returns what takes the entries of a tail-only share, or null. */
    RecentSteps.@Nullable Chain chain() {
        return chain;
    }

    /** Returns what takes its entries too, or null. */
    @Nullable
    Bridge bridge() {
        return bridge;
    }

    /** Tells whether its copy has yet to come, and no bridge has been tried that would reach back to the view. */
    boolean needsBridgeFrom(long view) {
        return view != ShareTap.NO_VIEW
                && base == null
                && !discarded
                && !tap.isDeleted()
                && !isTailOnly()
                && (bridge == null || view < bridge.wantedAfter());
    }

    Bridge newBridge(long wantedAfter) {
        endBridge();
        bridge = new Bridge(tap, wantedAfter);
        return bridge;
    }

    void endBridge() {
        if (bridge != null) {
            bridge.end();
        }
    }

    long bridgeBytes() {
        return bridge == null ? 0 : bridge.bytes();
    }

    /** Returns what it needs from the leader to become live. */
    Extent wanted() {
        if (resuming) {
            return Extent.SINCE_ARRIVAL;
        }
        return isTailOnly() ? Extent.NOTHING : Extent.OBJECTS;
    }

    /** Returns the lowest index that the copy may have. */
    long firstIndex() {
        return firstIndex;
    }

    /** An entry from before the seal is from an earlier stay in this group, whose feed is far behind. */
    void take(FedEntry fed) {
        if (fed.time() > tap.sealTime()) {
            unclosed.add(fed);
        }
    }

    /**
     * Takes an entry that its own feed closes, and that follows all the share's earlier ones. That needs no sorting, but is possible only
     * while nothing else waits.
     */
    boolean tryAppend(long index, long time, Slice entry) {
        if (!isLive() || !unclosed.isEmpty() || index <= copyIndex || time <= Math.max(baseTime, tap.sealTime())) {
            return false;
        }
        tail.append(time, entry);
        hasAppended = true;
        return true;
    }

    /** Takes the last of the old group's entries, and goes on under the tap's successor. */
    void followSeal(ShareTap successor) {
        while (!unclosed.isEmpty()) {
            invariant(
                    unclosed.element().time() <= successor.sealTime(),
                    "share %s has an entry after its seal",
                    tap.share());
            add(unclosed.remove());
        }
        endBridge();
        tap = successor;
        copyIndex = 0;
        resuming = true;
    }

    /** Tells whether its copy is of a later index, and so holds commits that the feed has not shown. */
    boolean isAheadOf(long index) {
        return copyIndex > index;
    }

    boolean isResuming() {
        return resuming;
    }

    /** Starts collecting the new group's entries that come after the index. */
    void resumeAfter(long index) {
        firstIndex = index;
        unclosed.clear();
        early.clear();
        earlyBytes = 0;
    }

    /** Takes the entries between the seal and those that have been collected. All of them then wait for the next close. */
    void resumed(List<FedEntry> missed) {
        missed.forEach(this::take);
        unclosed.addAll(early);
        early.clear();
        earlyBytes = 0;
        resuming = false;
    }

    boolean hasUnclosed() {
        return hasAppended || !unclosed.isEmpty();
    }

    /** Shows lanes the entries that the closed time has passed. */
    void close(long closed) {
        int before = unclosed.size();
        while (!unclosed.isEmpty() && unclosed.element().time() <= closed) {
            add(unclosed.remove());
        }
        if (hasAppended || unclosed.size() < before) {
            hasAppended = false;
            publish(closed);
        }
    }

    /** Takes an entry that the closed time has passed. They come in the order of the share's log. */
    private void add(FedEntry fed) {
        if (objects == null || resuming) {
            early.add(fed.detached());
            earlyBytes += BYTES_PER_EARLY_ENTRY + fed.encoded().length();
        } else if (fed.index() > copyIndex) {
            addAfterCopy(objects, fed);
        } else if (base == null) {
            addToOlderChunks(objects, fed);
        }
    }

    private void addToOlderChunks(ShareObjects target, FedEntry fed) {
        fed.entry().forEachChange(change -> {
            if (fed.index() > indexFromKey.floorEntry(change.key()).getValue()) {
                invariant(fed.time() <= baseTime, "an entry at %s is in a copy of %s", fed.time(), baseTime);
                target.apply(change, fed.time());
            }
        });
    }

    private void addAfterCopy(ShareObjects target, FedEntry fed) {
        if (fed.time() > baseTime) {
            tail.append(fed.time(), fed.encoded());
        } else {
            invariant(base == null, "an entry at %s comes after the close of %s", fed.time(), baseTime);
            fed.entry().forEachChange(change -> target.apply(change, fed.time()));
        }
    }

    void loaded(ShareObjects copy, NavigableMap<Key, Long> indexes, long lastWrite) {
        objects = copy;
        indexFromKey = indexes;
        copyIndex = indexes.lastEntry().getValue();
        baseTime = lastWrite;
        tailAfter = lastWrite;
        early.forEach(this::add);
        early.clear();
        earlyBytes = 0;
    }

    /** Shows lanes all that has been added, unless the share is not live yet. Tells whether it is. */
    boolean publish(long closed) {
        if (base == null && objects != null && closed >= baseTime) {
            indexFromKey = Collections.emptyNavigableMap();
            base = Base.of(objects);
        }
        if (base != null) {
            publishWith(base);
        }
        return base != null;
    }

    private void publishWith(Base frozen) {
        if (!discarded && !resuming) {
            Entries entries = tail.entries();
            turnover.advanceTo(frozen.releasedBytes() + tail.releasedBytes());
            var version = new Turnover.Version(turnover, turnover.mark(), frozen.heldBytes() + tail.heldBytes());
            long lastTime = entries.isEmpty() ? baseTime : entries.lastTime();
            ShareCopy copy = frozen.copy();
            tap.publish(new ShareWindow(copy, baseTime, copy.horizon(), entries, tailAfter, lastTime, version, chain));
        }
    }

    /** Returns the base's objects, which belong to the folder once the share is live. Lanes see nothing of its work until {@link #folded}. */
    ShareObjects objects() {
        return Objects.requireNonNull(objects);
    }

    /** Takes a base that has these entries too. Lanes see it with the next {@link #dropThrough}. */
    void folded(Entries entries, Base next) {
        base = next;
        baseTime = entries.isEmpty() ? baseTime : entries.lastTime();
    }

    /** Takes the entries up to a time off the tail, as far as the base has them, or is not kept. */
    void dropThrough(long time) {
        Entries entries = tail.entries().through(Math.min(time, baseTime));
        foldedIdleBytes = tap.isHeld() ? 0 : foldedIdleBytes + entries.byteCount();
        if (!entries.isEmpty()) {
            tailAfter = entries.lastTime();
            tail.dropFirst(entries.count());
        }
        publishWith(Objects.requireNonNull(base));
    }

    /** Returns the entries up to a time that the base lacks. */
    Entries unfoldedThrough(long time) {
        return tail.entries().through(time).after(baseTime);
    }

    /** Tells whether keeping it current for nobody has cost more than a new copy would. */
    boolean hasOutrunItsWorth() {
        return isTailOnly() || foldedIdleBytes > Math.max(baseBytes(), LEAST_COST_OF_COPY_BYTES);
    }

    Entries tail() {
        return tail.entries();
    }

    boolean isLive() {
        return base != null && !discarded && !resuming;
    }

    boolean remembersDeletes() {
        return base != null && base.copy().deletes().size() > 0;
    }

    /** Returns the size of the entries that wait for the copy. */
    long earlyBytes() {
        return discarded ? 0 : earlyBytes;
    }

    /** Returns the size of the entries that it keeps one by one. */
    long entryBytes() {
        return earlyBytes + tail.byteCount();
    }

    /** Returns about how much of the heap it takes, but for what grows with its entries. Tails have a budget of their own. */
    long baseBytes() {
        long objectBytes = base != null ? base.heldBytes() : objects != null ? objects.heldBytes() : 0;
        return OWN_BYTES + tail.leastBytes() + objectBytes;
    }

    void discard() {
        discarded = true;
        endBridge();
        turnover.advanceTo(Long.MAX_VALUE);
        tap.publish(null);
    }

    /** Any thread may ask. */
    boolean isDiscarded() {
        return discarded;
    }
}
