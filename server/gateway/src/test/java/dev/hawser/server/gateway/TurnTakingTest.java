package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.TurnGranted;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToGroup.LeaveTurn;
import dev.hawser.server.peers.ToGroup.QueueForTurn;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TurnTakingTest {
    private static final long LEASE_MICROS = Micros.ofSeconds(1);

    private static final long TRUSTED_MICROS = Micros.ofSeconds(300);
    private static final long DAY_MICROS = Micros.ofSeconds(24 * 3_600);

    private final Scene scene = new Scene();
    private final ShareEntry yard = scene.yard;
    private final ShareEntry berth = scene.berth;
    private final ScriptedProcess process = scene.process(yard, berth);

    @Test
    void theGrantFollowsTheLatestWriteInOnePacketWithNoTimer() {
        ScriptedProcess writer = scene.process(yard);
        TxId id = ask(writer, 0, yard);
        writer.packets.clear();
        ready(scene.first, id, scene.first.commit(yard, Scene.set("k", 5)));
        assertThat(writer.packets).hasSize(1);
        assertThat(writer.packets.get(0))
                .hasExactlyElementsOfTypes(ToProcess.FramePart.class, ToProcess.FrameEnd.class, TurnGranted.class);
    }

    @Test
    void aGrantThatWaitsWhileTheHubCopiesAShareAgainLeavesWithTheCopyAndNotOnTheNextBeat() {
        var slowBeat = new Scene(GatewaySettings.DEFAULT.withBeat(Micros.ofSeconds(60)));
        ScriptedProcess writer = slowBeat.process(slowBeat.yard);
        slowBeat.network = message -> List.of();
        slowBeat.first.commit(slowBeat.yard, Scene.set("missed", 1));
        slowBeat.network = message -> List.of(0L);
        slowBeat.first.forgetFeed();
        slowBeat.first.servingCopies = false;
        slowBeat.runMillis(500);
        TxId id = ask(writer, slowBeat.newId(0), slowBeat.yard);
        ready(slowBeat.first, id, slowBeat.first.commit(slowBeat.yard, Scene.set("k", 5)));
        assertThat(writer.take(TurnGranted.class)).isEmpty();

        slowBeat.first.servingCopies = true;
        slowBeat.first.take(ToGroup.AskCopy.class);
        while (slowBeat.first.take(ToGroup.AskCopy.class).isEmpty()) {
            assertThat(writer.take(TurnGranted.class)).isEmpty();
            slowBeat.runMillis(1);
        }

        assertThat(writer.take(TurnGranted.class)).hasSize(1);
    }

    @Test
    void theGrantWaitsForEveryGroupAndForTheView() {
        TxId id = ask(process, 0, yard, berth);
        ready(scene.first, id, 0);
        long undecided = scene.second.prepare(berth);
        assertThat(process.take(TurnGranted.class)).isEmpty();
        ready(scene.second, id, scene.second.commit(berth, Scene.set("k", 5)));
        scene.runMillis(100);
        assertThat(process.take(TurnGranted.class)).isEmpty();

        scene.second.decide(undecided, undecided, berth);
        scene.settle();
        process.takeOne(TurnGranted.class);
        assertThat(process.counters(berth)).containsEntry("k", 5L);
    }

    @Test
    void thePlaceIsKeptWithTheSameRankAcrossAFailover() {
        ask(process, 0, yard);
        long rank = scene.clock.now();
        scene.runMillis(700);
        scene.first.failOver();
        scene.settle();
        assertThat(scene.first.take(QueueForTurn.class)).hasSize(4).allMatch(request -> request.rank() == rank);
    }

    @Test
    void requestsThatTheLeaderHasAreKeptByOneMessageAndRepeatedOnlyInANewEpoch() {
        for (int i = 0; i < 20; i++) {
            ask(process, 0, yard);
        }
        for (QueueForTurn request : scene.first.take(QueueForTurn.class)) {
            scene.first.tell(new ToLane.TurnQueued(request.id(), 1, scene.first.group, request.rank(), 7));
        }
        scene.first.tell(new ToLane.TurnsKept(scene.first.group, 7));
        scene.runMillis(3_000);
        assertThat(scene.first.take(QueueForTurn.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.KeepTurns.class)).hasSize(10);

        scene.first.tell(new ToLane.TurnsKept(scene.first.group, 8));
        scene.runMillis(300);
        assertThat(scene.first.take(QueueForTurn.class)).hasSize(20);
    }

    @Test
    void aTurnThatIsAskedForWithAnAttemptIsGrantedWithoutAnotherRequest() {
        Attempt attempt = submitAndAskIfDenied(yard);

        scene.first.vote(attempt, new Vote.No(Denial.of(Denial.Reason.CONFLICT)));
        assertThat(scene.first.take(QueueForTurn.class)).hasSize(1);
        ready(scene.first, attempt.id(), 0);

        process.takeOne(ToProcess.Denied.class);
        process.takeOne(TurnGranted.class);
    }

    @Test
    void inSeveralGroupsTheLaneAsksForItAtTheDenial() {
        Attempt attempt = submitAndAskIfDenied(yard, berth);

        scene.first.vote(attempt, new Vote.No(Denial.of(Denial.Reason.CONFLICT)));

        assertThat(scene.first.take(QueueForTurn.class)).hasSize(1);
        assertThat(scene.second.take(QueueForTurn.class)).hasSize(1);
    }

    @Test
    void aDenialWithoutARivalAsksForNoTurn() {
        scene.first.vote(submitAndAskIfDenied(yard), new Vote.No(Denial.of(Denial.Reason.MOVED)));

        process.takeOne(ToProcess.Denied.class);
        assertThat(scene.report().turns()).isZero();
    }

    private Attempt submitAndAskIfDenied(ShareEntry... shares) {
        Attempt attempt = scene.attempt(scene.newId(0), shares);
        process.say(
                new ToGateway.AskTurnIfDenied(attempt.id(), 1, LEASE_MICROS, LEASE_MICROS),
                new ToGateway.Submit(attempt));
        return attempt;
    }

    @Test
    void aLeaderThatGrantsATurnWhichHasEndedIsToldSo() {
        TxId id = scene.newId(0);
        ready(scene.first, id, 0);
        assertThat(scene.first.take(LeaveTurn.class)).containsExactly(new LeaveTurn(id, 1));
    }

    @Test
    void onlyAPacedLeaderIsSparedTheReadingOfARequest() {
        // Without keepers no order for a time round is counted too.
        scene.catalog.storeSet = StoreSet.first(List.of());
        ask(process, 0, yard);
        assertThat(scene.unhurriedParcels).isZero();

        scene.deliver(Mailbox.Kind.HUB, new ToHub.Crowded(1, true));
        scene.settle();
        ask(process, 0, yard);

        assertThat(scene.first.take(QueueForTurn.class)).hasSize(2);
        assertThat(scene.unhurriedParcels).isOne();
    }

    @Test
    void anAttemptEndsTheTurnAtOnceOnlyWhereItDoesNotGo() {
        TxId id = ask(process, 0, yard, berth);
        Attempt attempt = scene.attempt(id, yard);
        process.say(new ToGateway.Submit(attempt));
        scene.runMillis(1_000);
        assertThat(scene.first.take(QueueForTurn.class)).hasSize(1);
        assertThat(scene.first.take(LeaveTurn.class)).isEmpty();
        assertThat(scene.second.take(LeaveTurn.class)).hasSize(1);

        scene.first.vote(attempt, new Vote.Committed(Scene.START));
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
    }

    @Test
    void aTurnThatOneLeaderHasPassedOverHoldsNoKeysAtAnother() {
        TxId id = ask(process, 0, yard, berth);
        ready(scene.second, id, 0);
        scene.runMillis(400);
        assertThat(scene.second.take(LeaveTurn.class)).hasSize(1);
        ready(scene.first, id, 0);
        scene.runMillis(9_600);
        scene.second.take(QueueForTurn.class);
        assertThat(scene.first.take(LeaveTurn.class)).isEmpty();

        scene.runMillis(400);

        assertThat(scene.second.take(QueueForTurn.class)).isEmpty();
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
        assertThat(process.take(TurnGranted.class)).isEmpty();
    }

    @Test
    void aTurnInOneGroupEndsWhenItsLeaderSaysSo() {
        TxId id = ask(process, 0, yard);
        ready(scene.first, id, 0);
        assertThat(scene.first.take(QueueForTurn.class)).allMatch(request -> request.limitMicros() == LEASE_MICROS);

        scene.first.tell(new ToLane.TurnOver(id, 1, scene.first.group));

        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
        assertThat(scene.report().turns()).isZero();
    }

    @Test
    void aTurnThatOneGroupHasPutOffHoldsNoKeysInAnother() {
        TxId id = ask(process, 0, yard, berth);
        ready(scene.second, id, 0);
        scene.second.take(QueueForTurn.class);

        scene.first.tell(new ToLane.TurnPutOff(id, 1, scene.first.group));
        scene.runMillis(700);
        assertThat(scene.second.take(LeaveTurn.class)).hasSize(1);
        assertThat(scene.second.take(QueueForTurn.class)).isEmpty();

        ready(scene.first, id, 0);
        assertThat(scene.second.take(QueueForTurn.class))
                .extracting(QueueForTurn::scope)
                .containsExactly(QueueForTurn.Scope.RESUMED);
        assertThat(process.take(TurnGranted.class)).isEmpty();
        ready(scene.second, id, 0);
        process.takeOne(TurnGranted.class);
    }

    @Test
    void aStalledHolderInSeveralGroupsLosesItsTurnWhenTheLeaseRunsOut() {
        TxId id = ask(process, 0, yard, berth);
        ready(scene.second, id, 0);
        scene.runMillis(3_000);
        ready(scene.first, id, 0);
        ready(scene.second, id, 0);
        scene.runMillis(999);
        assertThat(scene.first.take(LeaveTurn.class)).isEmpty();
        scene.runMillis(2);
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
        assertThat(scene.report().turns()).isZero();
    }

    @Test
    void aHolderThatCannotBeSentItsFrameDoesNotKeepOthersWaiting() {
        TxId id = ask(process, 0, yard);
        process.congest();
        ready(scene.first, id, scene.first.commit(yard, Scene.set("k", 5)));
        scene.runMillis(1_100);
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
    }

    @Test
    void aProcessThatFallsSilentLosesItsPlace() {
        ask(process, 0, yard);
        process.stopProbing();
        scene.runMillis(1_600);
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
    }

    @Test
    void aProcessMayBeSilentThroughItsLongTurnAndThenAsLongAsAnyOther() {
        var patient = new Scene(GatewaySettings.DEFAULT.withTurns(LEASE_MICROS, Micros.ofSeconds(30)));
        ScriptedProcess planner = patient.process(patient.yard);
        TxId id = patient.newId(0);
        long bodyMicros = Micros.ofSeconds(20);
        var claims = List.of(new Claim(patient.yard.id(), Key.of("k"), Claim.Mode.WRITE));
        planner.say(new ToGateway.AskTurn(id, 1, 0, bodyMicros, bodyMicros, Micros.ofSeconds(10), "test", claims));
        ready(patient.first, id, 0);

        planner.stopProbing();
        patient.runMillis(20_000);
        assertThat(patient.first.take(LeaveTurn.class)).isEmpty();

        patient.first.tell(new ToLane.TurnOver(id, 1, scene.first.group));
        patient.runMillis(9_500);
        assertThat(patient.report().sessions()).isOne();
        patient.runMillis(1_000);
        assertThat(patient.report().sessions()).isZero();
    }

    @Test
    void aProcessMayBeSilentForAsLongAsItHasAnnouncedUntilItsNextProbe() {
        var patient = new Scene(GatewaySettings.DEFAULT);
        ScriptedProcess planner = patient.process(patient.yard);
        ScriptedProcess done = patient.process(patient.yard);
        for (ScriptedProcess each : List.of(planner, done)) {
            each.stopProbing();
            each.say(new ToGateway.MayFallSilent(Micros.ofSeconds(20)));
        }
        done.say(new ToGateway.Probe(1_000));

        patient.runMillis(10_500);
        assertThat(patient.report().sessions()).isOne();
        patient.runMillis(19_000);
        assertThat(patient.report().sessions()).isOne();
        patient.runMillis(1_000);
        assertThat(patient.report().sessions()).isZero();
    }

    @Test
    void givingUpOrDisconnectingEndsTheTurn() {
        process.say(new ToGateway.EndTurn(ask(process, 0, yard)));
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);

        ask(process, 0, yard);
        process.disconnect();
        scene.settle();
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
    }

    @Test
    void aDeadGroupDoesNotLeaveTheKeysOfALiveOneHeld() {
        scene.second.up = false;
        ready(scene.first, ask(process, 0, yard, berth), 0);
        scene.runMillis(2_300);
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);
        process.takeOne(TurnGranted.class);
    }

    @Test
    void aReaderHoldsWritersOffOnlyBrieflyAndThenMustRest() {
        scene.identities.put(
                "reader", new Identity("reader", 5, Identity.FOREVER, List.of(new Grant(Right.READ, "*"))));
        ScriptedProcess reader = scene.processAs("reader", yard);
        TxId id = ask(reader, 5, yard);
        ready(scene.first, id, 0);
        assertThat(scene.first.take(QueueForTurn.class))
                .extracting(QueueForTurn::limitMicros)
                .containsExactly(Micros.ofMillis(500));
        scene.runMillis(500);
        scene.first.tell(new ToLane.TurnOver(id, 1, scene.first.group));
        assertThat(scene.first.take(LeaveTurn.class)).hasSize(1);

        scene.first.take(QueueForTurn.class);
        ask(reader, 5, yard);
        assertThat(scene.first.take(QueueForTurn.class)).isEmpty();
        assertThat(reader.take(TurnGranted.class)).hasSize(2);
    }

    @Test
    void anIdentityThatMayOnlyReadGoesAheadOfWaitingWritersOnlyNowAndThen() {
        scene.identities.put(
                "reader", new Identity("reader", 5, Identity.FOREVER, List.of(new Grant(Right.READ, "*"))));
        LongSupplier ageInANewSession = () -> {
            long rank = claimRank(scene.processAs("reader", yard), scene.newId(5), 1);
            return scene.clock.now() - rank;
        };
        ScriptedProcess first = scene.processAs("reader", yard);
        TxId id = scene.newId(5);
        assertThat(claimRank(first, id, 1)).isEqualTo(scene.clock.now() - TRUSTED_MICROS);
        assertThat(ageInANewSession.getAsLong()).isLessThanOrEqualTo(Micros.ofMillis(100));

        ready(scene.first, id, 0);
        scene.runMillis(30);
        first.say(new ToGateway.EndTurn(id));
        assertThat(ageInANewSession.getAsLong()).isLessThanOrEqualTo(Micros.ofMillis(100));

        scene.runMillis(600);
        assertThat(ageInANewSession.getAsLong()).isEqualTo(TRUSTED_MICROS);
    }

    /** Its identity decides how long it waits in a share of its own, and that must not keep the writers of another share out. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadersTurnThatWaitsLongLetsGoOfTheSideOnWhichItHasNotLost(boolean hasLostOnItsOwn) {
        ScriptedProcess reader = readerWhoWritesTheBerth();
        TxId id = hasLostOnItsOwn ? ask(reader, 5, berth, yard) : ask(reader, 5, yard, berth);
        long rank = ranksHeardBy(scene.second).get(0);
        ScriptedLeader kept = hasLostOnItsOwn ? scene.second : scene.first;
        ScriptedLeader dropped = hasLostOnItsOwn ? scene.first : scene.second;

        scene.runMillis(3_100);
        ready(scene.first, id, 0);
        assertThat(reader.take(TurnGranted.class)).hasSize(hasLostOnItsOwn ? 0 : 1);
        assertThat(dropped.take(LeaveTurn.class)).isNotEmpty();
        dropped.take(QueueForTurn.class);
        kept.take(QueueForTurn.class);
        scene.runMillis(400);
        ready(scene.second, id, 0);

        assertThat(dropped.take(QueueForTurn.class)).isEmpty();
        assertThat(ranksHeardBy(kept)).containsOnly(rank);
        assertThat(reader.take(TurnGranted.class)).hasSize(hasLostOnItsOwn ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"yard, k, true", "yard, other, false", "berth, k, false"})
    void aReadersTurnKeepsAllItsClaimsWhileOthersStillWriteWhatItMayOnlyRead(String share, String key, boolean keeps) {
        TxId id = ask(readerWhoWritesTheBerth(), 5, yard, berth);
        ScriptedLeader leader = share.equals("yard") ? scene.first : scene.second;
        ready(scene.first, id, 0);

        for (int second = 0; second < 5; second++) {
            leader.commit(share.equals("yard") ? yard : berth, Scene.set(key, second));
            scene.runMillis(1_000);
        }
        assertThat(scene.second.take(LeaveTurn.class).isEmpty()).isEqualTo(keeps);

        scene.runMillis(2_200);
        assertThat(scene.second.take(LeaveTurn.class).isEmpty())
                .as("3 s after the last write")
                .isNotEqualTo(keeps);
    }

    /** Its identity's other turns can hold older writers up, and let them through one by one. */
    @Test
    void writesDoNotLetAReadersTurnKeepAllItsClaimsUntilTheWritersDeadline() {
        TxId id = ask(readerWhoWritesTheBerth(), 5, yard, berth);
        ready(scene.first, id, 0);

        for (int write = 0; write < 6; write++) {
            scene.runMillis(1_300);
            scene.first.commit(yard, Scene.set("k", write));
        }
        assertThat(scene.second.take(LeaveTurn.class)).as("after 7.8 s").isEmpty();

        scene.runMillis(400);
        assertThat(scene.second.take(LeaveTurn.class)).isNotEmpty();
    }

    @Test
    void aReadersTurnKeepsAllItsClaimsThroughAnOrdinaryQueue() {
        ScriptedProcess reader = readerWhoWritesTheBerth();
        TxId id = ask(reader, 5, yard, berth);
        scene.runMillis(2_500);

        ready(scene.first, id, 0);
        assertThat(reader.take(TurnGranted.class)).isEmpty();
        ready(scene.second, id, 0);

        reader.takeOne(TurnGranted.class);
    }

    @Test
    void aReadersOldRankIsPaidForThoughItsTurnIsWithdrawnBeforeItComes() {
        ScriptedProcess reader = readerWhoWritesTheBerth();
        TxId id = scene.newId(5);
        assertThat(claimRank(reader, id, 1)).isEqualTo(scene.clock.now() - TRUSTED_MICROS);
        scene.runMillis(200);
        reader.say(new ToGateway.EndTurn(id));
        scene.runMillis(3_000);

        long rank = claimRank(reader, scene.newId(5), 1);

        assertThat(scene.clock.now() - rank).isLessThanOrEqualTo(Micros.ofMillis(100));
    }

    /** Without an old rank, a turn that is contested on both sides of a long queue is never served. */
    @Test
    void theSessionsOfAReaderShareItsOldRank() {
        List<ScriptedProcess> readers = List.of(readerWhoWritesTheBerth(), readerWhoWritesTheBerth());
        Set<ScriptedProcess> served = new HashSet<>();

        for (int round = 0; round < 10; round++) {
            for (ScriptedProcess reader : readers) {
                TxId id = scene.newId(5);
                if (claimRank(reader, id, 1) <= scene.clock.now() - TRUSTED_MICROS) {
                    served.add(reader);
                }
                ready(scene.first, id, 0);
                scene.runMillis(30);
                reader.say(new ToGateway.EndTurn(id));
            }
            scene.runMillis(1_000);
        }

        assertThat(served).hasSize(2);
    }

    @Test
    void aSessionThatAsksNoMoreLosesItsPlaceInLineForTheOldRank() {
        ScriptedProcess staying = readerWhoWritesTheBerth();
        ScriptedProcess leaving = readerWhoWritesTheBerth();
        for (ScriptedProcess reader : List.of(staying, leaving, leaving)) {
            TxId id = scene.newId(5);
            claimRank(reader, id, 1);
            ready(scene.first, id, 0);
            scene.runMillis(30);
            reader.say(new ToGateway.EndTurn(id));
            scene.runMillis(150);
        }

        scene.runMillis(3_500);

        assertThat(claimRank(staying, scene.newId(5), 1)).isLessThanOrEqualTo(scene.clock.now() - TRUSTED_MICROS);
    }

    private ScriptedProcess readerWhoWritesTheBerth() {
        var grants = List.of(new Grant(Right.READ, "*"), new Grant(Right.WRITE, "berth"));
        scene.identities.put("reader", new Identity("reader", 5, Identity.FOREVER, grants));
        return scene.processAs("reader", yard, berth);
    }

    @Test
    void anAttemptThatUsesAShareWhichItMayOnlyReadHasNoOldRank() {
        var grants = List.of(new Grant(Right.READ, "*"), new Grant(Right.WRITE, "berth"));
        scene.identities.put("reader", new Identity("reader", 5, Identity.FOREVER, grants));
        var reading = new Part(yard.id(), List.of(Key.of("k")), List.of(), List.of());
        var writing = new Part(scene.berth.id(), List.of(), List.of(), List.of(Scene.set("k", 1)));

        scene.processAs("reader", yard, scene.berth)
                .say(new ToGateway.Submit(
                        new Attempt(scene.newId(5), 1, 1, Scene.START, 0, List.of(reading, writing))));

        long rank = scene.first.take(ToGroup.Validate.class).get(0).attempt().rank();
        assertThat(scene.clock.now() - rank).isLessThanOrEqualTo(Micros.ofMillis(100));
    }

    @Test
    void aProcessWhoseTurnAnotherTakesUnderTheSameIdIsToldToGoAhead() {
        TxId id = ask(process, 0, yard);
        ScriptedProcess adopter = scene.process(yard);

        ask(adopter, id, yard);

        assertThat(process.takeOne(TurnGranted.class).id()).isEqualTo(id);
        assertThat(adopter.take(TurnGranted.class)).isEmpty();
    }

    @Test
    void aRankIsBelievedForUpToFiveMinutes() {
        long trusted = scene.clock.now() - TRUSTED_MICROS;

        assertThat(claimRank(process, scene.newId(0), 1)).isEqualTo(trusted);
        assertThat(claimRank(process, scene.newId(0), trusted + 1_000_000)).isEqualTo(trusted + 1_000_000);
    }

    @Test
    void aRankOfOverFiveMinutesIsBelievedOnlyOfASessionThatHasWaitedWithItAndOnlyUntilItsTurn() {
        TxId first = scene.newId(0);
        long earned = claimRank(process, first, 1);
        assertThat(earned).isEqualTo(scene.clock.now() - TRUSTED_MICROS);
        scene.runMillis(100);
        process.say(new ToGateway.EndTurn(first));

        assertThat(claimRank(scene.process(yard), scene.newId(0), earned)).isGreaterThan(earned);
        TxId heir = scene.newId(0);
        assertThat(claimRank(process, heir, 1)).isEqualTo(earned);
        assertThat(claimRank(process, scene.newId(0), earned)).isGreaterThan(earned);

        ready(scene.first, heir, 0);
        process.say(new ToGateway.EndTurn(heir));
        assertThat(claimRank(process, scene.newId(0), earned)).isGreaterThan(earned);
    }

    @Test
    void noRankGrowsOlderThanADayByBeingWithdrawnAndAskedForAgain() {
        TxId id = scene.newId(0);
        claimRank(process, id, 1);
        scene.runMillis(100);
        process.say(new ToGateway.EndTurn(id));
        scene.clock.observe(scene.clock.now() + 2 * DAY_MICROS);

        assertThat(claimRank(process, scene.newId(0), 1)).isEqualTo(scene.clock.now() - DAY_MICROS);
    }

    @Test
    void noLotIsWorthOverADay() {
        scene.clock.observe(scene.clock.now() + 1_000 * DAY_MICROS);
        long start = scene.clock.now();
        for (int key = 0; key < 4_000; key++) {
            var claims = List.of(new Claim(yard.id(), Key.of("k" + key), Claim.Mode.WRITE));
            long longMicros = Micros.ofSeconds(10);
            process.say(new ToGateway.AskTurn(
                    scene.newId(0), 1, 0, longMicros, longMicros, Micros.ofSeconds(31), "test", claims));
        }

        scene.runMillis(1_200);

        assertThat(Collections.min(ranksHeardBy(scene.first))).isBetween(start - DAY_MICROS, start - DAY_MICROS / 24);
    }

    @Test
    void aSessionThatIsAboutToWaitInVainDrawsOneLotForTheKeyAndAllItsGroupsHearOfIt() {
        long rank = scene.clock.now();
        TxId id = ask(process, 0, yard, berth);
        scene.runMillis(7_400);
        assertThat(ranksHeardBy(scene.first)).containsOnly(rank);
        scene.second.take(QueueForTurn.class);

        scene.runMillis(200);
        long drawn = Collections.min(ranksHeardBy(scene.first));
        ready(scene.first, id, 0);
        assertThat(drawn).isLessThan(rank);
        assertThat(ranksHeardBy(scene.second)).containsOnly(drawn);

        process.say(new ToGateway.EndTurn(id));
        long next = claimRank(process, scene.newId(0), 0);
        scene.runMillis(9_900);
        assertThat(ranksHeardBy(scene.first)).containsOnly(next);
    }

    @Test
    void ofAnIdentityThatMayOnlyReadOneTurnAtATimeDraws() {
        scene.identities.put(
                "reader", new Identity("reader", 5, Identity.FOREVER, List.of(new Grant(Right.READ, "*"))));
        long rank = scene.clock.now();
        for (int session = 0; session < 5; session++) {
            ask(scene.processAs("reader", yard), 5, yard);
        }

        scene.runMillis(9_000);

        assertThat(ranksHeardBy(scene.first).stream().distinct().filter(heard -> heard < rank))
                .hasSize(1);
    }

    @Test
    void aTurnThatKeptOthersWaitingHasUsedUpItsOldRankThoughItsProcessNeverHeardOfIt() {
        TxId id = scene.newId(0);
        long earned = claimRank(process, id, 1);
        ready(scene.first, id, scene.second.prepare(berth) + 1);
        scene.runMillis(100);
        assertThat(process.take(TurnGranted.class)).isEmpty();
        process.say(new ToGateway.EndTurn(id));

        assertThat(claimRank(process, scene.newId(0), earned)).isGreaterThan(earned);
    }

    private static List<Long> ranksHeardBy(ScriptedLeader leader) {
        return leader.take(QueueForTurn.class).stream().map(QueueForTurn::rank).toList();
    }

    /** Asks for a turn at a rank, and returns the rank that the leader hears. */
    private long claimRank(ScriptedProcess asker, TxId id, long rank) {
        var claims = List.of(new Claim(yard.id(), Key.of("k"), Claim.Mode.READ));
        asker.say(new ToGateway.AskTurn(id, 1, rank, LEASE_MICROS, 0, Micros.ofSeconds(10), "test", claims));
        return scene.first.take(QueueForTurn.class).stream()
                .filter(request -> request.id().equals(id))
                .findAny()
                .orElseThrow()
                .rank();
    }

    private TxId ask(ScriptedProcess asker, int owner, ShareEntry... shares) {
        return ask(asker, scene.newId(owner), shares);
    }

    private TxId ask(ScriptedProcess asker, TxId id, ShareEntry... shares) {
        List<Claim> claims = Arrays.stream(shares)
                .map(share -> new Claim(share.id(), Key.of("k"), Claim.Mode.READ))
                .toList();
        asker.say(new ToGateway.AskTurn(id, 1, 0, LEASE_MICROS, 0, Micros.ofSeconds(10), "test", claims));
        return id;
    }

    private static void ready(ScriptedLeader leader, TxId id, long time) {
        leader.tell(new ToLane.TurnReady(id, 1, leader.group, time));
    }
}
