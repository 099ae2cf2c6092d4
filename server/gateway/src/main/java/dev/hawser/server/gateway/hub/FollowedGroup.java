package dev.hawser.server.gateway.hub;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Seal;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToHub.CopyChunk;
import dev.hawser.server.peers.ToHub.Feed;
import dev.hawser.server.peers.ToHub.FeedStart;
import dev.hawser.server.peers.ToHub.Pledge;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shares that the hub holds of one group, and the sorting of the group's feed into them. */
final class FollowedGroup {
    /** Each share is looked after once in so many ticks, and not all at the same one. */
    private static final int SWEEP_TICKS = 10;

    /** While a share is downloaded slowly, its deletes are remembered so many times as long, unless memory is short. */
    private static final int SLOW_DOWNLOAD_RETENTIONS = 10;

    /** A share that will be in the feed from a filter on, with what the hub has of it from its last group, if anything. */
    private record Awaited(
            ShareTap tap, long filter, @Nullable HeldShare resuming) {}

    /**
     * What the hub as a whole asks of the shares in one tick.
     *
     * @param limitBytes the size at which a tail is cut however young it is
     * @param isShortOfMemory whether copies that nobody uses, and deletes, are dropped at once
     * @param hasTooManyIdle whether those copies are dropped at once in any case
     * @param closedInAllGroups no view can pass a group that lags, and none may lie below a base. So nothing later is folded ahead
     * @param mayAskForPast whether all replicas know that request
     */
    record Sweep(
            int limitBytes,
            boolean isShortOfMemory,
            boolean hasTooManyIdle,
            long closedInAllGroups,
            boolean mayAskForPast) {}

    /** What a followed group needs of its hub. */
    interface Owner {
        /** Takes a tap out of lanes' reach unless one holds it, and tells whether it did. */
        boolean forgetIfUnheld(ShareTap tap);

        /**
         * Goes on with a share in the group to which it has moved.
         *
         * @param whole the hub's copy, if that has every entry up to the seal
         */
        void follow(ShareTap tap, Seal seal, @Nullable HeldShare whole);

        /** Hears that a share which has moved, or had to be copied anew, has a window again. */
        void onResumed(ShareTap tap);

        /** Hears that a tap has been marked as deleted. */
        void onDeleted();

        /** Hears that a tap has been marked as having no room. */
        void onNoRoom();
    }

    private final Silence silence;
    private final GatewaySettings settings;
    private final Loop loop;
    private final GroupProgress progress;
    private final TailFolder folder;
    private final CopyRoom room;
    private final FeedSource source;
    private final FeedCursor cursor;
    private final Copier copier;
    private final TailPolicy policy;
    private final Bridges bridges;
    private final Owner owner;
    private final Map<Integer, HeldShare> shares = new LinkedHashMap<>();

    /** The same shares, for the look-up of every entry. */
    private final IntMap<HeldShare> sharesById = new IntMap<>();

    /** The shares that have entries above their closed times. */
    private final List<HeldShare> unclosed = new ArrayList<>();

    private final List<HeldShare> settling = new ArrayList<>();
    private final Deque<Awaited> awaited = new ArrayDeque<>();
    private RecentSteps steps;
    private boolean filterPosted;
    private ClosedTimes closed = ClosedTimes.NONE;
    private long ticks;

