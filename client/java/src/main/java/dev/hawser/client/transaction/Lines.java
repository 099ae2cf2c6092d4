package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.runtime.WaitForecast;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's transactions from fighting each other at the leader.
 *
 * <p>A call holds the <i>line</i> of each key that it is writing, or asking a turn for. Calls that would only lose to it wait
 * there, and run again one by one. A call joins all its lines at one moment and holds none from before, so all lines agree on
 * the order, and there is no deadlock.
 *
 * <p>Some calls pick other keys with each run, as a move picks any empty slot, and a place in one key's line brings them no
 * nearer. They wait in the line of the whole share, holding nothing. A few of them run again whenever a call frees keys there,
 * so however many wait, a commit costs only a few runs.
 *
 * <p>Each line refuses its youngest calls by the rule of {@link WaitForecast}. So an object that is wanted faster than it can be had costs only
 * its own transactions a refusal. The calls that await turns in one share count as a line too, since each of them holds off other processes for
 * as long as it waits.
 */
final class Lines {
    private static final long[] NO_KEYS = {};

    private final ClientTuning tuning;
    private final Admission admission;
    private final RecentOutages outages;
    private final HolderTable<Member> holders = new HolderTable<>();

    /** Those who wait behind the holders, by the keys' hashes. Most keys have none. */
    private final HolderTable<Line> byKey = new HolderTable<>();

    private final Map<ShareHandle, Line> byShare = new LinkedHashMap<>();
    private final Map<ShareHandle, Line> awaitingTurns = new HashMap<>();
    private long lastArrival;

    Lines(ClientTuning tuning, Admission admission, RecentOutages outages) {
        this.admission = admission;
        this.outages = outages;
        this.tuning = tuning;
    }

    /** Lets the oldest in each share's line run again. The keys that it missed may be held for long, while others are free. It also tells the admission of a hot share. */
    void onSweep() {
        admission.onMostAwaitingTurns(awaitingTurns.values().stream()
                .mapToInt(line -> line.waiting.size())
                .max()
                .orElse(0));
        if (!byShare.isEmpty()) {
            List.copyOf(byShare.values()).forEach(line -> letRun(line, 1));
        }
    }

    /** Returns how many calls await turns in the share. */
    int awaitingTurnsIn(ShareHandle share) {
        Line line = awaitingTurns.get(share);
        return line == null ? 0 : line.waiting.size();
    }

    private static void letRun(Line shareLine, int calls) {
        for (int i = 0; i < calls && !shareLine.waiting.isEmpty(); i++) {
            Member next = shareLine.waiting.iterator().next();
            next.leave();
            next.call.onAtFrontOfLine();
        }
    }

    /** One call's standing in the lines. */
    final class Member {
        private final Call call;

        /** The hashes of the keys that it holds or waits for. */
        private long[] keys = NO_KEYS;

        private int keyCount;
        private int linesAwaited;
        private @Nullable ShareHandle awaitedShare;
        private @Nullable ShareHandle turnShare;
        private long turnWaitBeganMicros;
        private long arrival;

        Member(Call call) {
            this.call = call;
        }

        /** Returns a key that the attempt has read and that another call is about to change, or null. */
        @Nullable
        ShareKey obstacleOf(Submission attempt) {
            for (int i = 0; i < attempt.firstOnlyWritten; i++) {
                if (isHeldByAnother(attempt.lineHashes[i])) {
                    return attempt.keyAt(i);
                }
            }
            for (int i = attempt.firstOnlyRead; i < attempt.lineHashes.length; i++) {
                if (isBeingWritten(attempt.lineHashes[i])) {
                    return attempt.keyAt(i);
                }
            }
            return null;
        }

        boolean isHeldByAnother(ShareKey key) {
            return isHeldByAnother(key.hash);
        }

        private boolean isHeldByAnother(long key) {
            Member holder = holders.get(key);
            return holder != null && !equals(holder);
        }

        /** Waits for a key that another holds. */
        void awaitKey(ShareKey obstacle) {
            leave();
            enter(obstacle);
        }

        /** Waits for a key that another holds, and for all the other keys of the attempt too. */
        void awaitAllKeys(ShareKey obstacle, Submission attempt) {
            awaitKey(obstacle);
            attempt.readAndWritten.forEach(this::enter);
            attempt.onlyRead.stream().filter(key -> isBeingWritten(key.hash)).forEach(this::enter);
        }

        /** Waits for any keys of the share. A call that misses again keeps its place there. */
        void awaitShare(ShareHandle share) {
            leave();
            arrival = arrival == 0 ? ++lastArrival : arrival;
            awaitedShare = share;
            byShare.computeIfAbsent(
                            share,
                            unused ->
                                    new Line(share, new TreeSet<>(Comparator.comparingLong(member -> member.arrival))))
                    .waiting
                    .add(this);
        }

        /** Holds what the attempt writes. A blind write need not go alone, so it lets those behind it go too. */
        void holdWritten(Submission attempt) {
            if (keyCount > 0) {
                leaveAllBut(attempt.readAndWritten);
            }
            for (int i = 0; i < attempt.firstOnlyRead; i++) {
                takeIfFree(attempt.lineHashes[i]);
            }
        }

        /** Holds just the key that the call queues for at the leader, if any, and counts it among those that await turns there. */
        void holdOnly(@Nullable ShareKey key, long nowMicros) {
            leaveAllBut(key == null ? List.of() : List.of(key));
            if (key != null) {
                takeIfFree(key.hash);
                turnShare = key.share;
                turnWaitBeganMicros = nowMicros;
                awaitingTurns
                        .computeIfAbsent(turnShare, share -> new Line(share, new LinkedHashSet<>()))
                        .waiting
                        .add(this);
            }
        }

