package dev.hawser.simulation;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Runs a range of seeds, one to a thread at a time. */
public final class Sweep {
    private Sweep() {}

    /** Gives each verdict to the listener, one at a time and in no set order, until it returns false. */
    public static void run(long firstSeed, long count, int threads, Predicate<Verdict> listener) {
        var next = new AtomicLong(firstSeed);
        long end = firstSeed + count;
        Runnable worker = () -> {
            for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                Verdict verdict = runOnAThreadOfItsOwn(seed);
                synchronized (next) {
                    if (!listener.test(verdict)) {
                        next.set(end);
                    }
                }
            }
        };
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            CompletableFuture<?>[] workers = new CompletableFuture<?>[threads];
            Arrays.setAll(workers, unused -> CompletableFuture.runAsync(worker, pool));
            CompletableFuture.allOf(workers).join();
        } finally {
            pool.shutdown();
        }
    }

    /** A thread keeps a call that never ends, such as one of a process that was killed, and with it that seed's whole cluster. */
    private static Verdict runOnAThreadOfItsOwn(long seed) {
        return CompletableFuture.supplyAsync(() -> Simulation.run(seed), task -> new Thread(task, "seed").start())
                .join();
    }
}
