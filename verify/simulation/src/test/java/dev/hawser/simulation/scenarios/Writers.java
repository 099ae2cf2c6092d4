package dev.hawser.simulation.scenarios;

import dev.hawser.Transaction;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Several processes that all do the same, and their joint score. */
final class Writers {
    final List<Writer> all;
    private final Scenario story;

    Writers(Scenario story, int count) {
        this(story, count, story.cluster.gateways());
    }

    Writers(Scenario story, int count, List<SimulatedServer> gateways) {
        this(story, count, () -> new Writer(story, story.shares, gateways));
    }

    Writers(Scenario story, int count, Supplier<Writer> newWriter) {
        this.story = story;
        all = Stream.generate(newWriter).limit(count).toList();
    }

    Writers repeat(String label, BiConsumer<Writer, Transaction> body) {
        all.forEach(writer -> writer.repeat(label, tx -> body.accept(writer, tx)));
        return this;
    }

    /** Stops them, and waits for what is in flight, so that a starving transaction cannot escape the score. */
    void finish() {
        all.forEach(Writer::stop);
        story.cluster.await(
                () -> all.stream().allMatch(Writer::isIdle), Micros.ofSeconds(15), () -> "the writers finish");
    }

    int commits() {
        return all.stream().mapToInt(writer -> writer.commits).sum();
    }

    int fewestCommits() {
        return all.stream().mapToInt(writer -> writer.commits).min().orElseThrow();
    }

    int mostCommits() {
        return all.stream().mapToInt(writer -> writer.commits).max().orElseThrow();
    }

    int mostAttempts() {
        return all.stream().mapToInt(writer -> writer.mostAttempts).max().orElseThrow();
    }

    double attemptsPerCommit() {
        return all.stream().mapToDouble(writer -> writer.attempts).sum() / commits();
    }

    long longestWaitMillis() {
        return all.stream().mapToLong(Writer::longestWaitMillis).max().orElseThrow();
    }

    void resetScore() {
        all.forEach(Writer::resetScore);
    }

    @Override
    public String toString() {
        return "%d commits, %d to %d each, %.2f attempts each and %d at most, longest wait %d ms"
                .formatted(
                        commits(),
                        fewestCommits(),
                        mostCommits(),
                        attemptsPerCommit(),
                        mostAttempts(),
                        longestWaitMillis());
    }
}
