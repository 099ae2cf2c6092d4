package dev.hawser.server.store.leader;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.memory.LargeAnswers;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The reads that a leader cannot answer yet. One that finds no room is dropped, and its lane repeats it. */
final class WaitingReads {
    private static final int MAX_WAITING = 4_096;

    private record Read(Prepared writer, Mailbox lane, long request, Runnable retry) {}

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final LargeAnswers large;
    private Map<LargeAnswers.Question, Read> waiting = new LinkedHashMap<>();

    WaitingReads(GroupContext context, GroupState state, Batcher batcher) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        large = new LargeAnswers(
                context.loop(),
                context.paths()::isCarrying,
                context.paths().silence(),
                () -> context.heap().roomForWork() / 2);
    }

    LargeAnswers large() {
        return large;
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

    /** Tries the read again when the writer has been decided. If that is parked, the lane is told so instead. */
    void untilDecided(Prepared writer, Mailbox lane, long request, Runnable retry) {
        if (writer.isParked()) {
            context.courier().send(lane, new ToHistory.Unreadable(request, ToHistory.Unreadable.IN_DOUBT));
        } else if (waiting.size() < MAX_WAITING) {
            waiting.putIfAbsent(new LargeAnswers.Question(lane, request), new Read(writer, lane, request, retry));
        }
    }

    void onApplied() {
        if (waiting.isEmpty()) {
            return;
        }
        Collection<Read> reads = waiting.values();
        waiting = new LinkedHashMap<>();
        for (Read read : reads) {
            if (state.undecided().get(read.writer.id()) == null) {
                read.retry.run();
            } else {
                untilDecided(read.writer, read.lane, read.request, read.retry);
            }
        }
    }
}
