package dev.hawser;

import org.jspecify.annotations.Nullable;

/** Hears how each of a connection's transactions ended, for metrics and logs. See {@link HawserBuilder#onOutcome}. */
@FunctionalInterface
public interface OutcomeListener {
    /**
     * Is called on any thread, the connection's own included, and must not block. Whatever it throws is
     * logged, and changes nothing. A transaction whose body threw has no outcome.
     *
     * @param label from the transaction's {@linkplain TransactionOptions#labelled options}
     * @param elapsedNanos from its start to its outcome, reruns included
     */
    void onOutcome(String label, Outcome<?> outcome, long elapsedNanos);

    /**
     * Is asked as a transaction starts, and returns a listener if it wants to follow that transaction. Following a sample
     * of them is cheap enough to leave on.
     */
    default @Nullable StageListener followStages(String label) {
        return null;
    }
}