    FollowedGroup(
            GatewaySettings settings,
            Loop loop,
            Loop copies,
            GroupProgress progress,
            TailFolder folder,
            CopyRoom room,
            FeedSource.Replicas replicas,
            Owner owner,
            Silence silence) {
        this.silence = silence;
        this.owner = owner;
        this.settings = settings;
        this.progress = progress;
        this.folder = folder;
        this.room = room;
        this.source = new FeedSource(loop, silence.tickMicros(), replicas, progress, this::onNewSource);
        this.cursor = new FeedCursor(source::send, loop.random().nextLong(1L << 62));
        this.loop = loop;
        this.copier = new Copier(loop, copies, source, room, this::onLoaded, this::onNoRoom);
        this.policy = new TailPolicy(settings, silence.tickMicros());
        this.bridges = new Bridges(settings, silence.tickMicros(), loop, source, policy);
        this.steps = new RecentSteps(policy.recentStepsBytes());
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

    /** Starts to keep a share. If the hub has it up to its seal in another group, only what has come since is fetched. */
    void hold(ShareTap tap, @Nullable HeldShare resuming) {
        awaited.add(new Awaited(tap, cursor.nextFilter(), resuming));
        changeFilterSoon();
    }

    /** Returns the taps of all shares that it keeps, or is about to. */
    List<ShareTap> taps() {
        return Stream.concat(
                        shares.values().stream().map(HeldShare::tap),
                        awaited.stream().map(Awaited::tap))
                .toList();
    }

    /** See {@link Copier#isStalled}. */
    boolean isCopyingStalled() {
        return copier.isStalled();
    }

    /** Lets go of a share that has moved, though the feed has not shown its seal. The hub then copies it afresh. */
    void giveUp(ShareTap tap, int move, int holder) {
        awaited.removeIf(share -> share.tap().equals(tap));
        leave(tap, new Seal(tap.share(), move, holder, 0), false);
    }

    private @Nullable HeldShare put(HeldShare share) {
        sharesById.put(share.tap().share(), share);
        return shares.put(share.tap().share(), share);
    }

    private @Nullable HeldShare remove(ShareTap tap) {
        sharesById.remove(tap.share());
        return shares.remove(tap.share());
    }

    private void leave(ShareTap tap, Seal seal, boolean isWhole) {
        HeldShare share = remove(tap);
        if (share != null && !isWhole) {
            share.discard();
        }
        unclosed.remove(share);
        settling.remove(share);
        changeFilterSoon();
        owner.follow(tap, seal, isWhole ? share : null);
        stopIfUnused();
    }

    /** One open may bring thousands of shares, each in a task of its own, and one filter serves them all. */
    private void changeFilterSoon() {
        if (!filterPosted) {
            filterPosted = true;
            loop.execute(() -> {
                filterPosted = false;
                if (isInUse()) {
                    cursor.askFor(Stream.concat(
                            shares.keySet().stream(),
                            awaited.stream().map(share -> share.tap().share())));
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
            Awaited next = awaited.remove();
            if (next.resuming() != null) {
                resume(next.resuming());
            } else {
                load(next.tap());
            }
        }
        return true;
    }

    private void resume(HeldShare share) {
        put(share);
        share.resumeAfter(cursor.index());
        if (cursor.isStarted()) {
            copier.pull(share);
        }
    }

    private void load(ShareTap tap) {
        tap.setLacksRoom(false);
        var share = new HeldShare(tap, cursor.index(), steps);
        HeldShare replaced = put(share);
        if (replaced != null) {
            replaced.discard();
            share.isAwaitedAgain = true;
        }
        if (cursor.isStarted()) {
            copier.pull(share);
        }
    }

    /** Copies a share of which it has so far kept only the tail. */
    void loadObjectsOf(int id) {
        HeldShare share = shares.get(id);
        if (share != null && share.isTailOnly()) {
            load(share.tap());
        }
    }

    void take(FeedStart start) {
        Bookmark fed = progress.fed();
        boolean followsOn = start.era() == fed.era() || start.after().covers(fed);
        if (isInUse() && followsOn && cursor.startsAt(start.index())) {
            progress.setFed(start.era(), start.index());
            unclosed.clear();
            steps = new RecentSteps(policy.recentStepsBytes());
            for (HeldShare share : List.copyOf(shares.values())) {
                // A gateway that was cut off has lost its sessions, and would copy all their shares for nobody.
                if (dropIfUnheld(share)) {
                    continue;
                }
                if (share.isResuming()) {
                    resume(share);
                } else {
                    load(share.tap());
                }
            }
            close(start.closed());
            stopIfUnused();
        }
    }

    void take(Feed feed) {
        boolean isOfAnotherHistory = feed.previousIndex() == cursor.index()
                && feed.previousEra() != progress.fed().era();
        if (isOfAnotherHistory || !takeFilter(feed.filter())) {
            return;
        }
        if (feed.previousIndex() == cursor.index() && feed.era() != feed.previousEra()) {
            // The last leader may have given out copies with commits that this one lacks.
            List.copyOf(shares.values()).stream()
                    .filter(share -> share.isAheadOf(cursor.index()))
                    .forEach(share -> load(share.tap()));
        }
        if (!cursor.continuesWith(feed)) {
            return;
        }
        progress.setFed(feed.era(), feed.index());
        source.onStep(feed.closed().last());
        if (feed.era() != feed.previousEra()) {
            copier.leaderChanged();
        }

        sortIntoShares(feed);
        steps.endStep(feed.entries().array());
        for (Seal seal : feed.seals()) {
            HeldShare share = shares.get(seal.share());
            if (share != null && seal.move() > share.tap().move()) {
                leave(share.tap(), seal, share.isLive() && !share.isTailOnly() && seal.time() > 0);
            }
        }
        close(feed.closed());
    }

    private void sortIntoShares(Feed feed) {
        // A store's hub mostly has only chains, which need no order.
        Boolean isInOrder = null;
        byte[] bytes = feed.entries().array();
        for (ByteReader in = feed.entries().reader(); in.hasMore(); ) {
            int id = in.readInt();
            int start = in.position();
            long time = LogEntry.readTime(in);
            boolean isEnd = in.skipBytes() == in.position();
            invariant(time > closed.ofShare(id), "share %s is fed an entry at %s, which has closed", id, time);
            HeldShare share = sharesById.get(id);
            RecentSteps.Chain chain = share == null ? null : share.chain();
            if (share != null && isEnd) {
                markDeleted(share.tap(), time);
            } else if (chain != null) {
                chain.add(time, start, in.position());
            } else if (share != null) {
                if (!share.hasUnclosed()) {
                    unclosed.add(share);
                }
                if (isInOrder == null) {
                    isInOrder = feed.seals().isEmpty() && areInLogOrder(feed.entries());
                }
                var entry = new Slice(bytes, start, in.position() - start);
                Bridge bridge = share.bridge();
                if (bridge != null) {
                    bridge.take(entry);
                }
                if (!isInOrder || time > feed.closed().ofShare(id) || !share.tryAppend(feed.index(), time, entry)) {
                    share.take(FedEntry.read(feed.index(), entry, entry.reader()));
                }
            }
        }
    }

    /** They always are unless commits across groups are decided. It says no to any two commits that have the same time. */
    private static boolean areInLogOrder(Slice entries) {
        byte[] bytes = entries.array();
        long lastTime = -1;
        int lastStart = 0;
        for (ByteReader in = entries.reader(); in.hasMore(); in.skipBytes()) {
            in.readInt();
            int start = in.position();
            long time = LogEntry.readTime(in);
            int end = in.position();
            if (time <= lastTime && !Arrays.equals(bytes, start, end, bytes, lastStart, lastStart + end - start)) {
                return false;
            }
            lastTime = time;
            lastStart = start;
        }
        return true;
    }

    /** At any other index, the pledge would close time over entries that have yet to come, or undo what a later feed said. */
    void take(Pledge pledge) {
        if (cursor.isStarted()
                && cursor.index() == pledge.index()
                && pledge.closed().last() > closed.last()) {
            close(pledge.closed());
        }
    }

    /** A copy of another era than the feed's may be of another history, as the two can come from different replicas. */
    void take(CopyChunk chunk) {
        if (chunk.era() == progress.fed().era()) {
            copier.take(chunk);
        }
    }

    void take(ToHub.TailStart start) {
        HeldShare share = start.era() == progress.fed().era() ? copier.end(start.copy()) : null;
        if (share != null) {
            share.loaded(new ShareObjects(), new TreeMap<>(Map.of(KeyRange.ALL.from(), start.index())), start.time());
            onLoaded(share);
        }
    }

    void take(ToHub.Past page) {
        bridges.take(page, closed);
    }

    void take(ToHub.Missed missed) {
        HeldShare share = copier.end(missed.copy());
        if (share == null) {
            return;
        }
        List<FedEntry> entries = new ArrayList<>();
        for (ByteReader in = missed.entries().reader(); in.hasMore(); ) {
            in.readInt();
            entries.add(FedEntry.read(share.firstIndex(), missed.entries(), in));
        }
        share.resumed(entries);
        share.close(closedTimeOf(share));
        share.publish(closedTimeOf(share));
        if (share.hasUnclosed() && !unclosed.contains(share)) {
            unclosed.add(share);
        }
        owner.onResumed(share.tap());
    }

    void take(ToHub.Elsewhere elsewhere) {
        HeldShare share = copier.end(elsewhere.copy());
        if (share != null && elsewhere.move() > share.tap().move()) {
            giveUp(share.tap(), elsewhere.move(), elsewhere.holder());
        } else if (share != null) {
            load(share.tap());
        }
    }

    void take(ToHub.NoCopy none) {
        HeldShare share = shares.get(none.share());
        if (share != null && !share.isLive()) {
            giveUpDeleted(share.tap());
        }
    }

    /** Ends a deleted share whose last entries will not come. It is dropped once the sessions have let go of it. */
    void giveUpDeleted(ShareTap tap) {
        HeldShare share = shares.get(tap.share());
        if (share != null) {
            share.discard();
            copier.startMore();
        }
        markDeleted(tap, 0);
    }

    private void markDeleted(ShareTap tap, long time) {
        tap.markDeleted(time);
        owner.onDeleted();
    }

    private void close(ClosedTimes times) {
        closed = times;
        for (HeldShare share : unclosed) {
            share.close(closedTimeOf(share));
        }
        unclosed.removeIf(share -> share.isDiscarded() || !share.hasUnclosed());
        if (!settling.isEmpty()) {
            settling.removeIf(share -> share.isDiscarded() || goLive(share));
        }
        bridges.close(closed);
        progress.close(closed);
    }

    private void onLoaded(HeldShare share) {
        if (!goLive(share)) {
            settling.add(share);
        }
    }

    /** Shows lanes a share that has been copied, if its closed time allows that, and tells whether it did. */
    private boolean goLive(HeldShare share) {
        boolean isLive = share.publish(closedTimeOf(share));
        if (isLive && share.isAwaitedAgain) {
            owner.onResumed(share.tap());
        }
        return isLive;
    }

    /** Its sessions let go of it, and a sweep then drops it, or tries again if they have come back. */
    private void onNoRoom(HeldShare share) {
        share.discard();
        share.tap().setLacksRoom(true);
        owner.onNoRoom();
    }

    /** Returns about how much of the heap the copies take that have come in part. */
    long arrivingBytes() {
        return copier.heldBytes();
    }

    private long closedTimeOf(HeldShare share) {
        return closed.ofShare(share.tap().share());
    }

    /** Ends its timer, as the hub is about to forget it. */
    void discard() {
        source.reset();
        shares.values().forEach(HeldShare::discard);
    }

    void onLatest() {
        cursor.onLatest();
        source.onLatest();
    }

    private void onNewSource() {
        cursor.sourceChanged();
    }

    void leaderChanged() {
        if (cursor.isStarted()) {
            source.leaderChanged();
        } else {
            source.reset();
        }
        if (isInUse()) {
            cursor.sourceChanged();
            copier.leaderChanged();
        }
    }

    /** Does the periodic work. */
    void tick(Sweep sweep) {
        ticks++;
        policy.tick(closed.lowest());
        steps.dropThrough(isInUse() ? policy.foldAheadThrough() : Long.MAX_VALUE);
        bridges.tick(sweep.limitBytes(), sweep.isShortOfMemory());
        if (!isInUse()) {
            return;
        }
        if (cursor.isStarted()) {
            source.tick();
            if (sweep.mayAskForPast() && !sweep.isShortOfMemory()) {
                bridges.beginFor(shares.values(), progress.fed(), closed);
            }
        }
        cursor.tick();
        progress.setFeedStalled(cursor.isStalled());
        copier.tick();
        List<HeldShare> due = shares.values().stream()
                .filter(share ->
                        (ticks + share.tap().share()) % SWEEP_TICKS == 0 || share.entryBytes() > sweep.limitBytes())
                .toList();
        due.forEach(share -> sweep(share, sweep));
        stopIfUnused();
    }

    private void stopIfUnused() {
        if (!isInUse()) {
            source.reset();
            cursor.stop();
            unclosed.clear();
            settling.clear();
            copier.tick();
        }
    }

    /** A download that outlasts the deletes can only start again, whether it has been interrupted or not. */
    private long deleteRetentionMicros(HeldShare share) {
        long usualMicros = settings.deleteRetentionMicros();
        return share.tap().hasHadSlowDownloadSince(closed.lowest() - usualMicros)
                ? SLOW_DOWNLOAD_RETENTIONS * usualMicros
                : usualMicros;
    }

    private void sweep(HeldShare share, Sweep sweep) {
        int limitBytes = sweep.limitBytes();
        long keepIdleMicros =
                sweep.isShortOfMemory() || sweep.hasTooManyIdle() || share.tap().lacksRoom()
                        ? 0
                        : settings.idleShareMicros();
        share.idleSweeps = share.tap().isHeld() ? 0 : share.idleSweeps + 1;
        long idleMicros = silence.microsOf(SWEEP_TICKS) * share.idleSweeps;
        // For as long as the tail reaches back, a session that returns still gets each commit by itself.
        boolean isTooDear = idleMicros > settings.tailMicros() && share.hasOutrunItsWorth();
        if ((idleMicros > keepIdleMicros || isTooDear || share.tap().isDeleted()) && dropIfUnheld(share)) {
            return;
        }
        share.unreadSweeps = share.tap().areObjectsUnused() ? share.unreadSweeps + 1 : 0;
        if (share.isLive() && share.isTailOnly()) {
            return;
        } else if (share.isLive()
                && silence.microsOf(SWEEP_TICKS) * share.unreadSweeps > settings.idleShareMicros()
                && share.tap().isHeld()
                && share.tap().tryForgoObjects()) {
            // Shortcuts stay for good, and would keep a copy in the store's heap that one passing process has asked
            // for.
            load(share.tap());
        } else if (share.isLive()) {
            folder.finishIfOvertaken(share, limitBytes);
            shortenTail(share, sweep);
        } else if (share.tap().lacksRoom()) {
            load(share.tap());
        } else if (isOverfull(share, limitBytes)) {
            // The copy is so late that a newer one is cheaper than the entries that it would need.
            load(share.tap());
        }
    }

    /** Each share has its own tick for folding ahead. It needs a fold between those only if its tail is cut short. */
    private void shortenTail(HeldShare share, Sweep sweep) {
        long dropThrough = policy.dropThrough(share.tail(), sweep.limitBytes());
        share.dropThrough(dropThrough);
        int periodTicks = Math.max(1, policy.ticksFoldedAhead() / SWEEP_TICKS) * SWEEP_TICKS;
        boolean isDue = (ticks + share.tap().share()) % periodTicks == 0
                || sweep.isShortOfMemory()
                || !share.unfoldedThrough(dropThrough).isEmpty();
        if (isDue) {
            long aheadThrough = Math.min(policy.foldAheadThrough(), sweep.closedInAllGroups());
            long deletesThrough = closed.lowest() - (sweep.isShortOfMemory() ? 0 : deleteRetentionMicros(share));
            // A view that the tail reaches must not lie below the horizon.
            folder.fold(share, Math.max(dropThrough, aheadThrough), dropThrough, Math.min(dropThrough, deletesThrough));
        }
    }

    private boolean dropIfUnheld(HeldShare share) {
        if (!owner.forgetIfUnheld(share.tap())) {
            return false;
        }
        remove(share.tap());
        share.discard();
        changeFilterSoon();
        return true;
    }

    private boolean isOverfull(HeldShare share, int limitBytes) {
        return share.entryBytes() > (room.isOverdrawn() ? limitBytes : TailPolicy.HARD_LIMIT_BYTES);
    }
}
