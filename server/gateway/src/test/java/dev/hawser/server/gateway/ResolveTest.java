package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Resolution;
import dev.hawser.kernel.wire.ToProcess.Resolved;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToLane.Finding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"2, true, 1", "3, true, 0", "2, false, 0"})
    void groupOneStandsInForTheDirectoryUnlessAGroupOrARestoreMayBeUnknown(
            int mostGroups, boolean pastRestoring, int answers) {
        scene.catalog.answersFences = false;
        scene.catalog.pastRestoring = pastRestoring;
        resolve();
        scene.runMillis(300);

        scene.first.tell(new ToLane.Fenced(Question.about(id), 1, Finding.NOTHING, 0, 0, mostGroups, 0));
        assertThat(process.take(Resolved.class)).isEmpty();
        find(scene.second, Finding.NOTHING);

        assertThat(process.take(Resolved.class)).hasSize(answers);
    }

    @Test
    void aBirthFromTheFutureIsNotFencedWithoutTheDirectory() {
        scene.catalog.answersFences = false;
        process.say(new ToGateway.Resolve(1, new TxId(id.owner(), id.origin(), id.birth() + Micros.ofSeconds(60))));
        scene.runMillis(300);

        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();
    }

    private void resolve() {
        process.say(new ToGateway.Resolve(1, id));
    }

    private void find(ScriptedLeader leader, Finding finding) {
        leader.tell(new ToLane.Fenced(id, leader.group, finding, 0, 0));
    }
}
