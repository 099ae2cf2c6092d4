package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Hello;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Pulse;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SessionsTest {
    private final Scene scene = new Scene(GatewaySettings.DEFAULT.withLimits(3, 100, 200));

    @Test
    void aHelloThatCannotBeServedIsToldWhy() {
        assertThat(greet(new Hello(99, 0, "", 0, List.of()))).isEqualTo(Code.WRONG_VERSION);
        assertThat(greet(new Hello(ToGateway.VERSION, 7, "", 0, List.of()))).isEqualTo(Code.WRONG_CLUSTER);
        assertThat(greet(new Hello(ToGateway.VERSION, 0, "forged", 0, List.of())))
                .isEqualTo(Code.UNAUTHENTICATED);
        assertThat(greet(new Hello(ToGateway.VERSION, 0, "", Long.MAX_VALUE, List.of())))
                .isEqualTo(Code.INVALID);
        assertThat(greet(new Hello(ToGateway.VERSION, 0, "", 0, List.of(77)))).isEqualTo(Code.NO_SUCH_SHARE);
        assertThat(greet(new ToGateway.Probe(1))).isEqualTo(Code.MALFORMED);
        assertThat(scene.process().isClosed()).isFalse();
    }

    @Test
    void aFullGatewaySendsNewcomersElsewhereUntilThereIsRoom() {
        ScriptedProcess leaving = scene.process();
        scene.process();
        scene.process();
        assertThat(scene.process().goodbye()).isEqualTo(Code.TRY_ELSEWHERE);
        leaving.disconnect();
        assertThat(scene.process().isClosed()).isFalse();
    }

    @Test
    void aTimeFromTheFarFutureCostsTheSenderItsSession() {
        ScriptedProcess forger = scene.process(scene.yard);
        forger.say(new ToGateway.Submit(scene.attempt(new TxId(0, 1, Long.MAX_VALUE), scene.yard)));
        assertThat(forger.goodbye()).isEqualTo(Code.MALFORMED);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
    }

    @Test
    void silentLinksAreClosed() {
        var mute = new ScriptedProcess(scene);
        ScriptedProcess paused = scene.process(scene.yard);
        ScriptedProcess lively = scene.process(scene.yard);
        paused.stopProbing();
        scene.runMillis(5_200);
        assertThat(mute.isClosed()).isTrue();
        assertThat(paused.isClosed()).isFalse();
        scene.runMillis(5_000);
        assertThat(paused.isClosed()).isTrue();
        assertThat(lively.isClosed()).isFalse();
    }

    @Test
    void aGatewayThatWasPausedBlamesNobody() {
        ScriptedProcess process = scene.process(scene.yard);
        scene.loop.freezeMillis(30_000);
        scene.runMillis(500);
        assertThat(process.isClosed()).isFalse();
        assertThat(process.take(Pulse.class))
                .allMatch(pulse -> pulse.unavailable().isEmpty());
    }

    @Test
    void aProcessThatAsksButNeverReadsIsOwedABoundedAmountAndThenDropped() {
        ScriptedProcess deaf = scene.process(scene.yard);
        deaf.congest();
        for (int i = 0; i < 100_000; i++) {
            deaf.probe();
        }
        assertThat(deaf.bytesReceived).isLessThan(300_000);
        scene.runMillis(10_200);
        assertThat(deaf.isClosed()).isTrue();
    }

    @Test
    void readingResumesWhenTheLinkDrains() {
        ScriptedProcess slow = scene.process(scene.yard);
        slow.congest();
        while (slow.isRead()) {
            slow.probe();
        }
        slow.drain();
        assertThat(slow.isRead()).isTrue();
    }

    @Test
    void aGroupThatCannotHearTheGatewayMakesItsSharesUnavailable() {
        ScriptedProcess process = scene.process(scene.yard, scene.berth);
        scene.second.hearing = false;
        scene.runMillis(2_200);
        process.take(Pulse.class);
        process.probe();
        assertThat(process.takeOne(Pulse.class).unavailable()).containsExactly(scene.berth.id());
        assertThat(scene.report().unreachableGroups()).containsExactly(2);
    }

    @Test
    void aGatewayThatIsCutOffSendsEverybodyElsewhereWithinTwoSeconds() {
        ScriptedProcess process = scene.process(scene.yard);
        scene.first.hearing = false;
        scene.second.hearing = false;
        scene.runMillis(1_700);
        assertThat(process.goodbye()).isEqualTo(Code.TRY_ELSEWHERE);
        assertThat(scene.process().goodbye()).isEqualTo(Code.TRY_ELSEWHERE);

        scene.second.hearing = true;
        scene.runMillis(150);
        assertThat(scene.gateway.isReady()).isTrue();
    }

    @Test
    void groupsThatOnlyWaitForUndecidedAttemptsDoNotCountAsCutOff() {
        ScriptedProcess process = scene.process(scene.yard);
        scene.first.prepare(scene.yard);
        scene.second.prepare(scene.berth);
        scene.runMillis(2_500);
        assertThat(process.isClosed()).isFalse();
    }

    @Test
    void drainingWaitsForCommitsInFlightAndFailsNone() {
        ScriptedProcess idle = scene.process(scene.yard);
        ScriptedProcess busy = scene.process(scene.yard);
        Attempt attempt = scene.submit(busy, scene.yard);
        CompletableFuture<Void> drained = scene.gateway.drain();
        scene.runMillis(100);
        for (ScriptedProcess process : List.of(idle, busy)) {
            process.takeOne(ToProcess.Closing.class);
            process.say(new ToGateway.Leave());
        }
        scene.submit(busy, scene.yard);
        scene.runMillis(100);
        assertThat(idle.goodbye()).isEqualTo(Code.TRY_ELSEWHERE);
        assertThat(drained).isNotDone();

        scene.first.vote(attempt, new Vote.Committed(Scene.START));
        scene.runMillis(100);
        busy.takeOne(ToProcess.Committed.class);
        assertThat(busy.take(ToProcess.Refused.class)).isEmpty();
        assertThat(busy.goodbye()).isEqualTo(Code.TRY_ELSEWHERE);
        assertThat(drained).isDone();
    }

    @Test
    void aProcessWithNoticeIsServedUntilItHasMovedOrTenSecondsAreUp() {
        ScriptedProcess process = scene.process(scene.yard);
        CompletableFuture<Void> drained = scene.gateway.drain();
        for (int second = 0; second < 10; second++) {
            assertThat(drained).isNotDone();
            Attempt attempt = scene.submit(process, scene.yard);
            scene.first.vote(attempt, new Vote.Committed(Scene.START));
            scene.runMillis(1_010);
            process.takeOne(ToProcess.Committed.class);
        }
        process.takeOne(ToProcess.Closing.class);
        assertThat(process.goodbye()).isEqualTo(Code.TRY_ELSEWHERE);
        assertThat(drained).isDone();
    }

    @Test
    void aSessionHearsOfTheSwitchToANewVersionOnlyIfItOfferedThat() {
        scene.catalog.clusterVersion = Versions.CLUSTER.oldest();
        var hello = new Hello(ToGateway.VERSION, 0, "", 0, List.of());
        var older = new ScriptedProcess(scene);
        var newer = new ScriptedProcess(scene);
        older.say(hello);
        newer.say(hello.speakingUpTo(Versions.CLIENT.newest()));
        scene.runMillis(500);
        assertThat(newer.take(ToProcess.Switched.class)).isEmpty();

        scene.catalog.clusterVersion = Versions.CLUSTER.newest();
        scene.runMillis(1_000);

        assertThat(newer.takeOne(ToProcess.Switched.class).version()).isEqualTo(Versions.CLIENT.newest());
        assertThat(older.take(ToProcess.Switched.class)).isEmpty();
    }

    /** A backup would else be given a closed share in an answer that cannot say so. */
    @Test
    void itHearsOfTheSwitchNoLaterThanWithItsNextAnswer() {
        scene.catalog.clusterVersion = Versions.CLUSTER.oldest();
        var process = new ScriptedProcess(scene);
        process.say(new Hello(ToGateway.VERSION, 0, "", 0, List.of()).speakingUpTo(Versions.CLIENT.newest()));
        scene.runMillis(510);

        scene.catalog.clusterVersion = Versions.CLUSTER.newest();
        process.say(new ToGateway.ListShares(1, ""));
        scene.runMillis(1);

        process.takeOne(ToProcess.ShareNames.class);
        process.takeOne(ToProcess.Switched.class);
    }

    @Test
    void duringAnUpgradeASessionSpeaksWhicheverVersionTheClusterHasReached() {
        var hello = new Hello(ToGateway.VERSION, 0, "", 0, List.of()).speakingUpTo(Versions.CLIENT.newest());
        scene.catalog.clusterVersion = Versions.CLUSTER.oldest();
        var lasting = new ScriptedProcess(scene);
        lasting.say(hello);

        for (int version = Versions.CLUSTER.oldest() + 1; version <= Versions.CLUSTER.newest(); version++) {
            scene.catalog.clusterVersion = version;
            var fresh = new ScriptedProcess(scene);
            fresh.say(hello);
            scene.runMillis(500);

            assertThat(fresh.takeOne(ToProcess.Welcome.class).version()).isEqualTo(version);
            assertThat(lasting.takeOne(ToProcess.Switched.class).version()).isEqualTo(version);
        }
    }

    @Test
    void aClientOfTheLastReleaseIsWelcomedThoughItsHelloNamesOlderVersionsToo() {
        var process = new ScriptedProcess(scene);
        process.say(new Hello(8, 0, "", 0, List.of()).speakingUpTo(10));
        scene.runMillis(500);

        assertThat(process.takeOne(ToProcess.Welcome.class).version()).isEqualTo(10);
        assertThat(greet(new Hello(8, 0, "", 0, List.of()).speakingUpTo(9))).isEqualTo(Code.WRONG_VERSION);
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDINARY", "SHORTCUT", "PRELOADING"})
    void theFurtherSessionsOfTypeScriptsRelease050AreServedThoughTheyOfferOnlyVersion8(Hello.Role role) {
        var process = new ScriptedProcess(scene);
        process.say(new Hello(8, 0, "", 0, role == Hello.Role.ORDINARY ? List.of() : List.of(scene.yard.id()), role));
        scene.runMillis(500);
        process.say(new ToGateway.Probe(1));
        scene.runMillis(500);

        process.takeOne(ToProcess.Welcome.class);
        assertThat(process.isClosed()).isFalse();
    }

    @Test
    void aMainSessionOfVersion8IsStillRefused() {
        assertThat(greet(new Hello(8, 0, "", 0, List.of(scene.yard.id())))).isEqualTo(Code.WRONG_VERSION);
        assertThat(greet(new Hello(8, 0, "", 0, List.of(), Hello.Role.OPERATOR)))
                .isEqualTo(Code.WRONG_VERSION);
        var process = new ScriptedProcess(scene);
        process.say(new Hello(8, 0, "", 0, List.of()));
        scene.runMillis(500);

        process.askToOpen(scene.yard);

        assertThat(process.goodbye()).isEqualTo(Code.WRONG_VERSION);
    }

    private Code greet(ToGateway message) {
        var process = new ScriptedProcess(scene);
        process.say(message);
        return process.goodbye();
    }
}
