package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stores are 11, 12 and 13. */
class TimeRoundsTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess process = scene.process(scene.yard);

    @Test
    void anAttemptWaitsForAMajorityAndMustComeAfterWhatAnyOfThemWasTold() {
        long confirmedElsewhere = scene.clock.now() + 5_000_000;
        scene.storeTimes.put(12, confirmedElsewhere);
        scene.silentStores.addAll(List.of(12, 13));

        scene.submit(process, scene.yard);
        scene.runMillis(500);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
        scene.silentStores.remove(Integer.valueOf(12));
        scene.runMillis(100);

        assertThat(scene.first.take(ToGroup.Validate.class))
                .singleElement()
                .matches(validate -> validate.after() >= confirmedElsewhere);
    }

    @Test
    void aCommitIsConfirmedOnlyOnceAMajorityHaveBeenToldItsTime() {
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1);
        long time = scene.clock.now();
        scene.silentStores.addAll(List.of(12, 13));

        scene.first.vote(attempt, new Vote.Committed(time));

        assertHeardOnlyOnceTold(ToProcess.Committed.class, time);
    }

    @Test
    void soIsOneThatIsResolved() {
        TxId id = scene.newId(0);
        long time = scene.clock.now();
        scene.silentStores.addAll(List.of(12, 13));
        process.say(new ToGateway.Resolve(1, id));

        scene.first.tell(new ToLane.Fenced(id, 1, ToLane.Finding.COMMITTED, time, 1));

        assertHeardOnlyOnceTold(ToProcess.Resolved.class, time);
    }

    @Test
    void withoutAMajorityAResolvedCommitWaitsOnlyIfOneOfItsGroupsIsLeftOut() {
        scene.silentStores.addAll(List.of(12, 13));
        TxId within = scene.newId(0);
        TxId beyond = scene.newId(0);
        long time = scene.clock.now();
        process.say(new ToGateway.Resolve(1, within));
        process.say(new ToGateway.Resolve(2, beyond));

        scene.first.tell(
                new ToLane.Fenced(Question.about(within), 1, ToLane.Finding.COMMITTED, time, 1, List.of(1, 2), 0));
        scene.first.tell(
                new ToLane.Fenced(Question.about(beyond), 1, ToLane.Finding.COMMITTED, time, 1, List.of(1, 9), 0));
        scene.runMillis(1_500);

        assertThat(process.take(ToProcess.Resolved.class)).singleElement().matches(answer -> answer.request() == 1);
        scene.silentStores.clear();
        scene.runMillis(200);
        assertThat(process.take(ToProcess.Resolved.class)).singleElement().matches(answer -> answer.request() == 2);
    }

    @Test
    void storesThatWereGivenUpAreWaitedForAgainOnceTheyHaveAnswered() {
        scene.silentStores.addAll(List.of(12, 13));
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1_100);
        assertThat(scene.first.take(ToGroup.Validate.class)).hasSize(1);
        scene.silentStores.clear();
        scene.runMillis(100);
        long time = scene.clock.now();
        scene.silentStores.addAll(List.of(12, 13));

        scene.first.vote(attempt, new Vote.Committed(time));

        assertHeardOnlyOnceTold(ToProcess.Committed.class, time);
    }

    @Test
    void aTimeThatOnlyAMinorityHaveBeenToldIsToldAgain() {
        scene.silentStores.addAll(List.of(12, 13));
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1_100);
        long time = scene.clock.now();
        scene.first.vote(attempt, new Vote.Committed(time));
        scene.runMillis(1);
        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
        // Late answers to a round of long ago end the going alone, and tell nobody anything.
        List.of(12, 13)
                .forEach(store -> scene.deliverFrom(store, Mailbox.Kind.LANE, new ToLane.TimeKept(1, 1, false, true)));
        scene.settle();

        process.say(new ToGateway.Resolve(1, attempt.id()));
        scene.first.tell(new ToLane.Fenced(attempt.id(), 1, ToLane.Finding.COMMITTED, time, 1));

        assertHeardOnlyOnceTold(ToProcess.Resolved.class, time);
    }

    @Test
    void withoutAMajorityAnAttemptComesAfterAllThatTheOtherGroupsHaveDecided() {
        scene.silentStores.addAll(List.of(12, 13));
        long proposal = scene.second.prepare(scene.berth);
        scene.submit(process, scene.yard);
        scene.runMillis(1_500);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();

        long time = scene.clock.now() + 5_000_000;
        scene.second.decide(proposal, time, scene.berth, Scene.set("k", 1));
        scene.runMillis(400);

        assertThat(scene.first.take(ToGroup.Validate.class)).isNotEmpty().allMatch(sent -> sent.after() >= time);
    }

    @Test
    void withoutAMajorityACommitIsConfirmedOnlyOnceTheOtherGroupsHavePassedItsTime() {
        scene.silentStores.addAll(List.of(12, 13));
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1_100);
        scene.second.highestStamp = scene.clock.now();
        scene.second.batchMicros = 1_000;
        scene.runMillis(5);

        scene.first.vote(attempt, new Vote.Committed(scene.clock.now()));
        scene.runMillis(300);
        assertThat(process.take(ToProcess.Committed.class)).isEmpty();
        scene.second.highestStamp = Long.MAX_VALUE;
        scene.runMillis(5);

        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
    }

    @Test
    void noGroupIsLeftOutWhereEachHasAReplicaOnEveryStore() {
        scene.silentStores.addAll(List.of(12, 13));
        scene.second.up = false;

        scene.submit(process, scene.yard);
        scene.runMillis(4_000);

        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.OnSide.class))
                .allMatch(warning -> !warning.groups().equals(List.of(1)));
    }

    @Test
    void aGroupIsLeftOutOnlyOnceEachLeaderHasWarnedOfThatForASecond() {
        Attempt attempt = submitWithoutTheSecondGroup();

        scene.first.failOver();
        scene.first.vote(attempt, new Vote.Committed(scene.clock.now()));
        scene.runMillis(1_000);
        assertThat(process.take(ToProcess.Committed.class)).isEmpty();
        scene.runMillis(200);

        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
    }

    @Test
    void aRoundThatHasLeftAGroupOutWillNotDoForAnAttemptInThatGroup() {
        ScriptedProcess other = scene.process(scene.berth);
        submitWithoutTheSecondGroup();
        scene.submit(other, scene.berth);
        scene.runMillis(1);

        long confirmedElsewhere = scene.clock.now() + 5_000_000;
        scene.storeTimes.put(12, confirmedElsewhere);
        scene.silentStores.clear();
        scene.second.failOver();
        scene.runMillis(300);

        assertThat(scene.second.take(ToGroup.Validate.class))
                .isNotEmpty()
                .allMatch(sent -> sent.after() >= confirmedElsewhere);
    }

    @Test
    void norForItsVerdict() {
        scene.first.voters = List.of(11);
        ScriptedProcess other = scene.process(scene.berth);
        Attempt attempt = scene.submit(other, scene.berth);
        scene.runMillis(1);
        scene.silentStores.addAll(List.of(12, 13));
        scene.second.vote(attempt, new Vote.Committed(scene.clock.now()));
        scene.second.up = false;

        scene.runMillis(1_800);
        assertThat(other.take(ToProcess.Committed.class)).isEmpty();
        scene.silentStores.clear();
        scene.runMillis(200);

        assertThat(other.take(ToProcess.Committed.class)).hasSize(1);
    }

    @Test
    void aVerdictIsHeldForAsLongAsItsSideAsksForAGroupThatIsLeftOut() {
        scene.first.holdTicks = List.of(30, 10);
        Attempt attempt = submitWithoutTheSecondGroup();

        scene.first.vote(attempt, new Vote.Committed(scene.clock.now()));
        scene.runMillis(850);
        assertThat(process.take(ToProcess.Committed.class)).isEmpty();
        scene.runMillis(200);

        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
    }

    @Test
    void aSideMustHaveAnsweredAfterTheCallHadItsOutcome() {
        scene.silentStores.addAll(List.of(12, 13));
        Attempt early = scene.submit(process, scene.yard);
        Attempt late = scene.submit(process, scene.yard);
        scene.runMillis(1_100);
        scene.second.highestStamp = scene.clock.now();
        scene.second.batchMicros = 1_000;
        scene.runMillis(5);
        long time = scene.clock.now();
        scene.first.vote(early, new Vote.Committed(time));
        scene.runMillis(50);

        scene.first.hearing = false;
        scene.first.vote(late, new Vote.Committed(time));
        scene.second.highestStamp = Long.MAX_VALUE;
        scene.runMillis(50);
        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
        scene.first.hearing = true;
        scene.runMillis(200);

        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
    }

    /** Returns an attempt in the first group, once that has been sent. */
    private Attempt submitWithoutTheSecondGroup() {
        scene.first.voters = List.of(11);
        scene.silentStores.addAll(List.of(12, 13));
        scene.second.up = false;
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1_300);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
        scene.runMillis(400);
        assertThat(scene.first.take(ToGroup.Validate.class)).isNotEmpty();
        return attempt;
    }

    private void assertHeardOnlyOnceTold(Class<? extends ToProcess> news, long time) {
        scene.runMillis(500);
        assertThat(process.take(news)).isEmpty();
        scene.silentStores.remove(Integer.valueOf(13));
        scene.runMillis(100);
        assertThat(process.take(news)).hasSize(1);
        assertThat(scene.storeTimes.get(13)).isGreaterThanOrEqualTo(time);
    }
}
