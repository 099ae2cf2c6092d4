package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.feed.FeedTail;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerLeaderTest {
    private static final int QUESTIONS = 100;

    private final ManualLoop loop = new ManualLoop();
    private final ScriptedGroup group = new ScriptedGroup();
    private final NotingReplica replica = new NotingReplica();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private final List<ToHistory> answers = new ArrayList<>();

    @Test
    void theLargeAnswersThatWaitAreNeverGiven() {
        group.commit(group.attempt(new Change.Put(Key.of("k"), Fields.of("", Values.ofString("x".repeat(100_000))))));
        var leader = new Leader(context, group.state(), new FeedTail(1 << 10), replica, 1_000);
        var lane = ToHistory.ofLane(LoneServer.ID, 0);
        context.courier().open(lane.kind(), lane.number(), ToHistory::read, (from, answer) -> answers.add(answer));
        leader.start();
        for (int request = 0; request < QUESTIONS; request++) {
            leader.handle(
                    LoneServer.ID,
                    new ToGroup.AskExtract(
                            0, request, ScriptedGroup.SHARE, 0, 1, true, Selection.of(KeyRange.ORDINARY)));
        }
        loop.passMillis(100);
        leader.onApplied(Applier.apply(group.state(), group.state().index() + 1, replica.proposed.remove()));
        loop.settle();
        int given = answers.size();
        assertThat(given).isBetween(1, QUESTIONS / 2);

        leader.stop();
        loop.passMillis(5_000);

        assertThat(answers).hasSize(given);
        assertThat(replica.proposed).isEmpty();
    }

    @Test
    void toSendAfterTheTermBreaksAnInvariant() {
        GroupContext term = context.forOneTerm();
        term.endTerm();

        assertThatThrownBy(() -> term.sendToGroup(2, new ToGroup.Want(LoneServer.ID, 1)))
                .isInstanceOf(AssertionError.class);
    }
}
