package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.add;
import static dev.hawser.server.gateway.Scene.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess.Committed;
import dev.hawser.kernel.wire.ToProcess.FrameEnd;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.Vote;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FramesTest {
    static final GatewaySettings SETTINGS = GatewaySettings.DEFAULT
            .withTail(Micros.ofSeconds(4), 64 << 10)
            .withRetentions(Micros.ofSeconds(15), Micros.ofSeconds(30));

    private final Scene scene = new Scene(SETTINGS);
    private final ShareEntry yard = scene.yard;
    private final ShareEntry berth = scene.berth;

    @Test
    void aWatcherGetsTheCommitsOfOneBeatInOnePacket() {
        ScriptedProcess watcher = scene.process(yard);
        watcher.packets.clear();
        long first = scene.first.commit(yard, set("a", 1));
        long second = scene.first.commit(yard, add("a", 2));
        scene.settle();
        assertThat(watcher.packets).isEmpty();

        scene.runMillis(20);
        assertThat(watcher.packets).hasSize(1);
        assertThat(watcher.entryTimes).containsExactly(first, second);
        assertThat(watcher.counters(yard)).isEqualTo(Map.of("a", 3L));
    }

    @Test
    void aVerdictThatOvertakesItsFeedLeavesInThePacketOfItsFrame() {
        ScriptedProcess writer = commitWithTheFeedLateBy(1);
        assertThat(writer.packets).isEmpty();

        scene.runMillis(1);
        assertThat(writer.packets).hasSize(1);
        assertThat(writer.take(Committed.class)).hasSize(1);
        assertThat(writer.counters(yard)).containsKey("a");
    }

    @Test
    void aVerdictWaitsForItsFrameNoLongerThanABeat() {
        ScriptedProcess writer = commitWithTheFeedLateBy(250);

        scene.runMillis(20);
        assertThat(writer.take(Committed.class)).hasSize(1);
        assertThat(writer.counters(yard)).isEmpty();
    }

    private ScriptedProcess commitWithTheFeedLateBy(int millis) {
        ScriptedProcess writer = scene.process(yard);
        var attempt = scene.submit(writer, yard);
        scene.network = message -> List.of(message instanceof ToHub.Feed ? Micros.ofMillis(millis) : 0);
        writer.packets.clear();
        scene.first.vote(attempt, new Vote.Committed(scene.first.commit(yard, set("a", 1))));
        return writer;
    }

    @Test
    void aQuietShareCostsAFewFramesASecondAndItsViewStillMoves() {
        ScriptedProcess watcher = scene.process(yard);
        watcher.stopProbing();
        watcher.take(FrameEnd.class);
        scene.runMillis(2_000);
        assertThat(watcher.take(FrameEnd.class)).hasSizeBetween(4, 8);
        assertThat(watcher.view).isGreaterThan(scene.clock.now() - Micros.ofMillis(500));
    }

    @Test
    void aCommitOnTwoGroupsIsNotShownUntilBothHaveDecidedIt() {
        ScriptedProcess watcher = scene.process(yard, berth);
        long inYard = scene.first.prepare(yard);
        long inBerth = scene.second.prepare(berth);
        long time = Math.max(inYard, inBerth);
        scene.first.decide(inYard, time, yard, set("box", 1));
        scene.runMillis(500);
        assertThat(watcher.counters(yard)).isEmpty();

        scene.second.decide(inBerth, time, berth, set("box", 1));
        scene.runMillis(20);
        assertThat(watcher.counters(yard)).containsKey("box");
        assertThat(watcher.counters(berth)).containsKey("box");
    }

    @Test
    void anUndecidedCommitHoldsBackOnlyThoseWhoHaveAShareThatItWrites() {
        ShareEntry neighbour = scene.gate;
        ScriptedProcess concerned = scene.process(yard, neighbour);
        ScriptedProcess bystander = scene.process(neighbour);
        scene.first.prepare(yard);
        scene.first.commit(neighbour, set("a", 1));
        scene.runMillis(20);

        assertThat(bystander.counters(neighbour)).containsKey("a");
        assertThat(concerned.counters(neighbour)).isEmpty();
    }

    @Test
    void aQuietGroupDoesNotKeepAnotherGroupsCommitFromAWatcher() {
        ScriptedProcess watcher = scene.process(yard, berth);
        scene.first.commit(yard, set("a", 1));
        scene.runMillis(20);
        assertThat(watcher.counters(yard)).containsKey("a");
    }

    @Test
    void entriesThatAreDecidedOutOfOrderArriveInTimeOrder() {
        ScriptedProcess watcher = scene.process(yard);
        long early = scene.first.prepare(yard);
        long late = scene.first.commit(yard, set("b", 1));
        scene.first.decide(early, early, yard, set("a", 1));
        scene.runMillis(20);
        assertThat(watcher.entryTimes).containsExactly(early, late);
    }

    @Test
    void aFrameNamesAProbeOnlyOnceItHoldsWhatWasConfirmedBeforeIt() {
        ScriptedProcess watcher = scene.process(yard);
        watcher.stopProbing();
        scene.network = message -> List.of(message instanceof ToHub.Feed ? Micros.ofMillis(250) : 0);
        scene.first.commit(yard, set("a", 1));
        long probe = watcher.probe();
        watcher.onFrame = () -> assertThat(
                        watcher.provenProbe < probe || !watcher.counters(yard).isEmpty())
                .isTrue();
        scene.runMillis(600);
        assertThat(watcher.provenProbe).isEqualTo(probe);
    }

    @Test
    void theAnswerOfASharesNewGroupProvesNothingUntilTheViewHasReachedTheSeal() {
        ScriptedProcess watcher = scene.process(yard);
        watcher.stopProbing();
        scene.runMillis(500);
        scene.second.highestStamp = scene.clock.now() + Micros.ofMillis(1);
        scene.runMillis(2);
        scene.first.commit(yard, set("a", 1));
        long probe = watcher.probe();
        scene.first.seal(yard, scene.second);
        scene.runMillis(600);
        assertThat(watcher.counters(yard)).isEmpty();
        assertThat(watcher.provenProbe).isLessThan(probe);

        scene.second.highestStamp = Long.MAX_VALUE;
        scene.runMillis(600);
        assertThat(watcher.counters(yard)).isNotEmpty();
        assertThat(watcher.provenProbe).isEqualTo(probe);
    }
}
