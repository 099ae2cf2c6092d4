package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.add;
import static dev.hawser.server.gateway.Scene.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Committed;
import dev.hawser.kernel.wire.ToProcess.FrameEnd;
import dev.hawser.kernel.wire.ToProcess.Pulse;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.Vote;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void aHurriedFramePutsTheNextBeatOff() {
        List<ScriptedProcess> crowd = crowdOf(150);
        ScriptedProcess eager = crowd.get(0);
        int hurried = 0;
        for (int millis = 0; millis < 1_000; millis++) {
            long time = scene.first.commit(yard, add("a", 1));
            scene.runMillis(1);
            if (millis % 15 == 0) {
                eager.say(new ToGateway.Hurry(time));
                hurried++;
            }
        }

        assertThat(eager.take(FrameEnd.class)).hasSizeBetween(hurried, hurried + 1);
    }

    @ParameterizedTest
    @CsvSource({"20, 20", "70, 20", "100, 28", "150, 36", "300, 36", "600, 36"})
    void aCrowdsFramesAreSpreadOverABeatThatGrowsWithIt(int sessions, int beatMillis) {
        List<ScriptedProcess> crowd = crowdOf(sessions);
        var lastFrameAt = new int[sessions];
        int frames = 0;
        for (int millis = 1; millis <= 600; millis++) {
            scene.first.commit(yard, add("a", 1));
            scene.runMillis(1);
            int before = frames;
            for (int i = 0; i < sessions; i++) {
                if (!crowd.get(i).take(FrameEnd.class).isEmpty()) {
                    frames++;
                    lastFrameAt[i] = millis;
                }
                assertThat(millis - lastFrameAt[i]).isLessThanOrEqualTo(beatMillis + 1);
            }
            assertThat(frames - before).isLessThanOrEqualTo(Math.max(30, sessions / 7));
        }

        assertThat(frames).isCloseTo(sessions * 600 / beatMillis, withinPercentage(10));
    }

    @ParameterizedTest
    @CsvSource({"150, 20", "300, 30", "600, 36"})
    void theWatchersOfAHotKeyWaitLongerOnlyInAFarLargerCrowd(int sessions, int beatMillis) {
        ScriptedProcess watcher = crowdOf(sessions).get(0);
        scene.deliver(Mailbox.Kind.HUB, new ToHub.HotShares(List.of(yard.id())));
        assertThat(floodedBeatMillisOf(watcher)).isCloseTo(beatMillis, within(1));

        flood(2_000);
        assertThat(floodedBeatMillisOf(watcher)).isCloseTo(36, within(1));
    }

    @Test
    void aFewWatchersOfAHotKeyInACrowdWaitAtMostHalfAsLongAsWasSet() {
        ScriptedProcess watcher = scene.process(yard, berth);
        ScriptedProcess other = crowdOf(150).get(0);
        scene.deliver(Mailbox.Kind.HUB, new ToHub.HotShares(List.of(berth.id())));

        assertThat(floodedBeatMillisOf(watcher)).as("two slots of 4 ms").isCloseTo(8, within(1));
        assertThat(floodedBeatMillisOf(other)).isCloseTo(36, within(1));
    }

    @Test
    void aQuietSharesWatcherKeepsTheFullBeatInAFloodedCrowd() {
        ScriptedProcess watcher = scene.process(berth);
        crowdOf(150);
        for (int change = 0; change < 20; change++) {
            watcher.say(new ToGateway.Busy());
            long time = scene.second.commit(berth, add("a", 1));
            flood(21);
            assertThat(watcher.entryTimes).contains(time);
            flood(30 + change);
        }
    }

    @Test
    void aProcessThatIsShortOfTimeGetsFewerFramesForASecondUnlessItWatchesAHotKey() {
        ScriptedProcess watcher = crowdOf(1).get(0);
        watcher.say(new ToGateway.Busy());
        assertThat(floodedBeatMillisOf(watcher)).isCloseTo(60, within(4));
        flood(100);
        assertThat(floodedBeatMillisOf(watcher)).isEqualTo(20);

        scene.deliver(Mailbox.Kind.HUB, new ToHub.HotShares(List.of(yard.id())));
        watcher.say(new ToGateway.Busy());
        assertThat(floodedBeatMillisOf(watcher)).isEqualTo(20);
    }

    @Test
    void aCrowdedLaneThatKeepsBeingStoppedSendsFewerFramesUntilThatEnds() {
        ScriptedProcess watcher = crowdOf(150).get(0);
        stutter(2_000);
        watcher.take(FrameEnd.class);
        stutter(1_200);
        assertThat(watcher.take(FrameEnd.class)).hasSizeBetween(19, 21);

        flood(1_000);
        assertThat(floodedBeatMillisOf(watcher)).isCloseTo(36, within(1));
    }

    @Test
    void onePauseOfACrowdedLaneStretchesNoBeat() {
        ScriptedProcess watcher = crowdOf(150).get(0);
        scene.lane.hold();
        flood(300);
        scene.lane.release();

        assertThat(floodedBeatMillisOf(watcher)).isCloseTo(36, within(1));
    }

    private void stutter(int millis) {
        for (int passed = 0; passed < millis; passed += 20) {
            scene.lane.hold();
            flood(19);
            scene.lane.release();
            flood(1);
        }
    }

    private int floodedBeatMillisOf(ScriptedProcess watcher) {
        flood(100);
        watcher.take(FrameEnd.class);
        flood(900);
        return 900 / watcher.take(FrameEnd.class).size();
    }

    private void flood(int millis) {
        for (int i = 0; i < millis; i++) {
            scene.first.commit(yard, add("a", 1));
            scene.runMillis(1);
        }
    }

    /** Returns watchers whose beats have settled. */
    private List<ScriptedProcess> crowdOf(int sessions) {
        List<ScriptedProcess> crowd =
                Stream.generate(() -> scene.process(yard)).limit(sessions).toList();
        flood(300);
        crowd.forEach(process -> process.take(FrameEnd.class));
        return crowd;
    }

    @Test
    void theAnswerToARoutineProbeSharesAFramesPacketAndSaysHowLongItHasWaited() {
        ScriptedProcess watcher = busyWatcher(Versions.CLIENT.newest());
        long probe = watcher.probe();
        long probedAtMicros = scene.loop.nowMicros();
        while (watcher.packets.isEmpty()) {
            scene.first.commit(yard, add("a", 1));
            scene.runMillis(1);
        }

        assertThat(watcher.packets.get(0)).hasAtLeastOneElementOfType(FrameEnd.class);
        Pulse pulse = watcher.takeOne(Pulse.class);
        assertThat(pulse.probe()).isEqualTo(probe);
        assertThat(pulse.heldMicros())
                .isPositive()
                .isCloseTo(scene.loop.nowMicros() - probedAtMicros, within(Micros.ofMillis(1)));
    }

    @Test
    void aPulseWaitsNoLongerThanABeatIfNoFrameComes() {
        ScriptedProcess watcher = busyWatcher(Versions.CLIENT.newest());
        scene.runMillis(20);
        watcher.probe();
        scene.runMillis(20);

        assertThat(watcher.take(Pulse.class)).hasSize(1);
    }

    @Test
    void aProbeOutOfTurnIsAnsweredAtOnceAndInOrder() {
        ScriptedProcess watcher = busyWatcher(Versions.CLIENT.newest());
        long routine = watcher.probe();
        long early = watcher.probe();

        assertThat(watcher.take(Pulse.class)).extracting(Pulse::probe).containsExactly(routine, early);
    }

    @Test
    void aProcessThatCannotBeToldOfTheWaitIsAnsweredAtOnce() {
        ScriptedProcess watcher = busyWatcher(ToProcess.FIRST_VERSION_WITH_OPTIONAL_FIELDS - 1);
        watcher.probe();

        assertThat(watcher.take(Pulse.class)).hasSize(1);
    }

    /** Returns a process that gets a frame in each beat, and whose next probe is due. */
    private ScriptedProcess busyWatcher(int version) {
        var watcher = new ScriptedProcess(scene);
        watcher.stopProbing();
        watcher.say(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()).speakingUpTo(version));
        watcher.askToOpen(yard);
        watcher.probe();
        for (int millis = 0; millis < 250; millis++) {
            scene.first.commit(yard, add("a", 1));
            scene.runMillis(1);
        }
        watcher.take(Pulse.class);
        watcher.packets.clear();
        return watcher;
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
