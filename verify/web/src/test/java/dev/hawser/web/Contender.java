package dev.hawser.web;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The Java rival in {@code client/test/failover.test.ts}, which makes the same transfers between the same two objects. */
final class Contender implements AutoCloseable {
    private static final int THREADS = 4;

    record Account(long balance, long transfers) {}

    /** What was confirmed or resolved as committed: the number of transfers, and the sum of their amounts. */
    record Totals(long transfers, long amount) {}

    private final Hawser hawser;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);
    private final List<Future<?>> loops = new ArrayList<>();
    private final AtomicLong transfers = new AtomicLong();
    private final AtomicLong amount = new AtomicLong();

    Contender(Hawser hawser) {
        this.hawser = hawser;
    }

    String start() {
        SharedMap<String, Account> from = hawser.open("bank/from").map("accounts", Account.class);
        SharedMap<String, Account> to = hawser.open("bank/to").map("accounts", Account.class);
        for (int i = 0; i < THREADS; i++) {
            loops.add(threads.submit(() -> {
                while (!threads.isShutdown()) {
                    transfer(from, to);
                }
                return null;
            }));
        }
        return "started";
    }

    long applied() {
        return transfers.get();
    }

    Totals finish() throws Exception {
        threads.shutdown();
        for (Future<?> loop : loops) {
            loop.get();
        }
        return new Totals(transfers.get(), amount.get());
    }

    /** A test that fails never asks for the totals, and the threads would keep the process alive. */
    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void transfer(SharedMap<String, Account> from, SharedMap<String, Account> to) throws InterruptedException {
        long sum = ThreadLocalRandom.current().nextLong(1, 1 << 20);
        Outcome<Long> outcome = hawser.tryTransact(TransactionOptions.labelled("java"), tx -> {
            Account payer = from.require(tx, "main");
            Account payee = to.require(tx, "main");
            from.put(tx, "main", new Account(payer.balance() - sum, payer.transfers() + 1));
            to.put(tx, "main", new Account(payee.balance() + sum, payee.transfers() + 1));
            return sum;
        });
        if (wasApplied(outcome)) {
            transfers.incrementAndGet();
            amount.addAndGet(sum);
        } else {
            Thread.sleep(20);
        }
    }

    private boolean wasApplied(Outcome<Long> outcome) {
        if (!(outcome instanceof Outcome.Unknown)) {
            return outcome instanceof Outcome.Committed;
        }
        Resolution resolution = hawser.resolve(outcome.id());
        while (resolution instanceof Resolution.Unknown) {
            resolution = hawser.resolve(outcome.id());
        }
        return resolution instanceof Resolution.Committed;
    }
}
