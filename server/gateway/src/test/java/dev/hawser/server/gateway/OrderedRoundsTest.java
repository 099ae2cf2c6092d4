package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import org.junit.jupiter.api.Test;

/** A lane's part where the leaders run the time rounds. */
class OrderedRoundsTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess process = scene.process(scene.yard, scene.berth);

    @Test
    void anAttemptLeavesItsRoundToTheLeaderAndAToldVoteIsConfirmedAtOnce() {
        Attempt attempt = scene.submit(process, scene.yard);
        scene.first.storeSet = ToLane.Voted.TOLD;
        scene.first.vote(attempt, new Vote.Committed(scene.clock.now()));
        scene.runMillis(1_500);

        assertThat(scene.first.take(ToGroup.Validate.class))
                .singleElement()
                .matches(sent -> sent.storeSet() == ToGroup.Ordered.NO_ROUND);
        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
        assertThat(scene.first.take(ToGroup.AskRound.class)).isEmpty();
        assertThat(scene.storeTimes).isEmpty();
    }

    @Test
    void oneVoteThatIsNotToldMakesTheCommitWaitForARoundInItsVersionAtAnyLeader() {
        Attempt attempt = scene.submit(process, scene.yard, scene.berth);
        long time = scene.clock.now();
        scene.first.runsRounds = false;
        scene.first.storeSet = 2;
        scene.first.vote(attempt, new Vote.Yes(time));
        scene.second.storeSet = ToLane.Voted.TOLD;
        scene.second.vote(attempt, new Vote.Yes(time - 1));
        scene.second.storeSet = 1;
        scene.runMillis(500);
        assertThat(scene.second.take(ToGroup.AskRound.class)).isNotEmpty().allMatch(ask -> ask.time() == time);
        assertThat(process.take(ToProcess.Committed.class)).isEmpty();

        scene.second.storeSet = 2;
        scene.runMillis(500);
        assertThat(process.take(ToProcess.Committed.class)).hasSize(1);
    }

    @Test
    void onlyTheGroupWhoseLeaderLacksKeepersIsRefused() {
        scene.paths.leaders().group(1).onKeepers(true);
        scene.submit(process, scene.yard);
        scene.submit(process, scene.berth);
        scene.runMillis(100);

        assertThat(process.takeOne(ToProcess.Refused.class).problem()).isEqualTo(TimeRounds.NO_MAJORITY);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
        assertThat(scene.second.take(ToGroup.Validate.class)).hasSize(1);
        assertThat(scene.gateway.lacksMajority()).isFalse();

        scene.paths.leaders().group(2).onKeepers(true);
        scene.runMillis(100);
        assertThat(scene.gateway.lacksMajority()).isTrue();
    }
}
