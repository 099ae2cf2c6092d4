package dev.hawser.bench.workload;

import dev.hawser.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One console or service, with a connection and a copy of its own, as a workload sees it. */
public interface SimulatedProcess {
    int number();

    /** Returns the newest local snapshot. */
    Snapshot snapshot();

    /** Returns the collections of a share that is open. */
    Holdings holdings(int share);

    /** Starts jobs as a Poisson process. */
    void sendAtRate(double perSecond, Function<RandomGenerator, Job> jobs);

    /** Starts each of a script's jobs when the outcome of the last one is known. */
    void sendInTurn(Script script);

    /** Runs a task once a second, on the thread that starts jobs. */
    void everySecond(Consumer<RandomGenerator> task);

    /** Does slow reading where it cannot delay the start of jobs. */
    void inBackground(Runnable reading);

    /** Opens one more share, without blocking. */
    CompletableFuture<?> open(int share);

    /** Closes a share unless jobs are in flight, which might still need it, and returns whether it did. */
    boolean closeIfIdle(int share);

    /** Reports that a view held an older state of an object than an earlier view did. */
    void sawGoingBackwards(String what);
}
