package dev.hawser;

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
}
