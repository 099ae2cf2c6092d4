package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.peers.Floor;
import dev.hawser.server.peers.SideNews;
import dev.hawser.server.peers.ToHub;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The yard is in the first group, and the berth in the second. */
class HealedCutsTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess process = scene.process(scene.yard, scene.berth);

    @Test
    void onlyAViewWithGroupsOnBothSidesStandsStillForAWarning() {
        ScriptedProcess oneSided = scene.process(scene.yard);
        scene.first.side = new SideNews(List.of(1), 1);
        scene.runMillis(100);

        long time = scene.first.commit(scene.yard, Scene.set("k", 1));
        scene.runMillis(500);
        assertThat(oneSided.view).isGreaterThanOrEqualTo(time);
        assertThat(process.view).isLessThan(time);
        scene.first.side = new SideNews(List.of(1, 2), 2);
        scene.runMillis(200);

        assertThat(process.view).isGreaterThanOrEqualTo(time);
    }

    @Test
    void aShareOfTheOtherSideJoinsOnlyOnceTheWarningHasEnded() {
        ScriptedProcess oneSided = scene.process(scene.berth);
        scene.first.side = new SideNews(List.of(1), 1);

        oneSided.askToOpen(scene.yard);
        scene.runMillis(500);
        assertThat(oneSided.take(ToProcess.Opened.class)).isEmpty();
        scene.first.side = new SideNews(List.of(), 2);
        scene.runMillis(200);

        assertThat(oneSided.take(ToProcess.Opened.class)).hasSize(1);
    }

    @Test
    void aWarningThatCameAndWentUnseenMakesTheViewWaitForAFreshRound() {
        scene.first.hearing = false;
        scene.runMillis(1_500);
        scene.network = message ->
                message instanceof ToHub.Latest latest && latest.group() == 2 ? List.of(400_000L) : List.of(0L);
        scene.first.hearing = true;
        scene.first.side = new SideNews(List.of(), 2);
        scene.runMillis(100);

        long time = scene.first.commit(scene.yard, Scene.set("k", 1));
        scene.runMillis(250);
        assertThat(process.view).isLessThan(time);
        scene.runMillis(400);

        assertThat(process.view).isGreaterThanOrEqualTo(time);
    }

    @Test
    void aViewDoesNotStopBelowTheFloorOfOneOfItsGroupsBesideAnother() {
        scene.second.highestStamp = scene.clock.now() + 1_000;
        scene.runMillis(10);
        scene.first.floor = new Floor(0, scene.first.commit(scene.yard, Scene.set("k", 1)), List.of());
        scene.runMillis(200);

        scene.second.highestStamp += 1_000;
        long view = process.view;
        scene.runMillis(500);
        assertThat(process.view).isEqualTo(view);
        scene.second.highestStamp = Long.MAX_VALUE;
        scene.runMillis(200);

        assertThat(process.counters(scene.yard)).isNotEmpty();
    }

    @Test
    void norBelowTheSealOfAShareThatHasMoved() {
        scene.second.highestStamp = scene.clock.now() + 1_000;
        scene.runMillis(10);
        scene.first.commit(scene.yard, Scene.set("k", 1));
        scene.first.seal(scene.yard, scene.second);
        scene.runMillis(200);

        scene.second.highestStamp += 1_000;
        long view = process.view;
        scene.runMillis(500);
        assertThat(process.view).isEqualTo(view);
        scene.second.highestStamp = Long.MAX_VALUE;
        scene.runMillis(200);

        assertThat(process.counters(scene.yard)).isNotEmpty();
    }

    @Test
    void anAnswerWithoutAFloorRenewsNoTrust() {
        scene.first.floor = null;
        scene.runMillis(1_000);

        long time = scene.second.commit(scene.berth, Scene.set("k", 1));
        scene.runMillis(500);
        assertThat(process.view).isLessThan(time);
        scene.first.floor = Floor.NONE;
        scene.runMillis(200);

        assertThat(process.view).isGreaterThanOrEqualTo(time);
    }

    /** A warning may be on its way for as long as the answers are. */
    @Test
    void answersThatAreAllLateMakeTheViewLaterButDoNotStopIt() {
        scene.network = message ->
                message instanceof ToHub.Latest latest && latest.group() == 1 ? List.of(1_300_000L) : List.of(0L);
        scene.runMillis(3_000);

        long time = scene.second.commit(scene.berth, Scene.set("k", 1));
        scene.runMillis(400);
        assertThat(process.view).isLessThan(time);
        scene.runMillis(2_000);

        assertThat(process.view).isGreaterThanOrEqualTo(time);
    }
}
