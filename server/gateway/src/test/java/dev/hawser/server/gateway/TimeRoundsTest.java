package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rounds themselves, as a lane runs them in a cluster of version 10. The keepers are 11, 12 and 13. */
class TimeRoundsTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess process = scene.process(scene.yard);

    TimeRoundsTest() {
        scene.catalog.clusterVersion = ToGroup.AskRound.FIRST_VERSION - 1;
    }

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
    void attemptsWaitForTheGapThatTheStoresAskFor() {
        scene.storesGapMicros = 10_000;
        scene.submit(process, scene.yard);
        scene.runMillis(2);
        assertThat(scene.first.take(ToGroup.Validate.class)).hasSize(1);

        scene.submit(process, scene.yard);
        scene.runMillis(3);
        scene.submit(process, scene.yard);
        scene.runMillis(3);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();

        scene.runMillis(4);
        assertThat(scene.first.take(ToGroup.Validate.class)).hasSize(2);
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
    void withoutAMajorityAttemptsAreRefusedAndNeverSent() {
        scene.silentStores.addAll(List.of(12, 13));
        scene.submit(process, scene.yard);
        scene.runMillis(2_200);
        scene.submit(process, scene.yard);

        assertThat(process.take(ToProcess.Refused.class))
                .hasSize(2)
                .allMatch(refused -> refused.problem().equals(TimeRounds.NO_MAJORITY));
        assertThat(scene.gateway.lacksMajority()).isTrue();

        scene.silentStores.clear();
        scene.runMillis(200);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
        assertThat(scene.gateway.lacksMajority()).isFalse();
    }

    @Test
    void withoutAMajorityACommitIsNeitherConfirmedNorRefused() {
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1);
        long time = scene.clock.now();
        scene.silentStores.addAll(List.of(12, 13));
        scene.first.vote(attempt, new Vote.Committed(time));
        scene.runMillis(2_500);

        assertThat(process.take(ToProcess.Refused.class)).isEmpty();
        assertHeardOnlyOnceTold(ToProcess.Committed.class, time);
    }

    /** The first store may have lost its disk since it answered, and have caught up from the second before the round got there. */
    @Test
    void anAnswerDoesNotCountBesideOneOfANewEpoch() {
        Attempt attempt = scene.submit(process, scene.yard);
        scene.runMillis(1);
        long time = scene.clock.now();
        scene.silentStores.addAll(List.of(12, 13));
        scene.first.vote(attempt, new Vote.Committed(time));
        scene.runMillis(10);

        scene.silentStores.set(0, 11);
        scene.storeEpochs.put(12, 2);

        assertHeardOnlyOnceTold(ToProcess.Committed.class, time);
    }

    @Test
    void whileTheSetChangesARoundNeedsAMajorityOfTheOldMembersAndOfTheNew() {
        scene.catalog.storeSet = new StoreSet(2, List.of(11, 12, 13), List.of(11, 12, 13, 14), 1, 0);
        scene.silentStores.addAll(List.of(13, 14));
        scene.submit(process, scene.yard);
        scene.runMillis(500);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();

        scene.catalog.storeSet = new StoreSet(4, List.of(11, 12, 13, 14), List.of(11, 12, 13), 2, 0);
        scene.runMillis(500);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();

        long carried = scene.clock.now() + 5_000_000;
        scene.catalog.storeSet = new StoreSet(5, List.of(11, 12, 13), List.of(11, 12, 13), 4, carried);
        scene.runMillis(100);
        assertThat(scene.first.take(ToGroup.Validate.class))
                .singleElement()
                .matches(sent -> sent.after() >= carried && sent.storeSet() == 5);
    }

    @Test
    void aStoreThatHasCaughtUpInAnotherVersionDoesNotCount() {
        scene.storesCountIn = 3;
        scene.submit(process, scene.yard);
        scene.runMillis(500);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();

        scene.storesCountIn = 1;
        scene.runMillis(100);
        assertThat(scene.first.take(ToGroup.Validate.class)).hasSize(1);
    }

    @Test
    void withOneGroupNoStoreIsAskedUntilAVoteNamesALaterSet() {
        scene.catalog.storeSet = StoreSet.first(List.of());
        scene.storeTimes.clear();
        scene.first.vote(scene.submit(process, scene.yard), new Vote.Committed(scene.clock.now()));
        scene.runMillis(1_100);
        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
        assertThat(scene.storeTimes).isEmpty();

        scene.first.storeSet = 2;
        long time = scene.clock.now();
        scene.first.vote(scene.submit(process, scene.yard), new Vote.Committed(time));
        scene.runMillis(500);
        scene.catalog.storeSet = new StoreSet(2, List.of(), List.of(11, 12, 13), 1, 0);
        scene.silentStores.addAll(List.of(12, 13));
        assertHeardOnlyOnceTold(ToProcess.Committed.class, time);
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
