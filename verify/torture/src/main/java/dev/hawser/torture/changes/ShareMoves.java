package dev.hawser.torture.changes;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.rig.Diary;
import dev.hawser.rig.Operator;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.torture.referee.Load;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** An operator who keeps moving the run's shares between groups while a round of faults goes on, and so at times calls a move off. */
public final class ShareMoves {
    private static final long GAP_MILLIS = 200;

    private final Hawser hawser;
    private final List<String> shares;
    private final Duration patience;
    private final Diary diary;
    private final RandomGenerator random;

    public ShareMoves(Hawser hawser, List<String> shares, Load load, Diary diary) {
        this.hawser = hawser;
        this.shares = shares;
        this.patience = load.patience();
        this.diary = diary;
        this.random = new SplittableRandom(~load.seed());
    }

    /** Orders moves for as long as the round takes. The cluster must be whole. */
    public void during(Runnable round) {
        int groups = new Operator(hawser)
                        .await(patience, status -> true)
                        .orElseThrow()
                        .groups()
                        .size()
                - 1;
        var taken = new AtomicInteger();
        ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
        Runnable orderOne = () -> {
            Order order = Order.forMove(shares.get(random.nextInt(shares.size())), 1 + random.nextInt(groups));
            try {
                hawser.admin("move", Json.write(order));
                taken.incrementAndGet();
            } catch (HawserException refused) {
                // The share is moving already, or a fault has swallowed the order. The next one is as good.
            }
        };
        try {
            var unused = clock.scheduleWithFixedDelay(orderOne, 0, GAP_MILLIS, TimeUnit.MILLISECONDS);
            round.run();
        } finally {
            clock.shutdownNow();
        }
        diary.note("  meanwhile the cluster took %d orders to move a share".formatted(taken.get()));
    }

    /** Demands that every move ends, now that the faults have. */
    public void demandEnd() {
        var operator = new Operator(hawser);
        if (operator.await(patience, status -> status.movingShares().isEmpty()).isEmpty()) {
            diary.violation("a share is still moving after %s. Status: %s"
                    .formatted(Diary.seconds(patience), operator.lastAnswer()));
        }
    }
}
