package dev.hawser.torture.referee;

import dev.hawser.TransactionId;
import dev.hawser.checker.history.Fate;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Waits;
import dev.hawser.torture.workload.Witness;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** Resolves other processes' transactions. Whether its answers agree with theirs is for the checker to say. */
final class Resolver {
    private static final int MAX_QUESTIONS = 256;
    private static final int MEDDLES_ONCE_IN = 40;

    /** The least time for which outcomes are promised to be kept. */
    private static final Duration RETENTION = Duration.ofHours(1);

    private final Witness witness;
    private final Diary diary;
    private final long startNanos = System.nanoTime();
    private final Semaphore room = new Semaphore(MAX_QUESTIONS);
    private final Set<TransactionId> unknown = ConcurrentHashMap.newKeySet();

    Resolver(Witness witness, Diary diary) {
        this.witness = witness;
        this.diary = diary;
    }

    /** Now and then asks about a transaction that needs no resolving. If it is in flight, the question races it. */
    void perhapsMeddle(TransactionId id) {
        if (ThreadLocalRandom.current().nextInt(MEDDLES_ONCE_IN) == 0) {
            askIfIdle(id);
        }
    }

    /** Takes on a transaction whose sender never heard the outcome. Half are asked about at once, fault or no fault. */
    void adopt(TransactionId id) {
        unknown.add(id);
        if (ThreadLocalRandom.current().nextBoolean()) {
            askIfIdle(id);
        }
    }

    /** Returns the transactions that have been adopted since the last call. */
    Set<TransactionId> takeUnknown() {
        Set<TransactionId> taken = new HashSet<>(unknown);
        unknown.removeAll(taken);
        return taken;
    }

    /** Asks until each has an outcome or the time is up, and returns those that have none. */
    Set<TransactionId> resolveAll(Set<TransactionId> ids, Duration limit) {
        Set<TransactionId> left = new HashSet<>(ids);
        Map<TransactionId, CompletableFuture<Fate>> asked = new HashMap<>();
        Waits.until(limit, () -> {
            asked.entrySet().removeIf(question -> {
                boolean answered = question.getValue().isDone();
                if (answered && question.getValue().join() != Fate.UNKNOWN) {
                    left.remove(question.getKey());
                }
                return answered;
            });
            left.stream().limit(MAX_QUESTIONS).forEach(id -> asked.computeIfAbsent(id, this::ask));
            return left.isEmpty();
        });
        return left;
    }

    private void askIfIdle(TransactionId id) {
        if (room.tryAcquire()) {
            var unused = ask(id).thenRun(room::release);
        }
    }

    private CompletableFuture<Fate> ask(TransactionId id) {
        return witness.resolve(id).exceptionally(refused -> Fate.UNKNOWN).thenApply(fate -> {
            if (fate == Fate.EXPIRED && Waits.since(startNanos).compareTo(RETENTION) < 0) {
                diary.violation(id + " has expired long before the retention is over");
            }
            return fate;
        });
    }
}
