package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.Conflict;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call of {@code transact}. The loop and the thread that runs the body take turns with it: the loop hands it over
 * with {@link Caller#runAgain}, and gets the {@link Run} back through its inbox.
 */
final class Call {
    /** What the call is waiting for. */
    enum Stage {
        /** The sole use of its id, which another process minted. Its body has not run yet. */
        ADOPTING,
        /** The view to reach the time that it is ordered after. Its body has not run yet. */
        AWAITING_TOKEN,
        /** Its body, which runs or is about to. */
        RUNNING,
        /** A session with room for its attempt. Its body may not have run yet. */
        UNSENT,
        /** The answer to its attempt. This is the only stage in which its outcome can be unknown. */
        SENT,
        /** Other calls of this process that use the same keys. */
        IN_LINE,
        /** A place among the calls of this process that hunt for free keys in a share. */
        IN_LOBBY,
        AWAITING_TURN,
        /** The frames that came with its turn to be published. Until then a rerun would only lose again. */
        HELD_BACK,
        AWAITING_CHANGE,
        IN_DOUBT,
        /** The view to hold its commit. */
        COMMITTED,
        DONE
    }

    /** Whoever made the call, as the loop sees it. */
    interface Caller {
        void runAgain();

        /** Is {@link #runAgain} for one of many, whose threads the loop should not wake one by one. */
        default void runAgainWithOthers() {
            runAgain();
        }

        void end(Ending ending);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Call.class);

    final TxId id;
    final TransactionId publicId;
    final TransactionOptions options;
    final long startMicros;
    final long deadlineMicros;
    final Caller caller;

    // Written by the loop, and read by the next run.
    int nextAttempt = 1;
    long rank;

    // Written by the body's thread.
    volatile int runs;
    boolean knownToLoop;

    /** How long all its runs have spent in the body. */
    long bodyMicros;

    // The rest belongs to the loop.
    Stage stage = Stage.RUNNING;
    long stageSinceMicros;
    private boolean reported;

    /** How many runs had begun when the loop last asked for another. */
    int runsBefore;

    /** How long its slowest run took, the wait for a thread included. */
    long runMicros;

    /** How much of its last run was spent outside the body, waiting for the executor and then for the loop. */
    long threadWaitMicros;

    private long bodyMicrosBefore;

    /** The view's time when the loop first saw the call. It can only commit later than that. */
    long earliestTime;

    /** The last run's draft, kept only while its reads may have to be compared with a later view. */
    @Nullable
    Draft draft;

    @Nullable
    Submission submission;

    /** The size of the submission's message. It is here since the submission has left the cache by the time of the verdict. */
    int messageBytes;

    @Nullable
    Object value;

    /** Whether it has had its place in the window. Work that has been begun is finished ahead of new work. */
    boolean admitted;

    boolean waitedForRoom;

    /** Whether it takes up room in the window. */
    boolean takesRoom;

    long sentMicros;
    int copiesSent;
    long resendAtMicros;
    long commitTime;

    /** What other transactions last did to hold it up, if they have done anything. */
    @Nullable
    AbortReason obstacle;

    @Nullable
    Spot contested;

    final List<Line> lines = new ArrayList<>(4);
    int linesAwaited;

    /** Where it seeks, or waits to. */
    Lobbies.@Nullable Lobby lobby;

    /** The queue of {@link Crowds} in which it waits, or last waited. */
    @Nullable
    Object crowd;

    final Patience patience = new Patience();

    @Nullable
    Turn turn;

    /** Its place in the leaders' queues, once it has asked for a turn on some key. */
    KeptPlaces.@Nullable Place place;

    Requests.@Nullable Request adoption;

    Call(TxId id, TransactionOptions options, long startMicros, long deadlineMicros, Caller caller) {
        this.id = id;
        this.publicId = TransactionIds.toPublic(id);
        this.options = options;
        this.startMicros = startMicros;
        this.deadlineMicros = deadlineMicros;
        this.caller = caller;
        stageSinceMicros = startMicros;
    }

    void onRunEnded(long nowMicros) {
        long tookMicros = nowMicros - stageSinceMicros;
        runMicros = Math.max(runMicros, tookMicros);
        threadWaitMicros = Math.max(0, tookMicros - (bodyMicros - bodyMicrosBefore));
        bodyMicrosBefore = bodyMicros;
        runsBefore = runs;
    }

    /** Returns how long its runs have spent in the body, the present one included. */
    long bodyMicrosAt(long nowMicros) {
        boolean isInBody = stage == Stage.RUNNING && runs > runsBefore;
        return bodyMicrosBefore + (isInBody ? nowMicros - stageSinceMicros : 0);
    }

    Submission submission() {
        return Objects.requireNonNull(submission);
    }

    boolean isInFlight() {
        return stage == Stage.SENT || stage == Stage.COMMITTED;
    }

    boolean holdsTurn() {
        return turn != null && turn.isHeld();
    }

    /** Tells the caller, unless it has been told already. */
    void report(Ending ending) {
        if (!reported) {
            reported = true;
            caller.end(ending);
        }
    }

    void tellDurable() {
        LongConsumer listener = options.durableListener();
        try {
            if (listener != null) {
                listener.accept(commitTime);
            }
        } catch (RuntimeException failure) {
            LOG.error("The listener for the durability of transaction {} failed", publicId, failure);
        }
    }

    @SuppressWarnings("NullAway") // The value is of the body's type, which may include null.
    Ending committed(Outcome.Visibility visibility) {
        return Ending.of(new Outcome.Committed<@Nullable Object>(publicId, commitTime, runs, visibility, value));
    }

    Ending aborted(AbortReason reason) {
        Conflict conflict = contested == null
                ? null
                : new Conflict(contested.share.name(), CollectionKey.describe(contested.key), options.label());
        return Ending.of(new Outcome.Aborted<>(publicId, reason, runs, conflict));
    }

    Ending refused(RefusalReason reason, String advice) {
        return Ending.of(new Outcome.Refused<>(publicId, reason, advice));
    }

    Ending refused(Problem problem) {
        return refused(Problems.toRefusal(problem), problem.text());
    }

    /** Ends the call for a denial that no rerun would cure. */
    Ending denied(Denial.Reason reason) {
        return switch (reason) {
            case GUARD_FAILED ->
                aborted(
                        contested != null && submission().bounds(contested)
                                ? AbortReason.OUT_OF_BOUNDS
                                : AbortReason.GUARD_FAILED);
            case FENCED -> aborted(AbortReason.FENCED);
            case OBJECT_TOO_LARGE ->
                refused(
                        RefusalReason.TOO_LARGE,
                        "An update would take %s past the limit of %,d bytes. Split it into several objects."
                                .formatted(
                                        contested == null ? "an object" : CollectionKey.describe(contested.key),
                                        Fields.MAX_OBJECT_BYTES));
            case TOO_MUCH_WORK ->
                refused(
                        RefusalReason.TOO_LARGE,
                        "Its moves in lists, its updates or its guards go through too much data at once. Split it into several transactions.");
            case CLUSTER_FULL ->
                refused(
                        RefusalReason.CLUSTER_FULL,
                        "It would grow the data, and a server's memory is full. Delete some data, or ask the operator for more room.");
            case ID_UNUSABLE ->
                refused(RefusalReason.INVALID, "Its id has been used before, or is too old. Run it with a new id.");
            default ->
                refused(
                        RefusalReason.INVALID,
                        "Its id or snapshot is from a time that this cluster has not reached. Run it with a new id.");
        };
    }
}
