package dev.hawser;

/** Hears where one transaction's time goes. See {@link TransactionOptions#onStage}. */
@FunctionalInterface
public interface StageListener {
    /**
     * Is called as each stage ends, on the connection's own thread, and must not block. A stage may come several times.
     * Whatever it throws is logged, and changes nothing.
     */
    void onStageEnded(TransactionStage stage, long nanos);
}
