package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * A transaction <b>has committed</b>, and is durable, but this process's own copy did not show it by the deadline. Do not run
 * the work again. A local read may lack the commit until the view catches up.
 *
 * <p>It is not a {@link HawserException}, since a handler that tries again after one of those would apply the work twice.
 */
public final class CommittedNotInViewException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String id;
    private final long time;
    private final transient @Nullable Object value;

    CommittedNotInViewException(TransactionId id, long time, @Nullable Object value) {
        super("Transaction " + id + " has committed, so do not run it again. This process's copy does not show it yet: "
                + "the group of some open share may be down, the link may be slow, or its shares have been closed.");
        this.id = id.toString();
        this.time = time;
        this.value = value;
    }

    public TransactionId id() {
        return TransactionId.parse(id);
    }

    /** Returns the commit's time, as {@link Outcome.Committed#time} does. */
    public long time() {
        return time;
    }

    /** Returns what the last run of the body returned. */
    public @Nullable Object value() {
        return value;
    }
}
