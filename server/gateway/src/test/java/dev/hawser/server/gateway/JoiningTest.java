package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.add;
import static dev.hawser.server.gateway.Scene.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How a share that is opened gets its copy, and joins the view. */
class JoiningTest {
    private final Scene scene = new Scene(FramesTest.SETTINGS);
    private final ShareEntry yard = scene.yard;
    private final ShareEntry berth = scene.berth;

    @Test
    void aShareJoinsWithWhatWasConfirmedBeforeTheOpenEvenIfTheFeedIsLate() {
        scene.process(yard);
        scene.network = message -> List.of(message instanceof ToHub.Feed ? Micros.ofMillis(80) : 0);
        scene.first.commit(yard, set("a", 1));
        ScriptedProcess process = scene.process();
        process.onFrame = () -> assertThat(process.counters(yard)).containsKey("a");
        process.askToOpen(yard);
        scene.runMillis(150);
        assertThat(process.holds(yard)).isTrue();
    }

    @Test
    void aFeedThatWasFilteredForTheEarlierSharesDoesNotHideACommitToTheOneThatHasJoined() {
        ScriptedProcess process = scene.process(yard);
        List<ToGroup.Follow> forTheYardAlone = scene.first.take(ToGroup.Follow.class);
        process.askToOpen(scene.gate);
        scene.runMillis(50);
        assertThat(process.holds(scene.gate)).isTrue();

        // A leader uses the filter that has reached it last, which can be an old one that was held up.
        scene.first.receive(forTheYardAlone.get(forTheYardAlone.size() - 1));
        long time = scene.first.commit(scene.gate, set("a", 1));
        scene.runMillis(1_000);

        assertThat(process.view).isGreaterThanOrEqualTo(time);
        assertThat(process.counters(scene.gate)).containsKey("a");
    }

    @Test
    void aShareWaitsToJoinWhileItsCopyIsNewerThanTheViewCanBe() {
        ScriptedProcess process = scene.process(berth);
        scene.first.servingCopies = false;
        process.stopProbing();
        process.askToOpen(yard);
        scene.runMillis(50);
        long holdingBack = scene.second.prepare(berth);
        scene.runMillis(1);
        scene.first.commit(yard, set("a", 1));
        scene.first.servingCopies = true;
        scene.runMillis(500);
        assertThat(process.holds(yard)).isFalse();

        scene.second.decide(holdingBack, holdingBack, berth);
        scene.runMillis(50);
        assertThat(process.counters(yard)).containsKey("a");
    }

    @Test
    void aJoiningShareIsAsFreshAsTheProbeThatWasNamedWhileItWaited() {
        ScriptedProcess process = scene.process(yard);
        process.stopProbing();
        long lateMicros = Micros.ofMillis(250);
        scene.network = message -> List.of(message instanceof ToHub.CopyChunk ? lateMicros : 0);
        process.askToOpen(berth);
        scene.runMillis(10);

        // The second group's time runs ahead, and the gateway hears only of the first of two commits there.
        scene.network = message -> List.of(lateMicros);
        scene.second.decide(0, Scene.START + Micros.ofSeconds(5), berth, set("heard", 1));
        scene.second.up = false;
        scene.second.decide(0, Scene.START + Micros.ofSeconds(9), berth, set("unheard", 1));
        scene.network = message -> List.of(0L);
        long probe = process.probe();
        scene.runMillis(200);
        assertThat(process.provenProbe).isEqualTo(probe);
        scene.runMillis(500);
        assertThat(process.holds(berth)).isFalse();

        scene.second.failOver();
        scene.runMillis(200);
        assertThat(process.counters(berth)).containsKeys("heard", "unheard");
    }

    /** A share joins no lower than the view, and a time that is on no disk is gone if all servers restart. */
    @Test
    void aViewWhoseSharesAreAllSetAsideStaysAtATimeThatWasLogged() {
        ScriptedProcess process = scene.process(yard);
        scene.first.up = false;
        scene.second.up = false;
        long outageTime = scene.clock.now();
        scene.runMillis(500);

        process.say(new ToGateway.SetAside(List.of(yard.id())));
        scene.runMillis(100);

        assertThat(process.view).isLessThanOrEqualTo(outageTime);
    }

    @Test
    void anOpenOnADeadGroupFailsAndNeverStallsTheOtherShares() {
        ScriptedProcess process = scene.process(yard);
        scene.second.up = false;
        process.askToOpen(berth);
        for (long count = 1; count <= 100; count++) {
            scene.first.commit(yard, add("n", 1));
            scene.runMillis(25);
            assertThat(process.counters(yard)).containsEntry("n", count);
        }
        assertThat(process.takeOne(ToProcess.Failed.class).problem().code()).isEqualTo(Problem.Code.UNAVAILABLE);
    }

    @Test
    void aShareOfASlowGroupStillCatchesUpWithTheView() {
        ScriptedProcess process = scene.process(yard);
        scene.second.batchMicros = Micros.ofMillis(90);
        process.askToOpen(berth);
        for (int i = 0; i < 600; i++) {
            scene.first.commit(yard, add("n", 1));
            scene.runMillis(1);
        }
        assertThat(process.holds(berth)).isTrue();
    }

    @Test
    void aCopyThatIsAheadOfTheClosedTimeGetsWhatWasDecidedBelowItOnce() {
        long early = scene.first.prepare(yard);
        scene.first.commit(yard, add("n", 1));
        ScriptedProcess process = scene.process();
        process.askToOpen(yard);
        scene.runMillis(200);
        assertThat(process.holds(yard)).isFalse();

        scene.first.decide(early, early, yard, add("n", 10));
        scene.runMillis(200);
        assertThat(process.counters(yard)).isEqualTo(Map.of("n", 11L));
    }

    @Test
    void aCopyOfAnotherEraThanTheFeedsIsNotUsed() {
        scene.first.copyEra = 7;
        ScriptedProcess process = scene.process();
        process.askToOpen(yard);
        scene.runMillis(200);
        assertThat(process.holds(yard)).isFalse();

        scene.first.copyEra = 0;
        scene.runMillis(500);
        assertThat(process.holds(yard)).isTrue();
    }

    @Test
    void entriesThatALateCopyAlreadyHoldsAreNotAppliedAgain() {
        scene.first.servingCopies = false;
        ScriptedProcess process = scene.process();
        process.askToOpen(yard);
        scene.runMillis(50);
        scene.first.commit(yard, add("n", 1));
        scene.first.servingCopies = true;
        scene.runMillis(500);
        assertThat(process.counters(yard)).isEqualTo(Map.of("n", 1L));
    }
}
