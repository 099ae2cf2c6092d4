package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest extends ClientStory {
    @Test
    void aNewSessionResumesFromTheViewAndRepeatsWhatWasAsked() {
        var listing = client.listAsync("y");
        int request = gateway.take(ToGateway.ListShares.class).request();

        ToGateway.Hello hello = reconnect();

        assertThat(hello)
                .isEqualTo(
                        new ToGateway.Hello(ToGateway.VERSION, ScriptedGateway.CLUSTER, "", 100, List.of(YARD, BERTH))
                                .speakingUpTo(Versions.CLIENT.newest()));
        assertThat(gateway.dialled).containsExactlyInAnyOrder("a:1", "b:1");
        assertThat(gateway.take(ToGateway.ListShares.class).request()).isEqualTo(request);
        gateway.send(new ToProcess.ShareNames(request, List.of("yard")));
        assertThat(done(listing)).containsExactly("yard");
    }

    @Test
    void aGatewayThatCannotReadTheHelloIsNamedAsTooOld() {
        gateway.answering = false;
        HawserClient early = start(List.of("old:1"), false);

        gateway.send(new ToProcess.Goodbye(new Problem(Problem.Code.MALFORMED, "unknown kind of message 120")));
        loop.settle();

        assertThat(early.connected())
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContainingAll(Versions.CLIENT.toString(), "version 7 or older");
    }

    @Test
    void commitsAreRefusedWithinTwoSecondsOfASilentCutAndReadsGoOn() {
        List<ConnectionState> states = new ArrayList<>();
        client.watchState(loop, states::add);
        loop.passMillis(250);
        gateway.answering = false;
        loop.passMillis(1_999);

        assertThat(done(rewriteSlot("!"))).isInstanceOf(Outcome.Refused.class);
        assertNothingSubmitted();
        assertThat(read(client.snapshot(), "yard", "slot")).isEqualTo("full");

        gateway.answering = true;
        loop.passMillis(3_000);
        assertThat(states)
                .containsExactly(ConnectionState.CONNECTED, ConnectionState.DISCONNECTED, ConnectionState.CONNECTED);
    }

    @Test
    void oneAddressThatIsDownDoesNotHideWhyTheOthersFail() {
        gateway.down.add("a:1");
        gateway.frozen.add("b:1");
        gateway.breakLink();
        loop.passMillis(5_000);

        assertThat(client.trouble())
                .isEqualTo("Gateway a:1 failed: connection refused. Gateway b:1 failed: it does not answer.");
    }

    @Test
    void aRefusalSaysHowEveryGatewayFailed() {
        gateway.down.addAll(List.of("a:1", "b:1", "learned:1"));
        gateway.send(new ToProcess.Gateways(List.of("learned:1")));
        gateway.breakLink();
        loop.passMillis(5_000);

        assertThat(done(rewriteSlot("!")))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.message())
                                .contains("Gateway a:1 failed", "Gateway b:1 failed", "Gateway learned:1 failed"));
    }

    @Test
    void theFailuresOfAnOutageAreForgottenWhenItEnds() {
        gateway.down.addAll(List.of("a:1", "b:1"));
        gateway.breakLink();
        loop.passMillis(5_000);
        gateway.down.remove("a:1");
        loop.passMillis(5_000);

        gateway.send(new ToProcess.Goodbye(new Problem(Problem.Code.TRY_ELSEWHERE, "it is shutting down")));

        assertThat(client.trouble()).isEqualTo("Gateway a:1 says: it is shutting down.");
    }

    @Test
    void framesAloneDoNotHideACutOnTheWayOut() {
        gateway.answering = false;
        for (int time = 101; time <= 114; time++) {
            gateway.send(entry(YARD, time, foreign(time), put("slot", "x")), end(time));
            loop.passMillis(100);
        }
        loop.passMillis(500);
        assertThat(client.state()).isEqualTo(ConnectionState.DISCONNECTED);
    }

    @Test
    void aLargeFrameThatKeepsComingKeepsItsLink() {
        gateway.answering = false;
        for (int i = 0; i < 20; i++) {
            gateway.send(section(YARD, Section.Kind.NET_CHANGE, put("key" + i, "x")));
            loop.passMillis(400);
        }
        assertThat(gateway.dialled).hasSize(1);
        assertThat(client.state()).isEqualTo(ConnectionState.CONNECTED);
    }

    @Test
    void aProcessThatWasPausedDoesNotBlameItsGateway() {
        loop.freezeMillis(60_000);
        loop.passMillis(1_000);
        assertThat(gateway.dialled).hasSize(1);
        assertThat(client.state()).isEqualTo(ConnectionState.CONNECTED);
    }

    @Test
    void aProcessThatSleptThroughTheEndOfAnOutageRefusesNothingWhenItWakes() {
        gateway.down.addAll(List.of("a:1", "b:1"));
        gateway.breakLink();
        loop.passMillis(8_000);
        assertThat(client.state()).isEqualTo(ConnectionState.DISCONNECTED);

        var call = rewriteSlot("!");
        loop.freezeMillis(5_000);
        // The one that is still down is the one that it tries first.
        gateway.down.remove(gateway.dialled.get(gateway.dialled.size() - 1));
        loop.passMillis(100);

        commit(submitted(), 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a:1", "b:1"})
    void aProcessThatWakesAndDialsAFrozenGatewayRefusesNothing(String frozen) {
        gateway.down.addAll(List.of("a:1", "b:1"));
        gateway.breakLink();
        loop.passMillis(8_000);
        loop.freezeMillis(5_000);
        gateway.down.clear();
        gateway.frozen.add(frozen);

        var call = rewriteSlot("!");
        loop.passMillis(1_250);

        commit(submitted(), 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aReferralIsDeclinedIfItsGatewayWasNotGivenOrDoesNotGetReady() {
        var other = new ScriptedGateway(loop);
        String present = gateway.dialled.get(0);
        String next = present.equals("a:1") ? "b:1" : "a:1";
        gateway.others.putAll(Map.of(next, other, "c:1", other));
        other.unavailable = List.of(YARD);

        gateway.send(new ToProcess.Gateways(List.of("c:1")), new ToProcess.Referral(List.of("c:1")));
        gateway.take(ToGateway.Stay.class);
        assertThat(other.dialled).isEmpty();

        gateway.send(new ToProcess.Referral(List.of("c:1", next)));
        loop.passMillis(9_000);
        assertThat(gateway.takeAll(ToGateway.Stay.class)).isEmpty();
        loop.passMillis(1_500);
        gateway.take(ToGateway.Stay.class);
        assertThat(other.dialled).containsExactly(next);
        assertThat(other.isLinked()).isFalse();
        assertThat(gateway.isLinked()).isTrue();
    }

    @Test
    void aRoutineMoveIsNotCalledAFailure() {
        String next = gateway.dialled.get(0).equals("a:1") ? "b:1" : "a:1";
        gateway.others.put(next, new ScriptedGateway(loop));

        gateway.send(new ToProcess.Referral(List.of(next)));
        loop.passMillis(100);

        assertThat(gateway.isLinked()).isFalse();
        assertThat(client.trouble()).contains("suits this process better").doesNotContain("failed");
    }

    @Test
    void aProcessFollowsOneReferralAMinute() {
        var other = new ScriptedGateway(loop);
        String first = gateway.dialled.get(0);
        String next = first.equals("a:1") ? "b:1" : "a:1";
        gateway.others.put(next, other);
        gateway.send(new ToProcess.Referral(List.of(next)));
        loop.passMillis(100);
        assertThat(gateway.isLinked()).isFalse();
        other.send(end(100));

        other.send(new ToProcess.Referral(List.of(first)));
        other.take(ToGateway.Stay.class);
        loop.passMillis(60_000);
        other.send(new ToProcess.Referral(List.of(first)));

        assertThat(gateway.isLinked()).isTrue();
    }

    @Test
    void aProcessThatWakesToTheSameOutageRefusesAgainWithinTwoSeconds() {
        gateway.down.addAll(List.of("a:1", "b:1"));
        gateway.breakLink();
        loop.passMillis(8_000);
        loop.freezeMillis(5_000);

        var call = rewriteSlot("!");
        loop.passMillis(1_999);

        assertThat(done(call)).isInstanceOf(Outcome.Refused.class);
        assertNothingSubmitted();
    }

    @Test
    void aShareThatWasUnavailableBeforeAPauseIsTriedAfterIt() {
        gateway.unavailable = List.of(YARD);
        loop.passMillis(250);

        var call = rewriteSlot("!");
        loop.freezeMillis(5_000);
        // This one was on its way when the process stopped.
        gateway.answering = false;
        gateway.send(new ToProcess.Pulse(gateway.lastProbe, 50, List.of(YARD)));

        commit(submitted(), 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aFrozenGatewayIsLeftAsSoonAsAnotherAnswers() {
        loop.passMillis(2_000);
        gateway.frozen.add(gateway.dialled.get(0));
        var call = rewriteSlot("!");
        loop.passMillis(600);

        commit(submitted(), 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aProcessThatIsDearToMoveWaitsOutAShortSilenceButNotAFrozenGateway() {
        loop.passMillis(2_000);
        String present = gateway.dialled.get(0);
        gateway.send(new ToProcess.Fallbacks(List.of("a:1", "b:1"), true));
        gateway.frozen.add(present);
        var call = rewriteSlot("!");
        loop.passMillis(900);
        assertThat(gateway.dialled).containsExactly(present);

        loop.passMillis(250);
        commit(submitted(), 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itGoesBackToAStalledGatewayOnlyIfThatStillHasItsSharesAMomentAfterItWakes(boolean keepsThem) {
        loop.passMillis(2_000);
        String former = gateway.dialled.get(0);
        gateway.send(new ToProcess.Fallbacks(List.of("a:1", "b:1"), true), new ToProcess.FrameEnd(100, 0));
        var woken = new ScriptedGateway(loop);
        woken.down.add(former);
        gateway.others.put(former, woken);
        gateway.frozen.add(former);
        loop.passMillis(2_000);

        woken.down.clear();
        for (int millis = 0; millis < 1_000 && woken.lastProbe == 0; millis++) {
            loop.passMillis(1);
        }
        woken.unavailable = keepsThem ? List.of() : List.of(YARD);
        loop.passMillis(1_000);

        assertThat(woken.takeAll(ToGateway.Hello.class))
                .extracting(ToGateway.Hello::isSecondSession)
                .isEqualTo(keepsThem ? List.of(true, false) : List.of(true));
    }

    @Test
    void aSecondFrozenGatewayDoesNotMakeTheProcessRefuseCommits() {
        client.close();
        gateway.dialled.clear();
        List<String> addresses = List.of("a:1", "b:1", "c:1");
        client = start(addresses, false);
        List<ConnectionState> states = new ArrayList<>();
        loop.passMillis(2_000);
        client.watchState(loop, states::add);

        gateway.frozen.addAll(addresses);
        loop.passMillis(600);
        assertThat(gateway.dialled).hasSize(2);
        gateway.frozen.retainAll(gateway.dialled);
        loop.passMillis(5_000);

        assertThat(states).containsExactly(ConnectionState.CONNECTED);
    }

    @Test
    void aGatewayIsKeptThroughASilenceThatAllShare() {
        loop.passMillis(2_000);
        gateway.answering = false;
        loop.passMillis(1_000);
        gateway.answering = true;
        loop.passMillis(3_000);

        assertThat(gateway.takeAll(ToGateway.Hello.class))
                .singleElement()
                .satisfies(scouts -> assertThat(scouts.shares()).isEmpty());
    }

    @Test
    void aCommitWaitsOutABriefReconnect() {
        gateway.breakLink();
        var call = rewriteSlot("!");
        assertNothingSubmitted();
        loop.passMillis(100);

        commit(submitted(), 101);
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void anUnavailableShareRefusesItsCommitsAndSendsTheProcessToAnotherGatewayEverMoreRarely() {
        gateway.unavailable = List.of(YARD);
        loop.passMillis(250);

        assertThat(client.state()).isEqualTo(ConnectionState.DEGRADED);
        assertThat(done(rewriteSlot("!")))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.message()).contains("'yard'"));
        client.runAsync(tx -> write(tx, "berth", "slot", "x"));
        submitted();

        loop.passMillis(1_750);
        assertThat(gateway.dialled).hasSize(1);
        loop.passMillis(2_500);
        assertThat(gateway.dialled).hasSize(2);
        loop.passMillis(60_000);
        assertThat(gateway.dialled).hasSizeBetween(4, 5);
    }

    @Test
    void sharesThatComeAndGoUnderOverloadDoNotMakeTheProcessHop() {
        for (int i = 0; i < 20; i++) {
            gateway.unavailable = List.of(YARD);
            loop.passMillis(5_000);
            gateway.unavailable = List.of();
            loop.passMillis(1_000);
        }
        assertThat(gateway.dialled).hasSize(2);
    }

    @Test
    void aProcessLeavesForAGatewayThatReachesItsSharesAndForNoOther() {
        var other = new ScriptedGateway(loop);
        gateway.others.put(gateway.dialled.get(0).equals("a:1") ? "b:1" : "a:1", other);
        gateway.unavailable = List.of(YARD);
        other.unavailable = List.of(YARD);
        loop.passMillis(5_000);
        assertThat(other.dialled).hasSize(1);
        assertThat(gateway.isLinked()).isTrue();

        other.unavailable = List.of();
        loop.passMillis(1_000);

        assertThat(gateway.isLinked()).isFalse();
        assertThat(client.state()).isEqualTo(ConnectionState.CONNECTED);
    }

    @Test
    void aBrokenLinkIsDialledAgainAndThenTheGatewaysInTheOrderThatWasAdvised() {
        client.close();
        List<String> order = new ArrayList<>(List.of("a:1", "b:1", "c:1", "d:1", "e:1"));
        client = start(List.copyOf(order), false);
        loop.passMillis(2_000);
        String present = gateway.dialled.get(gateway.dialled.size() - 1);
        order.remove(present);
        order.add(0, present);
        gateway.send(new ToProcess.Fallbacks(order));
        gateway.dialled.clear();
        gateway.down.addAll(order.subList(0, 4));

        gateway.breakLink();
        loop.passMillis(1_000);

        assertThat(gateway.dialled).isEqualTo(order);
    }

    @Test
    void learnedGatewaysAreOnlyAFallback() {
        gateway.advertised = List.of("a:1", "learned:1");
        reconnect();
        loop.passMillis(2_000);
        gateway.dialled.clear();
        gateway.down.addAll(List.of("a:1", "b:1"));

        gateway.breakLink();
        loop.passMillis(1_000);

        assertThat(gateway.dialled).hasSize(3).endsWith("learned:1");
    }

    @Test
    void learnedGatewaysCanBeRuledOut() {
        client.close();
        gateway.advertised = List.of("learned:1");
        client = start(List.of("proxy:1"), false);
        gateway.down.add("proxy:1");

        gateway.breakLink();
        loop.passMillis(10_000);

        assertThat(gateway.dialled).doesNotContain("learned:1").hasSizeBetween(10, 40);
    }

    @Test
    void oneAddressThatLeadsToAnotherClusterIsPassedOver() {
        for (int i = 0; i < 3; i++) {
            gateway.send(new ToProcess.Goodbye(problem(Problem.Code.WRONG_CLUSTER)));
            loop.passMillis(5_000);

            assertThat(client.state()).isEqualTo(ConnectionState.CONNECTED);
        }
    }

    @Test
    void theWrongClusterAtEveryAddressEndsTheConnectionForGood() {
        gateway.answering = false;
        gateway.send(new ToProcess.Goodbye(problem(Problem.Code.WRONG_CLUSTER)));
        loop.passMillis(200);
        gateway.send(new ToProcess.Goodbye(problem(Problem.Code.WRONG_CLUSTER)));
        loop.passMillis(5_000);

        assertThat(client.state()).isEqualTo(ConnectionState.CLOSED);
        assertThat(gateway.dialled).containsExactlyInAnyOrder("a:1", "b:1");
        assertThatThrownBy(() -> done(rewriteSlot("!")).orThrow()).hasMessageContaining("as scripted");
    }

    @Test
    void aNewTokenIsPassedOnOnce() {
        token = "second";
        loop.passMillis(20_000);
        assertThat(gateway.take(ToGateway.Renew.class).token()).isEqualTo("second");
    }

    @Test
    void resolvingIsRepeatedWhileAGroupIsAwayAndUnknownAtTheDeadline() {
        var resolving = client.resolveAsync(client.newTransactionId());
        int request = gateway.take(ToGateway.Resolve.class).request();
        gateway.send(new ToProcess.Failed(request, problem(Problem.Code.UNAVAILABLE)));
        loop.passMillis(500);
        gateway.take(ToGateway.Resolve.class);

        loop.passMillis(9_500);
        assertThat(done(resolving)).isEqualTo(new Resolution.Unknown());
    }

    @Test
    void aMistypedIdFailsItsCallWithoutCostingSessionAfterSession() {
        var resolving = client.resolveAsync(new TransactionId(0, 1, Long.MAX_VALUE / 2));
        gateway.take(ToGateway.Resolve.class);
        gateway.send(new ToProcess.Goodbye(problem(Problem.Code.MALFORMED)));
        loop.passMillis(500);

        assertThat(resolving).isCompletedExceptionally();
        assertThat(gateway.takeAll(ToGateway.Resolve.class)).isEmpty();
    }

    @Test
    void closingEndsEveryCallWithWhatIsKnownOfIt() {
        var sent = rewriteSlot("1");
        submitted();
        var inLine = rewriteSlot("2");
        var listing = client.listAsync("");
        loop.settle();

        client.close();

        assertThat(done(sent)).isInstanceOf(Outcome.Unknown.class);
        assertThat(done(inLine)).isInstanceOf(Outcome.Refused.class);
        assertThat(done(rewriteSlot("3"))).isInstanceOf(Outcome.Refused.class);
        assertThat(listing).isCompletedExceptionally();
    }

    @Test
    void blockingWhereTheLoopRunsFailsClearly() {
        assertThatThrownBy(() -> client.open("yard")).hasMessageContaining("asynchronous");
    }
}
