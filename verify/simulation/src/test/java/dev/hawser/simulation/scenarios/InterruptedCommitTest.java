package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Job;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A commit on five groups takes 30 messages: 5 parts out, 20 votes between leaders, 5 votes back. Each is cut short. */
class InterruptedCommitTest {
    private final Scenario story = new Scenario(3, 5, 5);
    private final SimulatedClient sender = story.connect();
    private final SimulatedClient witness = story.connect();
    private final List<ListId> lists = story.newLists(story.shares);

    static IntStream steps() {
        return IntStream.rangeClosed(1, 30);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void itEndsWithOneOutcomeWhileAKilledLeaderStaysDown(int step) {
        var struck = story.atStep(
                step, sending -> story.cluster.server(sending.leader()).cutPower());
        Job job = story.startAppending(sender, lists);
        story.await(struck);

        story.await(job.ended());

        assertThat(job.fate()).isEqualTo(Fate.COMMITTED);
        assertThat(lists).allMatch(list -> story.length(sender, list) == 1);
        story.recoverAndJudge(sender, witness);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void anotherProcessResolvesItWhenTheSenderAndItsGatewayDie(int step) {
        var struck = story.atStep(step, sending -> {
            sender.process().vanish();
            story.gateway().cutPower();
        });
        Job job = story.startAppending(sender, lists);
        story.await(struck);
        story.gateway().start();

        story.await(job.resolveFrom(story.connect()));

        // Once all five parts are out, nothing that the sender or the gateway does can matter.
        assertThat(job.fate()).isEqualTo(step <= 5 ? Fate.ABORTED : Fate.COMMITTED);
        story.recoverAndJudge(witness);
        assertThat(lists).allMatch(list -> story.length(witness, list) == (step <= 5 ? 1 : 2));
    }

    @ParameterizedTest
    @MethodSource("steps")
    void itIsAllOrNothingWhenEveryServerLosesPower(int step) {
        var struck = story.atStep(step, sending -> story.cluster.servers().forEach(SimulatedServer::cutPower));
        Job job = story.startAppending(sender, lists);
        story.await(struck);
        story.await(job.ended());
        assertThat(job.outcome()).isInstanceOf(Outcome.Unknown.class);

        story.recoverAndJudge(sender, witness);

        // The recovery appends once to every list.
        assertThat(lists).allMatch(list -> story.length(witness, list) == (job.fate() == Fate.COMMITTED ? 2 : 1));
    }
}
