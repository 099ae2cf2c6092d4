package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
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

    private void assertHeardOnlyOnceTold(Class<? extends ToProcess> news, long time) {
        scene.runMillis(500);
        assertThat(process.take(news)).isEmpty();
        scene.silentStores.remove(Integer.valueOf(13));
        scene.runMillis(100);
        assertThat(process.take(news)).hasSize(1);
        assertThat(scene.storeTimes.get(13)).isGreaterThanOrEqualTo(time);
    }
}
