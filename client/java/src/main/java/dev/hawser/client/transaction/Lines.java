package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.runtime.WaitForecast;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
 * <p>Each line refuses by the rule of {@link WaitForecast}, for itself. So an object that is wanted faster than it can be had
 * costs only its own transactions a refusal. The calls that await turns in one share count as a line too, since each of them
 * holds off other processes for as long as it waits.
 */
final class Lines {
    private final ClientTuning tuning;
    private final Admission admission;
    private final Map<ShareKey, KeyLine> byKey = new HashMap<>();
    private final Map<ShareHandle, Waiting> byShare = new LinkedHashMap<>();
    private final Map<ShareHandle, Waiting> awaitingTurns = new HashMap<>();
    private long lastArrival;

    Lines(ClientTuning tuning, Admission admission) {
        this.admission = admission;
        this.tuning = tuning;
    }

    /** Lets the oldest in each share's line run again. The keys that it missed may be held for long, while others are free. */
    void onSweep() {
        if (!byShare.isEmpty()) {
            List.copyOf(byShare.values()).forEach(line -> letRun(line, 1));
        }
    }

    private static void letRun(Waiting shareLine, int calls) {
        for (int i = 0; i < calls && !shareLine.members.isEmpty(); i++) {
            Member next = shareLine.members.iterator().next();
            next.leave();
            next.call.onAtFrontOfLine();
        }
    }

    /** One call's standing in the lines. */
    final class Member {
        private final Call call;
        private final List<KeyLine> lines = new ArrayList<>(4);
        private int linesAwaited;
        private @Nullable ShareHandle awaitedShare;
        private @Nullable ShareHandle turnShare;
        private long arrival;

        Member(Call call) {
            this.call = call;
        }

        /** Returns a key that the attempt has read and that another call is about to change, or null. */
        @Nullable
        ShareKey obstacleOf(Submission attempt) {
            for (ShareKey key : attempt.readAndWritten) {
                if (isHeldByAnother(key)) {
                    return key;
                }
            }
            for (ShareKey key : attempt.onlyRead) {
                if (isBeingWritten(key)) {
                    return key;
                }
            }
            return null;
        }

        boolean isHeldByAnother(ShareKey key) {
            KeyLine line = byKey.get(key);
            return line != null && !equals(line.holder);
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
            attempt.onlyRead.stream().filter(this::isBeingWritten).forEach(this::enter);
        }

        /** Waits for any keys of the share. A call that misses again keeps its place there. */
        void awaitShare(ShareHandle share) {
            leave();
            arrival = arrival == 0 ? ++lastArrival : arrival;
            awaitedShare = share;
            byShare.computeIfAbsent(
                            share,
                            unused -> new Waiting(new TreeSet<>(Comparator.comparingLong(member -> member.arrival))))
                    .members
                    .add(this);
        }

        /** Holds what the attempt writes. A blind write need not go alone, so it lets those behind it go too. */
        void holdWritten(Submission attempt) {
            if (!lines.isEmpty()) {
                leaveAllBut(new HashSet<>(attempt.readAndWritten));
            }
            attempt.readAndWritten.forEach(this::takeIfFree);
            attempt.onlyWritten.forEach(this::takeIfFree);
        }

        /** Holds just the key that the call queues for at the leader, if any, and counts it among those that await turns there. */
        void holdOnly(@Nullable ShareKey key) {
            leaveAllBut(key == null ? Set.of() : Set.of(key));
            if (key != null) {
                takeIfFree(key);
                turnShare = key.share;
                awaitingTurns
                        .computeIfAbsent(turnShare, unused -> new Waiting(new HashSet<>()))
                        .members
                        .add(this);
            }
        }

        void onTurnWaitEnded(boolean granted) {
            if (turnShare == null) {
                return;
            }
            Waiting others = Objects.requireNonNull(awaitingTurns.get(turnShare));
            others.members.remove(this);
            if (others.members.isEmpty()) {
                awaitingTurns.remove(turnShare);
            } else if (granted) {
                others.onServed();
            }
            turnShare = null;
        }

        /** Leaves all lines. */
        void leave() {
            lines.forEach(this::leave);
            lines.clear();
            linesAwaited = 0;
            if (awaitedShare != null) {
                Waiting line = Objects.requireNonNull(byShare.get(awaitedShare));
                line.members.remove(this);
                if (line.members.isEmpty()) {
                    byShare.remove(awaitedShare);
                }
                awaitedShare = null;
            }
        }

