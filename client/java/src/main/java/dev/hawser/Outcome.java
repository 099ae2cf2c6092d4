package dev.hawser;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a transaction ended.
 *
 * @param <T> the type of its body's value
 */
public sealed interface Outcome<T extends @Nullable Object> {
    /** Returns the transaction's id. */
    TransactionId id();

    /**
     * Returns the body's value if the transaction committed.
     *
     * @throws CommittedNotInViewException if it committed, and the view that it waited for did not catch up
     * @throws TransactionAbortedException if it was aborted
     * @throws RefusedException if it was refused
     * @throws OutcomeUnknownException if it may have committed
     */
    T orThrow() throws OutcomeUnknownException;

    /**
     * It is durable, and will never be lost.
     *
     * @param time its place in the serial order: a snapshot holds it if the snapshot's time is at least this. If it
     *     was in doubt, it joins snapshots at a later time, and until then they cannot read the objects that it writes.
     *     Another process can be given it as a token for {@link TransactionOptions#after}
     * @param attempts how many times the body ran
     * @param visibility whether this process's view holds it
     * @param value what the last run of the body returned
     */
    record Committed<T extends @Nullable Object>(
            TransactionId id, long time, int attempts, Visibility visibility, T value) implements Outcome<T> {
        /** Tells whether this process's view held the commit when it was reported. */
        public boolean inView() {
            return visibility == Visibility.IN_VIEW;
        }

        @Override
        public T orThrow() {
            if (visibility == Visibility.OVERDUE) {
                throw new CommittedNotInViewException(id, time, value);
            }
            return value;
        }
    }

    /** Whether a process's own view held its commit when that was reported. */
    enum Visibility {
        IN_VIEW,
        /** Not yet, and it was run {@link TransactionOptions#untilDurable}. */
        NOT_AWAITED,
        /** No: the deadline, an interrupt or a close came first. */
        OVERDUE
    }

    /**
     * It was not applied and never will be, because of what other transactions did or did not do.
     *
     * @param attempts how many times the body ran
     * @param conflict the object on which it last failed, if one is to blame
     */
    record Aborted<T extends @Nullable Object>(
            TransactionId id,
            AbortReason reason,
            int attempts,
            @Nullable Conflict conflict) implements Outcome<T> {
        @Override
        public T orThrow() {
            throw new TransactionAbortedException(id, reason, attempts, conflict);
        }
    }

    /**
     * It was not applied and never will be, because the cluster could not or would not take it.
     *
     * @param message what happened, and what to do
     * @param retryAfter how long to wait before trying again, if it was refused as {@link RefusalReason#OVERLOADED} or for a
     *     view that stood still, and otherwise zero
     */
    record Refused<T extends @Nullable Object>(
            TransactionId id, RefusalReason reason, String message, Duration retryAfter) implements Outcome<T> {
        public Refused(TransactionId id, RefusalReason reason, String message) {
            this(id, reason, message, Duration.ZERO);
        }

        @Override
        public T orThrow() {
            throw new RefusedException(id, reason, message, retryAfter);
        }
    }

    /**
     * It left this process and no answer came, so it may have been applied. {@link Hawser#resolve} tells.
     *
     * @param value what the last run of the body returned, such as a job that it took. It counts only if the id resolves as committed
     */
    record Unknown<T extends @Nullable Object>(TransactionId id, T value) implements Outcome<T> {
        @Override
        public T orThrow() throws OutcomeUnknownException {
            throw new OutcomeUnknownException(id, value);
        }
    }
}
