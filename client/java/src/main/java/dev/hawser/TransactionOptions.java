package dev.hawser;

import dev.hawser.kernel.wire.ToGateway;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** How one transaction is run. Immutable: start from {@link #DEFAULT} or {@link #labelled}, and keep what is returned. */
public final class TransactionOptions {
    /** No label, the connection's deadline, a new id, and an outcome that waits for this process's view. */
    public static final TransactionOptions DEFAULT = new TransactionOptions("", null, null, true, null, 0, null, null);

    private static final int MAX_LABEL_LENGTH = ToGateway.Submit.MAX_LABEL_CHARS;

    private final String label;
    private final @Nullable Duration deadline;
    private final @Nullable TransactionId id;
    private final boolean awaitsView;
    private final @Nullable LongConsumer durableListener;
    private final long afterTime;
    private final @Nullable StageListener stageListener;
    private final @Nullable LongRunning longRunning;

    private TransactionOptions(
            String label,
            @Nullable Duration deadline,
            @Nullable TransactionId id,
            boolean awaitsView,
            @Nullable LongConsumer durableListener,
            long afterTime,
            @Nullable StageListener stageListener,
            @Nullable LongRunning longRunning) {
        this.label = label;
        this.deadline = deadline;
        this.id = id;
        this.awaitsView = awaitsView;
        this.durableListener = durableListener;
        this.afterTime = afterTime;
        this.stageListener = stageListener;
        this.longRunning = longRunning;
    }

    /** Returns the defaults with a short name for this kind of transaction, which conflicts and the status show. */
    public static TransactionOptions labelled(String label) {
        if (label.length() > MAX_LABEL_LENGTH) {
            throw new IllegalArgumentException(
                    "A label has at most " + MAX_LABEL_LENGTH + " characters. Shorten '" + label + "'.");
        }
        return new TransactionOptions(label, null, null, true, null, 0, null, null);
    }

    /** Sets how long the transaction may take from its start, reruns included. */
    public TransactionOptions withDeadline(Duration deadline) {
        return new TransactionOptions(
                label,
                HawserBuilder.requirePositive(deadline, "deadline"),
                id,
                awaitsView,
                durableListener,
                afterTime,
                stageListener,
                longRunning);
    }

    /**
     * Uses an id from {@link Hawser#newTransactionId}. One id serves one transaction: of all that are run with it, in any
     * process, at most one writes, and the others that try to are refused as {@link RefusalReason#INVALID}. A use that
     * only reads leaves no record, so other processes do not learn of it.
     *
     * <p>An id from this connection costs nothing. For any other, the cluster is first asked for its sole use, which like
     * {@link Hawser#resolve} takes an answer from every group.
     */
    public TransactionOptions withId(TransactionId id) {
        return new TransactionOptions(
                label, deadline, id, awaitsView, durableListener, afterTime, stageListener, longRunning);
    }

    /**
     * Orders the transaction after a commit of any process, in every view, also if the two have no share in common. A call
     * that begins after another has returned is ordered so anyway, unless a partition cuts a gateway off from most stores.
     *
     * <p>The body waits until this process's view has reached the token, which on a quiet cluster takes up to about half a
     * second. A token that the view does not reach by the deadline ends the call as {@link RefusalReason#STALE_VIEW}.
     *
     * @param token the {@linkplain Outcome.Committed#time time of that commit}, or {@linkplain Snapshot#time of a snapshot}
     *     that holds it. Of several tokens, the latest counts
     */
    public TransactionOptions after(long token) {
        return new TransactionOptions(
                label,
                deadline,
                id,
                awaitsView,
                durableListener,
                Math.max(afterTime, token),
                stageListener,
                longRunning);
    }

    /**
     * Says that the body takes long. The transaction then waits for its turn before the body runs at all, and may keep other writers
     * waiting for as long as it has said. Without this, a turn lasts a second at most, and a body that overruns it and loses is refused
     * as {@link RefusalReason#TOO_SLOW}. Unless a deadline is set, the body's time is added to the connection's.
     *
     * @param bodyTime the longest that the body takes. If that is more than the operator allows, 10 s by default, the transaction is
     *     refused without running it
     * @param outline quickly reads and writes the objects that the body will, so that the turn can claim them. What it writes is
     *     thrown away, so any values will do
     */
    public TransactionOptions longRunning(Duration bodyTime, Consumer<Transaction> outline) {
        // Off by default, as it needs an outline and keeps other writers waiting. It lets a slow body commit among
        // quick rivals; that gain was not measured as a rate (journal/decisions/store/slow-holders.md). Turn it on for
        // a body that may take over a second on objects that others write.
        var said =
                new LongRunning(HawserBuilder.requirePositive(bodyTime, "bodyTime"), Objects.requireNonNull(outline));
        return new TransactionOptions(label, deadline, id, awaitsView, durableListener, afterTime, stageListener, said);
    }

    /** Reports a commit as soon as it is durable. A local read straight afterwards may not show it yet. */
    public TransactionOptions untilDurable() {
        // Off by default, as a caller expects to read its own write. It saves the wait for the view: under load in the
        // first version, 11.3 ms at the median against 26.5 (journal/runs/0.1.0/baseline.md). In the simulation, it now
        // saves an idle cluster only 8.3 ms against 8.9 (journal/bugs/views-against-real-time.md). Turn it on for a
        // writer that does not read back, above all on a slow link.
        return new TransactionOptions(
                label, deadline, id, false, durableListener, afterTime, stageListener, longRunning);
    }

    /**
     * Tells the listener the commit's time as soon as it is durable, before the outcome is reported. It is called on the
     * connection's own thread, and must not block.
     */
    public TransactionOptions onDurable(LongConsumer listener) {
        return new TransactionOptions(label, deadline, id, awaitsView, listener, afterTime, stageListener, longRunning);
    }

    /** Adds a listener that is told how long the transaction spends in each of its stages. */
    public TransactionOptions onStage(StageListener listener) {
        StageListener earlier = stageListener;
        StageListener all = earlier == null
                ? listener
                : (stage, nanos) -> {
                    try {
                        earlier.onStageEnded(stage, nanos);
                    } finally {
                        listener.onStageEnded(stage, nanos);
                    }
                };
        return new TransactionOptions(label, deadline, id, awaitsView, durableListener, afterTime, all, longRunning);
    }

    /** Returns the label, which is empty if none was given. */
    public String label() {
        return label;
    }

    /** Returns the deadline, or null for the connection's. */
    public @Nullable Duration deadline() {
        return deadline;
    }

    /** Returns the id to use, or null for a new one. */
    public @Nullable TransactionId id() {
        return id;
    }

    /** Returns whether a commit is reported only once this process's view holds it. */
    public boolean awaitsView() {
        return awaitsView;
    }

    /** Returns the time that the transaction is ordered after, or 0. */
    public long afterTime() {
        return afterTime;
    }

    /** Returns what it has said of being long, if anything. */
    public @Nullable LongRunning longRunning() {
        return longRunning;
    }

    /** Returns who is told of the stages, if anyone. */
    public @Nullable StageListener stageListener() {
        return stageListener;
    }

    /** Returns who is told of durability, if anyone. */
    public @Nullable LongConsumer durableListener() {
        return durableListener;
    }
}
