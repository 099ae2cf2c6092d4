package dev.hawser.simulation.scenarios;

import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A process that runs one body over and over, and keeps the score. Every one of its transactions must commit. */
final class Writer {
    final SimulatedClient client;
    private final Timeline timeline;
    int commits;
    int attempts;
    int mostAttempts;
    private long longestWaitMicros;
    private int inFlight;
    private boolean stopped;
    private boolean makesIds;

    Writer(Scenario story, List<String> shares) {
        this(story, shares, story.cluster.gateways());
    }

    Writer(Scenario story, List<String> shares, List<SimulatedServer> gateways) {
        this(story, shares, story.cluster.newClient(20, gateways));
    }

    Writer(Scenario story, List<String> shares, SimulatedClient client) {
        timeline = story.cluster.timeline();
        this.client = client;
        story.await(client.open(shares));
    }

    Share share(String name) {
        return client.share(name);
    }

    /** Reads a counter and writes it back, which conflicts where a blind add would not. */
    void rewrite(Transaction tx, String share, String name) {
        SharedCounter counter = share(share).counter(name);
        counter.set(tx, counter.get(tx) + 1);
    }

    /** Takes so long inside a body, while the rest of the process and of the world carries on. */
    void thinkMillis(long millis) {
        // On this thread, other processes' transactions would be taken for nested ones.
        CompletableFuture.runAsync(() -> timeline.runFor(Micros.ofMillis(millis)), task -> new Thread(task).start())
                .join();
    }

    /** Keeps one more transaction in flight, until the writer is stopped. */
    void repeat(String label, Consumer<Transaction> body) {
        repeat(TransactionOptions.labelled(label), body);
    }

    void repeat(TransactionOptions options, Consumer<Transaction> body) {
        long startMicros = timeline.nowMicros();
        inFlight++;
        TransactionOptions all = makesIds ? options.withId(client.hawser().newTransactionId()) : options;
        client.when(client.hawser().runAsync(all, body), (outcome, failure) -> {
            inFlight--;
            if (!(outcome instanceof Outcome.Committed<?> committed)) {
                throw new Violation(client + " did not commit: " + (outcome == null ? failure : outcome));
            }
            commits++;
            attempts += committed.attempts();
            mostAttempts = Math.max(mostAttempts, committed.attempts());
            longestWaitMicros = Math.max(longestWaitMicros, timeline.nowMicros() - startMicros);
            if (!stopped) {
                repeat(options, body);
            }
        });
    }

    /** Gives each later transaction an id of the application's, whose outcome the ledgers keep. */
    void makeIds() {
        makesIds = true;
    }

    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return inFlight == 0;
    }

    long longestWaitMillis() {
        return longestWaitMicros / 1_000;
    }

    void resetScore() {
        commits = 0;
        attempts = 0;
        mostAttempts = 0;
        longestWaitMicros = 0;
    }
}
