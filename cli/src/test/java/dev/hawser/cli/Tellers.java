package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.ReadContext;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.TransactionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * A load that moves money between shares without pause. Each transfer also leaves a receipt, so any state can be
 * checked: the money adds up to nothing, and there is a receipt for each transfer that was confirmed.
 */
final class Tellers implements AutoCloseable {
    private static final int THREADS = 4;
    private static final int ACCOUNTS = 50;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Hawser hawser;
    private final List<Share> branches = new CopyOnWriteArrayList<>();
    private final Set<Long> confirmed = ConcurrentHashMap.newKeySet();
    private final List<Object> failures = new CopyOnWriteArrayList<>();
    private final AtomicLong receipts = new AtomicLong();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean working = true;

    Tellers(Hawser hawser, int branchCount) {
        this.hawser = hawser;
        while (branches.size() < branchCount) {
            openBranch();
        }
        while (threads.size() < THREADS) {
            var thread = new Thread(this::work, "teller");
            threads.add(thread);
            thread.start();
        }
        awaitProgress();
    }

    void openBranch() {
        branches.add(hawser.create("branch/" + branches.size()));
    }

    Set<Long> confirmed() {
        return Set.copyOf(confirmed);
    }

    void awaitProgress() {
        int wanted = confirmed.size() + 50;
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (confirmed.size() < wanted) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("transfers go on; failed: %s", failures)
                    .isPositive();
            LockSupport.parkNanos(10_000_000);
        }
    }

    /** Stops, and checks that every transfer committed, once. */
    void finishWithoutFailures() {
        awaitProgress();
        close();
        assertThat(failures).isEmpty();
        assertThat(audit(hawser)).isEqualTo(confirmed);
    }

    /** Stops, checks that some transfers have failed and all for one reason, and returns the others. */
    Set<Long> finishWithRefusals(RefusalReason reason) {
        close();
        assertThat(failures)
                .isNotEmpty()
                .allMatch(failure -> failure instanceof Outcome.Refused<?> refused && refused.reason() == reason);
        return confirmed();
    }

    /** Checks that the money adds up, and returns the receipts. */
    static Set<Long> audit(Hawser hawser) {
        List<Share> branches = hawser.open(hawser.list("branch/"));
        Set<Long> found = new HashSet<>();
        long money = hawser.read(snapshot -> {
            branches.forEach(branch -> found.addAll(
                    branch.map("receipts", Long.class, Integer.class).keys(snapshot)));
            return branches.stream()
                    .mapToLong(branch -> moneyIn(branch, snapshot))
                    .sum();
        });
        assertThat(money).as("the sum of all accounts").isZero();
        return found;
    }

    @Override
    public void close() {
        working = false;
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException interrupted) {
            throw new AssertionError(interrupted);
        }
    }

    private static long moneyIn(Share branch, ReadContext snapshot) {
        return branch.map("accounts", Long.class).values(snapshot).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void work() {
        while (working) {
            try {
                transfer(ThreadLocalRandom.current());
            } catch (RuntimeException failure) {
                failures.add(failure);
            }
        }
    }

    private void transfer(RandomGenerator random) {
        // One side is always the newest branch, which is the one that a backup could overlook.
        Share from = branches.get(random.nextInt(branches.size()));
        Share to = random.nextBoolean()
                ? branches.get(branches.size() - 1)
                : branches.get(random.nextInt(branches.size()));
        String account = "account-" + random.nextInt(ACCOUNTS);
        int amount = 1 + random.nextInt(1_000);
        long receipt = receipts.incrementAndGet();
        Outcome<Long> outcome = hawser.tryTransact(TransactionOptions.DEFAULT, tx -> {
            var debited = from.map("accounts", Long.class);
            var credited = to.map("accounts", Long.class);
            debited.put(tx, account, Objects.requireNonNullElse(debited.get(tx, account), 0L) - amount);
            credited.put(tx, account, Objects.requireNonNullElse(credited.get(tx, account), 0L) + amount);
            from.map("receipts", Long.class, Integer.class).put(tx, receipt, amount);
            return receipt;
        });
        if (outcome instanceof Outcome.Committed) {
            confirmed.add(receipt);
        } else {
            failures.add(outcome);
        }
    }
}
