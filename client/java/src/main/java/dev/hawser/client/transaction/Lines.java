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
 * <p>While the process is overloaded, a line that has become slow refuses its youngest calls, by the rule of {@link WaitForecast}. So
 * an object that is wanted faster than it can be had costs only its own transactions a refusal. The calls that await turns in one
 * share count as a line too, since each of them holds off other processes for as long as it waits. The oldest in a line are
 * never refused, so the process keeps its part of every key.
 */
final class Lines {
    private static final long[] NO_KEYS = {};

    private final ClientTuning tuning;
    private final WaitForecast forecast;
    private final RecentOutages outages;
    private final HolderTable<Member> holders = new HolderTable<>();

    /** Those who wait behind the holders, by the keys' hashes. Most keys have none. */
    private final HolderTable<KeyLine> byKey = new HolderTable<>();

    private final Map<ShareHandle, Set<Member>> byShare = new LinkedHashMap<>();
    private final Map<ShareHandle, Set<Member>> awaitingTurns = new HashMap<>();
    private long lastArrival;

    Lines(ClientTuning tuning, WaitForecast forecast, RecentOutages outages) {
        this.forecast = forecast;
        this.outages = outages;
        this.tuning = tuning;
    }

    /** Lets the oldest in each share's line run again. The keys that it missed may be held for long, while others are free. */
    void onSweep() {
        if (!byShare.isEmpty()) {
            List.copyOf(byShare.values()).forEach(line -> letRun(line, 1));
        }
    }

    /** Returns how many calls await turns in the share. */
    int awaitingTurnsIn(ShareHandle share) {
        Set<Member> waiting = awaitingTurns.get(share);
        return waiting == null ? 0 : waiting.size();
    }

    private static void letRun(Set<Member> shareLine, int calls) {
        for (int i = 0; i < calls && !shareLine.isEmpty(); i++) {
            Member next = shareLine.iterator().next();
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
            byShare.computeIfAbsent(share, unused -> new TreeSet<>(Comparator.comparingLong(member -> member.arrival)))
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
                        .computeIfAbsent(turnShare, unused -> new LinkedHashSet<>())
                        .add(this);
            }
        }

        void onTurnWaitEnded() {
            if (turnShare == null) {
                return;
            }
            Set<Member> others = Objects.requireNonNull(awaitingTurns.get(turnShare));
            others.remove(this);
            if (others.isEmpty()) {
                awaitingTurns.remove(turnShare);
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
                Set<Member> line = Objects.requireNonNull(byShare.get(awaitedShare));
                line.remove(this);
                if (line.isEmpty()) {
                    byShare.remove(awaitedShare);
                }
                awaitedShare = null;
            }
        }

        /** Lets some of those run again who wait for any keys of the shares that the call has committed to. */
        void onCommitInView(Submission attempt) {
            for (int i = 0; !byShare.isEmpty() && i < attempt.shares.size(); i++) {
                Set<Member> line = byShare.get(attempt.shares.get(i));
                if (line != null) {
                    letRun(line, tuning.rerunsPerCommit());
                }
            }
        }

        /** Returns after how long to try again, if a line in which it waits refuses a call with such a deadline, or else 0. */
        long retryAfterMicrosIfRefused(long nowMicros, long allowedMicros) {
            if (turnShare != null) {
                Set<Member> line = Objects.requireNonNull(awaitingTurns.get(turnShare));
                return judge(turnShare, line, tuning.leastInFlight(), nowMicros, allowedMicros);
            }
            if (awaitedShare != null) {
                Set<Member> line = Objects.requireNonNull(byShare.get(awaitedShare));
                return judge(awaitedShare, line, tuning.leastInFlight(), nowMicros, allowedMicros);
            }
            for (int i = 0; i < keyCount; i++) {
                KeyLine line = byKey.get(keys[i]);
                if (line != null && isHeldByAnother(keys[i])) {
                    // One successor keeps the process in the key's queue, and each further call waits a round longer.
                    return judge(line.share, line.waiting, 1, nowMicros, allowedMicros);
                }
            }
            return 0;
        }

        private long judge(ShareHandle share, Set<Member> line, int keptIfSlow, long nowMicros, long allowedMicros) {
            Member first = line.iterator().next();
            long waitedMicros = first.call.diagnosis.sinceFirstLossMicros(nowMicros);
            // Calls with tiny deadlines can fake a trend, so a few calls in a line that moves are never refused.
            int kept = waitedMicros > tuning.slowQueueMicros() ? keptIfSlow : tuning.leastInFlight();
            boolean refuses = isBacklog(share, nowMicros)
                    || (!equals(first)
                            && line.size() > kept
                            && forecast.predictedWaitBehindMicros(waitedMicros) > allowedMicros);
            if (!refuses) {
                return 0;
            }
            forecast.onRefused(1);
            return forecast.retryAfterBehindMicros(waitedMicros);
        }

        /** The call that has awaited a turn in the share for longest is never backlog. It shows how slow the leader's queues are. */
        private boolean isBacklog(ShareHandle share, long nowMicros) {
            Set<Member> atLeader = awaitingTurns.get(share);
            Member oldest = atLeader == null ? this : atLeader.iterator().next();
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
            KeyLine line = byKey.get(key.hash);
            if (line == null) {
                line = new KeyLine(key.share, new LinkedHashSet<>());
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
            KeyLine line = byKey.get(key);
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
                holders.put(key, waiter);
                if (--waiter.linesAwaited == 0) {
                    waiter.call.onAtFrontOfLine();
                }
            }
        }
    }

    /** Those who wait behind the holder of one key, who are never none. */
    private record KeyLine(ShareHandle share, Set<Member> waiting) {}
}
