package dev.hawser.server.store.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatestTimesTest {
    private static final int HUB = LoneServer.ID;
    private static final long ROUND = 7;
    private static final long COMMIT_TIME = 1_000;

    private final ScriptedGroup group = new ScriptedGroup();
    private final ManualLoop loop = new ManualLoop();
    private final List<ToHub> answers = new ArrayList<>();
    private final LatestTimes latestTimes = new LatestTimes(context(), group.state());

    @Test
    void aCommitWhoseTimeIsKnownMayHaveBeenConfirmedSoTheAnswerWaitsForIt() {
        Attempt move = group.attempt(ScriptedGroup.put(Key.of("slot")));
        group.prepare(move);
        latestTimes.onConfirmed(HUB, ROUND);

        apply(new Command.Raise(AttemptId.of(move), COMMIT_TIME));
        assertThat(answers).isEmpty();

        apply(new Command.Commit(AttemptId.of(move), COMMIT_TIME));
        assertThat(answers).containsExactly(new ToHub.Latest(1, ROUND, COMMIT_TIME));
    }

    private void apply(Command command) {
        group.apply(command);
        latestTimes.onApplied();
        loop.settle();
    }

    private GroupContext context() {
        GroupContext context = new LoneServer().contextOn(loop);
        context.courier().open(Mailbox.Kind.HUB, 0, ToHub::read, (from, answer) -> answers.add(answer));
        return context;
    }
}
