package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.lookup.Appointment;
import dev.hawser.server.memory.LargeAnswers;
import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The reads that a leader cannot answer yet. One that finds no room is dropped, and its lane repeats it.
 *
 * <p>A read needs a moment at which no prepared attempt can commit below what it finds, and a steady stream of them leaves none. So a read
 * that later attempts have kept waiting is <em>starved</em>. Those that are in its way are then prepared together at the end of each period,
 * which leaves a gap once they have been decided.
 */
final class WaitingReads {

    /**
     * The moment at which a read was first tried.
     *
     * @param highestTime the highest proposal by then
     * @param isLatest whether the read must see all that may have been confirmed by then
     */
    record Start(long micros, long highestTime, boolean isLatest) {
        boolean awaits(Prepared writer) {
            return isLatest && writer.proposal() <= highestTime;
        }
    }

    record Read(LargeAnswers.Question question, Start start, Predicate<Attempt> isChangedBy, Runnable retry) {}

    private record Wait(Prepared writer, Read read) {}

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final LargeAnswers large;
    private Map<LargeAnswers.Question, Wait> waiting = new LinkedHashMap<>();
    private final Map<LargeAnswers.Question, Read> starved = new LinkedHashMap<>();
    private final Set<LargeAnswers.Question> appointed = new HashSet<>();

    WaitingReads(GroupContext context, GroupState state, Batcher batcher) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        large = new LargeAnswers(
                context.loop(),
                context.paths()::isCarrying,
                context.paths().silence(),
                context.paths().sizes(),
                () -> context.heap().roomForWork() / 2);
    }

    LargeAnswers large() {
        return large;
    }

    /**
     * Does what {@link #afterBatch} does. But a time that still lies ahead is an {@link Appointment}, and the read then runs on the state of
     * just that time.
     */
    void whenReached(LargeAnswers.Question question, long time, boolean isLatest, Consumer<Start> read) {
        if (time <= Math.max(state.last(), context.clock().running() + ClusterClock.MAX_HEADROOM_MICROS)) {
            afterBatch(time, () -> read.accept(start(isLatest)));
        } else if (!batcher.isFull()
                && appointed.size() < context.sizeOf(Size.WAITING_READS)
                && appointed.add(question)) {
            // It starts now, so that it need not wait for the attempts that are prepared in the meantime.
            afterBatch(0, () -> {
                Start start = start(isLatest);
                batcher.appoint(time, unused -> {
                    appointed.remove(question);
                    read.accept(start);
                });
            });
        }
    }

    /** Runs the read once a batch has been applied that was proposed after this call, and that has reached the time. */
    void afterBatch(long time, Runnable read) {
        if (batcher.isFull()) {
            return;
        }
        if (time <= state.last()) {
            batcher.log(null, Batcher.Haste.PACED, unused -> read.run());
        } else {
            batcher.logAt(time, null, unused -> read.run());
        }
    }

    /**
     * Returns the time through which the applied state holds, but for prepared attempts. A read that names a time must fit other answers, and
     * a busy object's last write lies just at the group's last time. So it also gets the time up to the next batch, as a view would.
     */
    long timeHeldFor(long askedTime) {
        return askedTime == 0 ? state.last() : batcher.pledge().last();
    }

    Start start(boolean isLatest) {
        return new Start(context.nowMicros(), state.highestTime(), isLatest);
    }

    /** Tries the read again when the writer has been decided. If that is parked, the lane is told so instead. */
    void untilDecided(Prepared writer, Read read) {
        if (writer.isParked()) {
            context.courier()
                    .send(
                            read.question.lane(),
                            new ToHistory.Unreadable(read.question.request(), ToHistory.Unreadable.IN_DOUBT));
        } else if (waiting.size() < context.sizeOf(Size.WAITING_READS)
                && waiting.putIfAbsent(read.question, new Wait(writer, read)) == null
                && writer.proposal() > read.start.highestTime
                && periodMicrosFor(read) > 0
                && starved.size() < context.sizeOf(Size.STARVED_READS)) {
            starved.put(read.question, read);
        }
    }

    /** Tells whether an attempt that has waited since then should not be prepared yet. */
    boolean holdBack(Attempt attempt, long sinceMicros) {
        for (Read read : starved.values()) {
            long periodMicros = periodMicrosFor(read);
            if (Math.floorDiv(sinceMicros, periodMicros) == Math.floorDiv(context.nowMicros(), periodMicros)
                    && read.isChangedBy.test(attempt)) {
                return true;
            }
        }
        return false;
    }

    /** It is 0 at first. It doubles as the read waits, since decisions may be slow, but stays below what the attempts' partners will bear. */
    private long periodMicrosFor(Read read) {
        long unitMicros = context.settings().askForVotesMicros();
        long units = (context.nowMicros() - read.start.micros) / unitMicros;
        return Math.min(Long.highestOneBit(units), 8) * unitMicros / 2;
    }

    void onApplied() {
        if (waiting.isEmpty() && starved.isEmpty()) {
            return;
        }
        Collection<Wait> waits = waiting.values();
        waiting = new LinkedHashMap<>();
        for (Wait wait : waits) {
            if (state.undecided().get(wait.writer.id()) == null) {
                wait.read.retry.run();
            } else {
                untilDecided(wait.writer, wait.read);
            }
        }
        if (!starved.isEmpty()) {
            // A retry may have been put off in the same way, and its read must hold attempts back until then.
            state.whenCaughtUp(context.loop(), () -> starved.keySet().retainAll(waiting.keySet()));
        }
    }
}
