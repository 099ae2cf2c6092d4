package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Denial.Reason;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Submit;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Committed;
import dev.hawser.kernel.wire.ToProcess.Denied;
import dev.hawser.kernel.wire.ToProcess.Refused;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToGroup.Validate;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitsTest {
    private final Scene scene = new Scene(GatewaySettings.DEFAULT.withLimits(100, 2_000, 3_000));
    private final ShareEntry yard = scene.yard;
    private final ShareEntry berth = scene.berth;
    private final ScriptedProcess process = scene.process(yard, berth, scene.gate);

    @Test
    void eachGroupGetsItsOwnPartsWithMentionsOfTheRestAndTheCommitIsAtTheHighestProposal() {
        Attempt attempt = scene.submit(process, yard, berth, scene.gate);
        Validate toFirst = scene.first.take(Validate.class).get(0);
        Validate toSecond = scene.second.take(Validate.class).get(0);
        assertThat(toFirst.groups()).containsExactly(1, 2);
        assertThat(toFirst.attempt().parts())
                .extracting(Part::share, Part::isEmpty)
                .containsExactly(tuple(yard.id(), false), tuple(berth.id(), true), tuple(scene.gate.id(), false));
        assertThat(toSecond.attempt().parts())
                .extracting(Part::share, Part::isEmpty)
                .containsExactly(tuple(yard.id(), true), tuple(berth.id(), false), tuple(scene.gate.id(), true));
        assertThat(toFirst.attempt().rank())
                .isEqualTo(toSecond.attempt().rank())
                .isEqualTo(scene.clock.now());

        scene.first.vote(attempt, new Vote.Yes(Scene.START + 9));
        scene.first.vote(attempt, new Vote.Yes(Scene.START + 9));
        assertThat(process.take(Committed.class)).isEmpty();
        scene.second.vote(attempt, new Vote.Yes(Scene.START + 5));
        assertThat(process.takeOne(Committed.class).time()).isEqualTo(Scene.START + 9);
    }

    @Test
    void theObjectBehindADeniedGuardGoesToItsSender() {
        var denial = new Denial(Denial.Reason.GUARD_FAILED, yard.id(), Key.of("k"), new Found(new byte[0]));
        scene.first.vote(scene.submit(process, yard), new Vote.No(denial));
        assertThat(process.takeOne(Denied.class).denial()).isEqualTo(denial);
    }

    @Test
    void oneGroupThatKnowsTheCommitIsEnough() {
        Attempt attempt = scene.submit(process, yard, berth);
        scene.second.vote(attempt, new Vote.Committed(Scene.START + 3));
        assertThat(process.takeOne(Committed.class).time()).isEqualTo(Scene.START + 3);
    }

    @Test
    void theWritersFrameFollowsWithNoTimerEvenIfAnotherGroupIsQuiet() {
        Attempt attempt = scene.submit(process, yard);
        long time = scene.first.commit(yard, Scene.set("k", 1));
        scene.first.vote(attempt, new Vote.Committed(time));
        assertThat(process.view).isGreaterThanOrEqualTo(time);
        assertThat(process.counters(yard)).containsKey("k");
    }

    @Test
    void aVerdictAndItsFrameShareAPacket() {
        ScriptedProcess writer = scene.process(yard);
        Attempt attempt = scene.submit(writer, yard);
        writer.packets.clear();
        scene.first.vote(attempt, new Vote.Committed(scene.first.commit(yard, Scene.set("k", 1))));
        assertThat(writer.packets).hasSize(1);
        assertThat(writer.packets.get(0))
                .hasExactlyElementsOfTypes(Committed.class, ToProcess.FramePart.class, ToProcess.FrameEnd.class);
    }

    @Test
    void aLeaderIsToldWhoseAttemptItIs() {
        process.say(new Submit(scene.attempt(scene.newId(0), yard), List.of(), "move"));

        assertThat(scene.first.take(ToGroup.Validate.class))
                .extracting(ToGroup.Validate::author)
                .containsExactly(new Author("anonymous", "move"));
    }

    @Test
    void anAttemptThatWritesNothingIsCheckedAndItsSnapshotGoesNoFurther() {
        long forged = scene.clock.now() + Micros.ofSeconds(100);
        var part = new Part(yard.id(), List.of(Key.of("k")), List.of(), List.of());
        var attempt = new Attempt(scene.newId(0), 1, 0, forged, 0, List.of(part));
        process.say(new Submit(attempt));
        assertThat(scene.first.take(ToGroup.Check.class)).hasSize(1);
        scene.first.vote(attempt, new Vote.Yes(forged));
        process.takeOne(Committed.class);
        assertThat(scene.first.take(ToGroup.Want.class)).allMatch(want -> want.time() < forged);
    }

    @Test
    void aLateYesToOneCopyOfAReadOnlyAttemptCoversOnlyTheSharesThatThatCopyHad() {
        // The gate has moved to the second group, which the process knows and this gateway does not yet. The gateway's
        // previous run has sent each group its part, and their votes are still on the way.
        List<Part> reads = Stream.of(yard, scene.gate)
                .map(share -> new Part(share.id(), List.of(Key.of("k")), List.of(), List.of()))
                .toList();
        var attempt = new Attempt(scene.newId(0), 1, 0, process.view, 0, reads);
        process.say(new Submit(attempt, List.of(0, scene.second.group)));

        scene.first.vote(attempt, new Vote.Yes(attempt.snapshot()));
        assertThat(process.take(Committed.class)).isEmpty();

        scene.second.vote(attempt, no(Reason.CONFLICT));
        assertThat(process.take(Denied.class)).hasSize(1);
        assertThat(scene.second.take(ToGroup.Check.class)).hasSize(1);
    }

    @Test
    void aBookmarkDoesNotMakeTheGatewayBelieveInAGroup() {
        process.say(new ToGateway.Bookmarks(List.of(scene.catalog.sign(new Bookmark(200, 7, 1)))));
        scene.runMillis(100);

        process.say(new Submit(scene.attempt(scene.newId(0), yard, berth), List.of(0, 200)));

        assertThat(process.take(Refused.class)).hasSize(1);
    }

    @Test
    void aConflictIsReportedAtOnceWithTheRank() {
        Attempt attempt = scene.submit(process, yard, berth);
        scene.first.vote(attempt, no(Reason.CONFLICT));
        assertThat(process.takeOne(Denied.class).rank()).isEqualTo(scene.clock.now());
    }

    @Test
    void aFailedGuardGivesWayToAStaleReadInAnotherGroup() {
        Attempt attempt = scene.submit(process, yard, berth);
        scene.first.vote(attempt, no(Reason.GUARD_FAILED));
        scene.second.vote(attempt, no(Reason.CONFLICT));
        assertThat(process.takeOne(Denied.class).denial().reason()).isEqualTo(Reason.CONFLICT);
    }

    @Test
    void aFailedGuardStandsIfTheOtherGroupOnlyGaveUpOrIsSilent() {
        Attempt attempt = scene.submit(process, yard, berth);
        scene.first.vote(attempt, no(Reason.ABANDONED));
        scene.second.vote(attempt, no(Reason.GUARD_FAILED));
        assertThat(process.takeOne(Denied.class).denial().reason()).isEqualTo(Reason.GUARD_FAILED);

        scene.first.vote(scene.submit(process, yard, berth), no(Reason.GUARD_FAILED));
        scene.runMillis(300);
        assertThat(process.takeOne(Denied.class).denial().reason()).isEqualTo(Reason.GUARD_FAILED);
    }

    @Test
    void aFailedGuardIsNotBelievedWhileTheGroupOfSomeReadIsSilent() {
        scene.first.vote(submitReading(yard, berth), no(Reason.GUARD_FAILED));
        scene.runMillis(2_000);
        assertThat(process.take(Denied.class)).isEmpty();
        scene.runMillis(400);
        assertThat(process.takeOne(Denied.class).denial().reason()).isEqualTo(Reason.ABANDONED);
    }

    @Test
    void ofTwoNoesThatRestOnReadsTheFirstStandsOnceTheOthersReadsHaveBeenRechecked() {
        Attempt attempt = submitReading(yard, berth);
        scene.first.vote(attempt, no(Reason.OUT_OF_BOUNDS));
        scene.second.vote(attempt, no(Reason.CLUSTER_FULL));
        assertThat(process.take(Denied.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.Recheck.class)).isEmpty();

        scene.second.tell(new ToLane.Rechecked(scene.first.idOf(attempt), 1, 2, new Vote.Yes(Scene.START)));
        assertThat(process.takeOne(Denied.class).denial().reason()).isEqualTo(Reason.OUT_OF_BOUNDS);
    }

    @Test
    void tooMuchWorkIsFoundBeforeTheReadsAreSoEvenOneGroupRechecksThem() {
        Attempt attempt = submitReading(yard);
        scene.first.vote(attempt, no(Reason.TOO_MUCH_WORK));
        scene.first.tell(new ToLane.Rechecked(scene.first.idOf(attempt), 1, 1, no(Reason.CONFLICT)));
        assertThat(process.takeOne(Denied.class).denial().reason()).isEqualTo(Reason.CONFLICT);
    }

    private Attempt submitReading(ShareEntry... shares) {
        List<Part> parts = Arrays.stream(shares)
                .map(share -> new Part(share.id(), List.of(Key.of("k")), List.of(), List.of(Scene.set("k", 1))))
                .toList();
        var attempt = new Attempt(scene.newId(0), 1, 0, Scene.START, 0, parts);
        process.say(new ToGateway.Submit(attempt));
        return attempt;
    }

    @Test
    void onlyGroupsThatHaveNotVotedAreAskedAgain() {
        scene.first.vote(scene.submit(process, yard, berth), new Vote.Yes(Scene.START));
        scene.runMillis(400);
        scene.first.failOver();
        scene.second.failOver();
        scene.settle();
        assertThat(scene.first.take(Validate.class)).hasSize(1);
        assertThat(scene.second.take(Validate.class)).hasSize(3);
    }

    @Test
    void aLostPartIsRepeatedWithoutBackingOffOnceALaterOneHasGotThrough() {
        scene.submit(process, yard);
        scene.runMillis(1_100);
        assertThat(scene.first.take(Validate.class)).hasSize(3);

        scene.first.vote(scene.submit(process, yard), new Vote.Committed(Scene.START + 1));
        scene.first.take(Validate.class);
        scene.runMillis(300);

        assertThat(scene.first.take(Validate.class)).hasSize(1);
    }

    @Test
    void aBacklogAtASlowLeaderIsRepeatedOnlyOnceALaterAttemptHasPassedIt() {
        List<Attempt> backlog =
                Stream.generate(() -> scene.submit(process, yard)).limit(100).toList();
        scene.runMillis(1);
        assertThat(scene.first.take(Validate.class)).hasSize(100);

        scene.first.vote(backlog.get(0), new Vote.Committed(Scene.START));
        scene.runMillis(700);
        assertThat(scene.first.take(Validate.class))
                .extracting(validate -> validate.attempt().id())
                .containsExactly(backlog.get(99).id());

        scene.first.vote(backlog.get(99), new Vote.Committed(Scene.START));
        scene.runMillis(100);
        assertThat(scene.first.take(Validate.class)).hasSize(98);
    }

    @Test
    void aConflictIsToldBehindTheWinnersEntryAndInItsPacket() {
        ScriptedProcess writer = scene.process(yard);
        Attempt attempt = scene.submit(writer, yard);
        scene.first.commit(yard, Scene.set("k", 1));
        writer.packets.clear();

        scene.first.vote(attempt, no(Reason.CONFLICT));

        assertThat(writer.packets).hasSize(1);
        assertThat(writer.packets.get(0))
                .hasExactlyElementsOfTypes(ToProcess.FramePart.class, ToProcess.FrameEnd.class, ToProcess.Denied.class);
    }

    @Test
    void duringAFailoverNoPartIsSentUntilAllCanBe() {
        scene.second.up = false;
        scene.runMillis(500);
        scene.submit(process, yard, berth);
        scene.runMillis(700);
        assertThat(scene.first.take(Validate.class)).isEmpty();

        scene.second.failOver();
        scene.runMillis(60);
        assertThat(scene.first.take(Validate.class)).hasSize(1);
        assertThat(scene.second.take(Validate.class)).hasSize(1);
        assertThat(process.take(Refused.class)).isEmpty();
    }

    /** A process that has just been paused asks its gateway again, and should tell its caller the same as it did before. */
    @Test
    void aRefusalForALostGroupNamesTheShare() {
        scene.second.up = false;
        scene.runMillis(3_000);

        scene.submit(process, yard, berth);
        scene.runMillis(10);

        assertThat(process.takeOne(Refused.class).problem().text()).contains(berth.name(), "no majority");
    }

    @Test
    void whenAGroupStaysAwayOnlyWhatWasNeverSentIsRefused() {
        scene.second.up = false;
        scene.submit(process, yard, berth);
        scene.runMillis(500);
        Attempt held = scene.submit(process, yard, berth);
        scene.runMillis(5_000);
        Refused refused = process.takeOne(Refused.class);
        assertThat(refused.id()).isEqualTo(held.id());
        assertThat(refused.problem().code()).isEqualTo(Code.UNAVAILABLE);
        assertThat(scene.first.take(Validate.class))
                .noneMatch(sent -> sent.attempt().id().equals(held.id()));
    }

    @Test
    void anExpiredIdIsRefusedUnlessThisCopyMayHaveCommitted() {
        scene.first.vote(scene.submit(process, yard), new Vote.Expired());
        process.takeOne(Refused.class);

        Attempt repeated = scene.submit(process, yard);
        scene.runMillis(400);
        scene.first.vote(repeated, new Vote.Expired());
        assertThat(process.take(Refused.class)).isEmpty();
        assertThat(process.take(Denied.class)).isEmpty();
    }

    @Test
    void aProcessThatComesBackHearsTheVerdictInItsNewSession() {
        Attempt attempt = scene.submit(process, yard);
        ScriptedProcess back = scene.process(yard);
        back.say(new Submit(attempt));
        process.disconnect();
        scene.runMillis(100);
        scene.first.vote(attempt, new Vote.Committed(Scene.START));
        back.takeOne(Committed.class);
        assertThat(scene.report().commitsInFlight()).isZero();
    }

    @Test
    void aShareThatIsNotOpenCanBeWritten() {
        process.say(new ToGateway.Close(berth.id()));
        scene.second.vote(scene.submit(process, berth), new Vote.Committed(Scene.START + 5));
        assertThat(process.takeOne(Committed.class).time()).isEqualTo(Scene.START + 5);
    }

    @Test
    void aGreedySessionGetsHalfTheLaneAndLeavesRoomForOthers() {
        for (int i = 0; i < 4_000; i++) {
            scene.submit(process, yard);
        }
        List<Validate> sent = scene.first.take(Validate.class);
        assertThat(sent).hasSize(256);
        assertThat(process.take(Refused.class))
                .hasSize(2_500)
                .allMatch(refused -> refused.problem().code() == Code.OVERLOADED);
        assertThat(process.take(ToProcess.HoldBack.class)).hasSize(1);

        scene.submit(scene.process(yard), yard);
        assertThat(scene.first.take(Validate.class)).hasSize(1);

        while (!sent.isEmpty()) {
            sent.forEach(validate -> scene.first.vote(validate.attempt(), new Vote.Committed(Scene.START)));
            scene.runMillis(1);
            sent = scene.first.take(Validate.class);
        }
        assertThat(process.take(Committed.class)).hasSize(1_500);
    }

    @Test
    void aProcessWhoseAttemptsWereHeldBackForLongIsAskedOnceToSendLess() {
        for (int i = 0; i < 300; i++) {
            scene.submit(process, yard);
        }
        List<Validate> sent = scene.first.take(Validate.class);
        scene.first.vote(sent.get(0).attempt(), new Vote.Committed(Scene.START));
        scene.runMillis(800);
        assertThat(process.take(ToProcess.HoldBack.class)).isEmpty();

        sent.forEach(validate -> scene.first.vote(validate.attempt(), new Vote.Committed(Scene.START)));
        scene.runMillis(1);

        assertThat(process.take(ToProcess.HoldBack.class)).hasSize(1);
    }

    @Test
    void anOverloadedGroupIsKeptBusyAndItsQueueWithinItsBudget() {
        overloadTheGroup(1_500);
    }

    @Test
    void andAfterThreeSecondsItsQueueIsShort() {
        overloadTheGroup(599);
    }

    private void overloadTheGroup(int mostAfterThreeSeconds) {
        Set<TxId> seen = new HashSet<>();
        Deque<Attempt> queue = new ArrayDeque<>();
        int repeats = 0;
        int unanswered = 0;
        for (int millis = 0; millis < 6_000; millis++) {
            scene.submit(process, yard);
            scene.submit(process, yard);
            for (Validate validate : scene.first.take(Validate.class)) {
                if (seen.add(validate.attempt().id())) {
                    queue.add(validate.attempt());
                } else if (millis > 3_000) {
                    repeats++;
                }
            }
            scene.first.take(ToGroup.class);
            scene.first.vote(queue.remove(), new Vote.Committed(Scene.START));
            unanswered += 1 - process.take(Refused.class).size();
            assertThat(unanswered).isLessThanOrEqualTo(millis < 3_000 ? 1_500 : mostAfterThreeSeconds);
            scene.runMillis(1);
        }
        assertThat(repeats).isZero();
    }

    private static Vote no(Reason reason) {
        return new Vote.No(Denial.of(reason));
    }
}