        /** Lets some of those run again who wait for any keys of the shares that the call has committed to. */
        void onCommitInView(Submission attempt) {
            for (int i = 0; !byShare.isEmpty() && i < attempt.shares.size(); i++) {
                Waiting line = byShare.get(attempt.shares.get(i));
                if (line != null) {
                    line.onServed();
                    letRun(line, tuning.rerunsPerCommit());
                }
            }
        }

        /** Returns after how long to try again, if a line in which it waits refuses a call with such a deadline, or else 0. */
        long retryAfterMicrosIfRefused(long nowMicros, long allowedMicros) {
            if (turnShare != null) {
                return Objects.requireNonNull(awaitingTurns.get(turnShare))
                        .retryAfterMicrosIfRefused(nowMicros, allowedMicros);
            }
            if (awaitedShare != null) {
                return Objects.requireNonNull(byShare.get(awaitedShare))
                        .retryAfterMicrosIfRefused(nowMicros, allowedMicros);
            }
            for (KeyLine line : lines) {
                if (line.waiting != null && !equals(line.holder)) {
                    return line.waiting.retryAfterMicrosIfRefused(nowMicros, allowedMicros);
                }
            }
            return 0;
        }

        private boolean isBeingWritten(ShareKey key) {
            KeyLine line = byKey.get(key);
            return line != null && line.holder.call.isInFlight();
        }

        private KeyLine takeIfFree(ShareKey key) {
            KeyLine line = byKey.get(key);
            if (line == null) {
                line = new KeyLine(key, this);
                byKey.put(key, line);
                lines.add(line);
            }
            return line;
        }

        private void enter(ShareKey key) {
            KeyLine line = takeIfFree(key);
            if (equals(line.holder)) {
                return;
            }
            if (line.waiting == null) {
                line.waiting = new Waiting(new LinkedHashSet<>());
            }
            if (line.waiting.members.add(this)) {
                lines.add(line);
                linesAwaited++;
            }
        }

        private void leaveAllBut(Set<ShareKey> kept) {
            List<KeyLine> before = List.copyOf(lines);
            lines.clear();
            for (KeyLine line : before) {
                if (kept.contains(line.key)) {
                    lines.add(line);
                } else {
                    leave(line);
                }
            }
        }

        private void leave(KeyLine line) {
            Waiting waiting = line.waiting;
            if (!equals(line.holder)) {
                Objects.requireNonNull(waiting).members.remove(this);
            } else if (waiting == null || waiting.members.isEmpty()) {
                byKey.remove(line.key);
            } else {
                Iterator<Member> first = waiting.members.iterator();
                Member next = first.next();
                first.remove();
                waiting.onServed();
                line.holder = next;
                if (--next.linesAwaited == 0) {
                    next.call.onAtFrontOfLine();
                }
            }
        }
    }

    /** The holder of one key, and those who wait behind it. */
    private static final class KeyLine {
        final ShareKey key;
        Member holder;

        @Nullable
        Waiting waiting;

        KeyLine(ShareKey key, Member holder) {
            this.key = key;
            this.holder = holder;
        }
    }

    /** Those who wait in one line, in order. Most lines are short and brief, and never get a forecast. */
    private final class Waiting {
        final Collection<Member> members;
        private @Nullable WaitForecast forecast;

        Waiting(Collection<Member> members) {
            this.members = members;
        }

        void onServed() {
            if (forecast != null) {
                forecast.onServed();
            }
        }

        long retryAfterMicrosIfRefused(long nowMicros, long allowedMicros) {
            int length = members.size();
            if (forecast == null && length > tuning.leastInFlight()) {
                forecast = new WaitForecast(tuning.slowSpellMicros(), nowMicros, length);
            }
            if (forecast == null) {
                return 0;
            }
            forecast.advance(nowMicros, length);
            // A line moves by one call with each commit, which is slow for as long as the whole process is held up.
            double hopedPerMicro = 1.0 / admission.idleMicros();
            if (length <= tuning.leastInFlight()
                    || forecast.predictedWaitMicros(length, hopedPerMicro) <= allowedMicros) {
                return 0;
            }
            forecast.onRefused(1);
            return forecast.retryAfterMicros(length);
        }
    }
}
