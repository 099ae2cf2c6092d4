package dev.hawser.bench.driver;

import dev.hawser.StageListener;
import dev.hawser.TransactionStage;
import dev.hawser.bench.measure.StageTimes;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Adds up where one transaction's time goes in its own process. Every stage is recorded, also one that it never entered,
 * so the means of a class's stages add up to its mean time.
 */
final class CallStages implements StageListener {
    private static final List<String> KEYS = Stream.of(TransactionStage.values())
            .map(stage -> StageTimes.keyOf(stage.name()))
            .toList();

    private final Map<TransactionStage, Long> totals = new EnumMap<>(TransactionStage.class);
    private final long startNanos;
    private final long calledNanos = System.nanoTime();

    /** Takes the intended start. */
    CallStages(long startNanos) {
        this.startNanos = startNanos;
    }

    @Override
    public synchronized void onStageEnded(TransactionStage stage, long nanos) {
        totals.merge(stage, nanos, Long::sum);
    }

    synchronized void record(String kind, long confirmedNanos, StageTimes into) {
        into.of(kind, "generator").record(calledNanos - startNanos);
        long restNanos = confirmedNanos - calledNanos;
        for (TransactionStage stage : TransactionStage.values()) {
            long nanos = totals.getOrDefault(stage, 0L);
            into.of(kind, KEYS.get(stage.ordinal())).record(nanos);
            restNanos -= nanos;
        }
        into.of(kind, "completion").record(Math.max(0, restNanos));
    }
}
