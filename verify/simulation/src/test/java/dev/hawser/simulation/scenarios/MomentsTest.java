package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever clocks, leaders, moves and recoveries do, the answer for a time of day follows from the stamps that the feed shows. */
class MomentsTest extends FeedStory {
    private static final List<String> SHARES = List.of("share0", "share1");

    private SimulatedClient client = story.connect();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTimeOfDayEndsWithItsLastCommitOrIsRefused(long seed) {
        var dice = new Dice(seed);
        story = new Scenario(Shape.plain(3, 3, 2), seed);
        story.cluster.servers().forEach(server -> server.shiftTimeOfDay(Micros.ofSeconds(1_000)));
        connect();
        for (int step = 0; step < 16; step++) {
            disturb(dice);
            List<String> shares = dice.some(dice.between(1, 2), SHARES);
            story.await(client.hawser()
                    .runAsync(tx -> shares.forEach(
                            share -> client.share(share).counter("n").add(tx, 1))));
            story.passMillis(dice.between(0, 4_000));
        }
        disturb(dice);

        for (String pattern : List.of("share0", "share1", "share*")) {
            List<FeedCommit> commits = readAll(
                    story.await(client.hawser().feeds().create(pattern.replace('*', 's'), pattern, Feed.Start.OLDEST)));
            assertThat(commits).isNotEmpty();
            for (FeedCommit commit : commits) {
                judge(commit.timeOfDay().plusMillis(dice.pick(List.of(0, 0, 700, 9_000))), pattern, commits);
            }
        }
    }

    private void connect() {
        client = story.connect();
        client.process().setTimeOfDay(() -> Long.MAX_VALUE / 2);
    }

    private void disturb(Dice dice) {
        SimulatedServer server = dice.pick(story.cluster.stores());
        long shiftMicros = Micros.ofSeconds(dice.pick(List.of(-40, -15, -6, -2, 6, 15, 40)));
        switch (dice.between(0, 11)) {
            case 0, 1, 2 -> server.shiftTimeOfDay(shiftMicros);
            case 3 -> story.cluster.servers().forEach(each -> each.shiftTimeOfDay(shiftMicros));
            case 4, 5 -> {
                server.kill();
                story.passMillis(2_000);
                server.start();
                story.cluster.awaitReady();
            }
            case 6, 7 -> {
                var operator = new Operator(story, client);
                operator.order("move", Order.forMove(dice.pick(SHARES), dice.between(1, 2)));
                story.passMillis(1_000);
                operator.awaitStatus(ClusterStatus::settled);
            }
            case 8 -> {
                story.passMillis(2_000);
                client.process().kill();
                recover(story.cluster.stores());
                connect();
            }
            default -> {}
        }
    }

    private void judge(Instant moment, String pattern, List<FeedCommit> commits) {
        List<FeedCommit> byThen = new ArrayList<>();
        List<FeedCommit> later = new ArrayList<>();
        commits.forEach(commit -> (commit.timeOfDay().isAfter(moment) ? later : byThen).add(commit));
        long last = byThen.get(byThen.size() - 1).time();
        boolean isAmbiguous = later.stream()
                .anyMatch(late -> byThen.stream()
                        .anyMatch(early -> late.time() <= early.time()
                                && late.timeOfDay().isAfter(early.timeOfDay().plusSeconds(10))));
        var answer = MomentSearch.timeAt(moment, pattern, client.hawser().feeds());

        if (isAmbiguous) {
            assertThatThrownBy(() -> story.await(answer), "%s at %s", pattern, moment)
                    .hasStackTraceContaining(
                            "%d has no commit that was stamped later, and %d has all",
                            later.get(0).time() - 1, last);
        } else {
            long time = story.await(answer);
            assertThat(commits)
                    .as("%s at %s is %d", pattern, moment, time)
                    .allMatch(commit -> (commit.time() <= time) == (commit.time() <= last));
        }
    }
}
