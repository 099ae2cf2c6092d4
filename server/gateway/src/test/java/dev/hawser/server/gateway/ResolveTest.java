package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Resolution;
import dev.hawser.kernel.wire.ToProcess.Resolved;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToLane.Finding;
import org.junit.jupiter.api.Test;

class ResolveTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess process = scene.process();
    private final TxId id = scene.newId(0);

    @Test
    void oneCommitFoundIsTheAnswer() {
        resolve();
        scene.second.tell(new ToLane.Fenced(id, 2, Finding.COMMITTED, Scene.START, 3));
        assertThat(process.takeOne(Resolved.class)).isEqualTo(new Resolved(1, Resolution.COMMITTED, Scene.START, 3));
    }

    @Test
    void itIsAbortedOnlyOnceEveryGroupHasNothing() {
        resolve();
        find(scene.first, Finding.NOTHING);
        find(scene.first, Finding.NOTHING);
        find(scene.second, Finding.UNDECIDED);
        scene.runMillis(300);
        assertThat(process.take(Resolved.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.Fence.class)).hasSize(1);
        assertThat(scene.second.take(ToGroup.Fence.class)).hasSize(2);

        find(scene.second, Finding.NOTHING);
        assertThat(process.takeOne(Resolved.class).resolution()).isEqualTo(Resolution.NOTHING_WRITTEN);
    }

    @Test
    void aGroupThatHasForgottenMakesItExpired() {
        resolve();
        find(scene.first, Finding.EXPIRED);
        find(scene.second, Finding.NOTHING);
        assertThat(process.takeOne(Resolved.class).resolution()).isEqualTo(Resolution.EXPIRED);
    }

    @Test
    void aGroupThatOnlyTheDirectoryKnowsOfIsWaitedForAndNeverGuessedAt() {
        scene.catalog.groupsAtFence = 3;
        resolve();
        find(scene.first, Finding.NOTHING);
        find(scene.second, Finding.NOTHING);
        scene.runMillis(6_000);
        assertThat(process.take(Resolved.class)).isEmpty();
        assertThat(process.takeOne(ToProcess.Failed.class).problem().code()).isEqualTo(Problem.Code.UNAVAILABLE);
    }

    @Test
    void anIdIsResolvedByAGatewayThatHasYetToHearOfALeapInClusterTime() {
        var afterLeap = new TxId(id.owner(), id.origin(), id.birth() + Micros.ofSeconds(2 * 3_600));
        process.say(new ToGateway.Resolve(1, afterLeap));
        scene.second.tell(new ToLane.Fenced(afterLeap, 2, Finding.COMMITTED, afterLeap.birth(), 1));

        assertThat(process.takeOne(Resolved.class).resolution()).isEqualTo(Resolution.COMMITTED);
    }

    private void resolve() {
        process.say(new ToGateway.Resolve(1, id));
    }

    private void find(ScriptedLeader leader, Finding finding) {
        leader.tell(new ToLane.Fenced(id, leader.group, finding, 0, 0));
    }
}
