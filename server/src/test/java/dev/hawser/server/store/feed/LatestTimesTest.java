package dev.hawser.server.store.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.gateway.ManualLoop;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.Roster;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatestTimesTest {
    private static final int HUB = 2;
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
        loop.runFor(0);
    }

    private GroupContext context() {
        var clock = new ClusterClock(loop::nowMicros);
        var cluster = new ClusterOfOneHub();
        var courier = new Courier(cluster, loop, clock);
        courier.open(Mailbox.Kind.HUB, 0, ToHub::read, (from, answer) -> answers.add(answer));
        return new GroupContext(1, loop, courier, clock, new Leaders(loop::nowMicros), cluster, StoreSettings.DEFAULT);
    }

    private static final class ClusterOfOneHub implements Mesh, Roster {
        private Receiver hub = (from, message) -> {};

        @Override
        public int self() {
            return HUB;
        }

        @Override
        public void send(Mailbox to, byte[] message) {
            hub.receive(HUB, message);
        }

        @Override
        public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
            hub = receiver;
        }

        @Override
        public void close(Mailbox.Kind kind, int number) {}

        @Override
        public List<Integer> servers() {
            return List.of(HUB);
        }

        @Override
        public int groupCount() {
            return 2;
        }
    }
}
