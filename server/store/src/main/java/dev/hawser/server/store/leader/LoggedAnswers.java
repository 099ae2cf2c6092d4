package dev.hawser.server.store.leader;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the questions about fences, times and consumers. Each answer waits for a batch that is proposed after its question has come,
 * which proves that this replica still leads. While the queue for the log is full a question is dropped, and its sender repeats it.
 */
final class LoggedAnswers {
    /** What four lanes pursue at most. It is a small part of a batch, and of the queue for the log. */
    private static final int MAX_FENCING = 4_096;

    private record FenceRequest(Mailbox lane, Question question) {}

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final IntSupplier oldestStoreSet;
    private final Set<FenceRequest> fencing = new HashSet<>();

    LoggedAnswers(GroupContext context, GroupState state, Batcher batcher, IntSupplier oldestStoreSet) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        this.oldestStoreSet = oldestStoreSet;
    }

    void fence(Mailbox lane, ToGroup.Fence fence) {
        answerAfterLogging(lane, fence.question(), commandFor(fence));
    }

    /** The answer waits for a batch, as a deposed leader may have a commit that its group, on old disks, has lost. */
    void findCommit(Mailbox lane, Question question) {
        if (state.findingOn(question, context.group()).finding() == ToLane.Finding.COMMITTED) {
            answerAfterLogging(lane, question, null);
        }
    }

    /** Each vote either comes before this in the log, and its time is told here, or comes after it, and names the version. */
    void tellHighestTime(int server, ToGroup.AskHighestTime ask) {
        if (!batcher.isFull()) {
            batcher.log(
                    ask.storeSet() > state.storeSetVersion() ? new Command.NoteStoreSet(ask.storeSet()) : null,
                    Haste.NEXT,
                    unused -> context.courier()
                            .send(
                                    Mailbox.ofServer(server),
                                    new ToServer.HighestTime(ask.request(), context.group(), state.highestTime())));
        }
    }

    void tellConsumers(int server, ToGroup.AskConsumers ask) {
        if (!batcher.isFull()) {
            long timeOfDayMicros = context.loop().wallMicros();
            batcher.log(
                    ask.change() == null ? null : new Command.ChangeConsumer(ask.change()),
                    Haste.NEXT,
                    unused -> context.courier()
                            .send(
                                    ToHistory.ofLane(server, ask.lane()),
                                    new ToHistory.Consumers(
                                            ask.request(),
                                            state.last(),
                                            state.highestTime(),
                                            state.consumers().named(ask.name()),
                                            timeOfDayMicros)));
        }
    }

    /** Lanes repeat what is not answered, so logging each repeat would feed the very delay that causes them. */
    private void answerAfterLogging(Mailbox lane, Question question, @Nullable Command fence) {
        var request = new FenceRequest(lane, question);
        if (!batcher.isFull() && fencing.size() < MAX_FENCING && fencing.add(request)) {
            batcher.log(fence, Haste.NEXT, unused -> {
                fencing.remove(request);
                ToLane.Fenced found = state.findingOn(question, context.group());
                if (fence != null || found.finding() == ToLane.Finding.COMMITTED) {
                    context.courier().send(lane, found.withStoreSet(oldestStoreSet.getAsInt()));
                }
            });
        }
    }

    private static Command commandFor(ToGroup.Fence fence) {
        TxId id = fence.question().id();
        if (fence.question().adopter() != 0) {
            return new Command.Adopt(id, fence.question().adopter());
        }
        return fence.isWide() ? new Command.WideFence(id.owner(), id.birth()) : new Command.Fence(id);
    }
}
