package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ReadOnlyStatus;
import dev.hawser.simulation.acts.ReadOnlySpell;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyTest {
    private static final Order PLAIN = Order.forServer(0);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void nothingCommitsBeyondTheTimeThatTheStatusNamesWhateverFails(long seed) {
        var dice = new Dice(seed);
        var cluster = new SimulatedCluster(Shape.draw(dice.fork()), dice.fork(), new Timeline(null));
        Stage stage = Stage.set(cluster, cluster.shape().groups() + 1, dice.fork());

        new ReadOnlySpell(stage).play();

        assertThat(stage.audit().judge().committed()).isPositive();
    }

    @Test
    void anAttemptThatWasPreparedBeforeIsWaitedForAndCommits() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        Runnable mend = story.loseBallotsTo("share0");
        Runnable mendOther = story.loseBallotsTo("share1");
        Job job = story.startAppending(story.connect(), story.newLists(story.shares));
        story.passMillis(50);

        operator.order("start-read-only", PLAIN);
        story.passMillis(1_000);
        ClusterStatus waiting = operator.status();
        assertThat(waiting.readOnly().awaitedGroups()).isNotEmpty();
        assertThat(waiting.problems()).anyMatch(problem -> problem.contains("read-only, but groups"));

        mend.run();
        mendOther.run();
        ReadOnlyStatus stopped = operator.awaitStatus(
                        status -> status.readOnly().hasReached(true))
                .readOnly();
        assertThat(story.await(job.resolveFrom(operator.client())))
                .isInstanceOfSatisfying(
                        Resolution.Committed.class,
                        commit -> assertThat(commit.time()).isLessThanOrEqualTo(stopped.lastTime()));
    }

    @Test
    void sharesAreOpenedAndReadButNeitherTheyNorGroupsComeOrGo() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        operator.order("start-read-only", PLAIN);
        operator.awaitStatus(status -> status.readOnly().hasReached(true));

        SimulatedClient client = story.connect();
        assertThat(story.await(
                        client.hawser().transactAsync(client.share("share0").counter("moves")::get)))
                .isInstanceOf(Outcome.Committed.class);
        int id = Objects.requireNonNull(story.gateway().catalog().share("share0"))
                .id();
        assertRefused(story, client.hawser().createAsync(List.of("share0", "new")), "no share can be created");
        assertRefused(story, client.hawser().deleteAsync("share0", id), "no share can be deleted");
        assertRefused(story, operator.send("grow", Order.forGroups(3)), "no group can be added");
    }

    @Test
    void aBackupLearnsThatWritesWereAllowedMeanwhile() {
        var story = new Scenario(3, 3, 2);
        var operator = new Operator(story);
        operator.order("start-read-only", PLAIN);
        Order first =
                Order.forTime(operator.awaitStatus(status -> status.readOnly().hasReached(true))
                        .readOnly()
                        .order()
                        .orderedAt());
        operator.order("confirm-read-only", first);

        operator.order("stop-read-only", PLAIN);
        operator.order("start-read-only", PLAIN);

        assertRefused(story, operator.send("confirm-read-only", first), "writes may have gone on");
    }

    private static void assertRefused(Scenario story, CompletableFuture<?> call, String reason) {
        story.await(call.handle((value, failure) -> true));
        assertThatThrownBy(call::join).hasMessageContaining(reason);
    }
}