        void onTurnWaitEnded(boolean goesOn) {
            if (turnShare == null) {
                return;
            }
            Line others = Objects.requireNonNull(awaitingTurns.get(turnShare));
            others.waiting.remove(this);
            if (others.waiting.isEmpty()) {
                awaitingTurns.remove(turnShare);
            } else if (goesOn) {
                others.onServed();
            }
            turnShare = null;
        }

        void forEachKey(LongConsumer action) {
            for (int i = 0; i < keyCount; i++) {
                action.accept(keys[i]);
            }
        }

        /** Leaves all lines. */
        void leave() {
            for (int i = 0; i < keyCount; i++) {
                leave(keys[i]);
            }
            keyCount = 0;
            linesAwaited = 0;
            if (awaitedShare != null) {
                Line line = Objects.requireNonNull(byShare.get(awaitedShare));
                line.waiting.remove(this);
                if (line.waiting.isEmpty()) {
                    byShare.remove(awaitedShare);
                }
                awaitedShare = null;
            }
        }

        /** Lets some of those run again who wait for any keys of the shares that the call has committed to. */
        void onCommitInView(Submission attempt) {
            for (int i = 0; !byShare.isEmpty() && i < attempt.shares.size(); i++) {
                Line line = byShare.get(attempt.shares.get(i));
                if (line != null) {
                    line.onServed();
                    letRun(line, tuning.rerunsPerCommit());
                }
            }
        }

        /** Returns after how long to try again, if a line in which it waits refuses it, or else 0. */
        long retryAfterMicrosIfRefused(long nowMicros) {
            Line line = turnShare == null ? awaitedLine() : awaitingTurns.get(turnShare);
            if (line == null) {
                return 0;
            } else if (isBacklog(line.share, nowMicros)) {
                return tuning.slowQueueMicros();
            }
            if (line.forecast == null) {
                line.forecast = turnShare == null && awaitedShare == null
                        ? WaitForecast.behindAHolder(tuning.slowSpellMicros(), nowMicros)
                        : new WaitForecast(tuning.slowSpellMicros(), nowMicros);
            }
            return admission.retryAfterMicrosIfRefusedBy(line.forecast, line.share.name(), call.pass, nowMicros);
        }

        private @Nullable Line awaitedLine() {
            for (int i = 0; i < keyCount; i++) {
                if (isHeldByAnother(keys[i])) {
                    return byKey.get(keys[i]);
                }
            }
            return awaitedShare == null ? null : byShare.get(awaitedShare);
        }

        /** The call that has awaited a turn in the share for longest is never backlog. It shows how slow the leader's queues are. */
        private boolean isBacklog(ShareHandle share, long nowMicros) {
            Line atLeader = awaitingTurns.get(share);
            Member oldest =
                    atLeader == null ? this : atLeader.waiting.iterator().next();
            return !equals(oldest)
                    && outages.refuses(
                            share.id(),
                            call.diagnosis.sinceFirstLossMicros(nowMicros),
                            nowMicros - oldest.turnWaitBeganMicros,
                            nowMicros);
        }

        private boolean isBeingWritten(long key) {
            Member holder = holders.get(key);
            return holder != null && holder.call.isInFlight();
        }

        private void takeIfFree(long key) {
            if (holders.get(key) == null) {
                holders.put(key, this);
                note(key);
            }
        }

        private void note(long key) {
            if (keyCount == keys.length) {
                keys = Arrays.copyOf(keys, Math.max(4, 2 * keyCount));
            }
            keys[keyCount++] = key;
        }

        private void enter(ShareKey key) {
            takeIfFree(key.hash);
            if (!isHeldByAnother(key)) {
                return;
            }
            Line line = byKey.get(key.hash);
            if (line == null) {
                line = new Line(key.share, new LinkedHashSet<>());
                byKey.put(key.hash, line);
            }
            if (line.waiting.add(this)) {
                note(key.hash);
                linesAwaited++;
            }
        }

        private void leaveAllBut(List<ShareKey> kept) {
            Set<Long> keptHashes = new HashSet<>();
            kept.forEach(key -> keptHashes.add(key.hash));
            int before = keyCount;
            keyCount = 0;
            for (int i = 0; i < before; i++) {
                if (keptHashes.contains(keys[i])) {
                    note(keys[i]);
                } else {
                    leave(keys[i]);
                }
            }
        }

        private void leave(long key) {
            Line line = byKey.get(key);
            if (line == null) {
                holders.remove(key);
                return;
            }
            Member waiter =
                    isHeldByAnother(key) ? this : line.waiting.iterator().next();
            line.waiting.remove(waiter);
            if (line.waiting.isEmpty()) {
                byKey.remove(key);
            }
            if (!equals(waiter)) {
                if (!call.hasFailed()) {
                    line.onServed();
                }
                holders.put(key, waiter);
                if (--waiter.linesAwaited == 0) {
                    waiter.call.onAtFrontOfLine();
                }
            }
        }
    }

    /** Those who wait behind the holder of one key, for any keys of a share, or for turns in one. They are never none. */
    private static final class Line {
        final ShareHandle share;
        final Set<Member> waiting;

        /** Few lines last until a sweep, which makes it. */
        @Nullable
        WaitForecast forecast;

        Line(ShareHandle share, Set<Member> waiting) {
            this.share = share;
            this.waiting = waiting;
        }

        void onServed() {
            if (forecast != null) {
                forecast.onServed();
            }
        }
    }
}
