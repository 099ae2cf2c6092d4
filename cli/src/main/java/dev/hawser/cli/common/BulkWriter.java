package dev.hawser.cli.common;

import dev.hawser.AbortReason;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.client.raw.RawTransaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs many large transactions, as many at once as the cluster takes. Each must be safe to repeat. */
public final class BulkWriter {
    private static final int SHARES_AT_ONCE = 256;

    /** The command and its gateway hold all of each share that is open. A larger share than this is filled alone. */
    private static final long BYTES_AT_ONCE = 8 << 20;

    private static final int MOST_IN_FLIGHT = 32;
    /** A turn ends with its commit, so asking for more than is needed costs others nothing. */
    private static final Duration LEAST_LONG_TURN = Duration.ofSeconds(5);

    private static final Duration REST_AFTER_OVERLOAD = Duration.ofSeconds(1);

    /** A server that stalls under the load seems to be away, as does one that fails over. Both are back within so many rests. */
    private static final int MOST_RESTS_IN_AN_OUTAGE = 10;

    /** Says that a unique index has refused a transaction. */
    public static final class DuplicateException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private DuplicateException(String message) {
            super(message);
        }
    }

    /** Says that the servers have turned a transaction away even when it came alone. Smaller ones may pass. */
    public static final class OverloadException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private OverloadException(String message) {
            super(message);
        }
    }

    private static final class TooSlowException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private TooSlowException(String message) {
            super(message);
        }
    }

    private record Work(
            TransactionOptions options, Consumer<RawTransaction> body, Consumer<DuplicateException> onDuplicate) {}

    private record Call(Work work, CompletableFuture<Outcome<Boolean>> outcome) {}

    private final Hawser hawser;
    private final String job;
    private final Deque<Call> inFlight = new ArrayDeque<>();
    private final Deque<Map.Entry<Long, Runnable>> actions = new ArrayDeque<>();
    private long submitted;
    private int mostInFlight = MOST_IN_FLIGHT;

    /** The job, such as "restore", labels the transactions and is named in errors. */
    public BulkWriter(Hawser hawser, String job) {
        this.hawser = hawser;
        this.job = job;
    }

    /** Returns the end of the shares that are filled together, from this one on. */
    public static int endOfBatch(long[] sizes, int from) {
        int to = from + 1;
        long bytes = sizes[from];
        while (to < Math.min(sizes.length, from + SHARES_AT_ONCE) && bytes + sizes[to] <= BYTES_AT_ONCE) {
            bytes += sizes[to++];
        }
        return to;
    }

    public void submit(Consumer<RawTransaction> body) {
        submit(body, BulkWriter::stop);
    }

    /** If a unique index refuses the transaction, the handler is told, on this thread. */
    public void submit(Consumer<RawTransaction> body, Consumer<DuplicateException> onDuplicate) {
        submit(new Work(TransactionOptions.labelled(job).untilDurable(), body, onDuplicate));
    }

    /**
     * Waits until the transaction has committed and later ones see it, and returns the result of the run that has committed. If other writers
     * beat it, and an ordinary turn is too short for its body, it asks for a long one.
     */
    public <T> T call(Function<RawTransaction, T> body) {
        var result = new AtomicReference<T>();
        var longestNanos = new AtomicLong();
        Consumer<RawTransaction> timed = tx -> {
            long start = System.nanoTime();
            result.set(body.apply(tx));
            longestNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
        };
        TransactionOptions options = TransactionOptions.labelled(job);
        try {
            submit(new Work(options, timed, BulkWriter::stop));
            awaitAll();
        } catch (TooSlowException beaten) {
            Duration bodyTime = Duration.ofNanos(Math.max(LEAST_LONG_TURN.toNanos(), 2 * longestNanos.get()));
            submit(new Work(
                    options.longRunning(bodyTime, tx -> timed.accept((RawTransaction) tx)), timed, BulkWriter::stop));
            awaitAll();
        }
        return Objects.requireNonNull(result.get());
    }

    private static void stop(DuplicateException duplicate) {
        throw duplicate;
    }

    private void submit(Work work) {
        awaitInFlight(mostInFlight - 1);
        inFlight.add(start(work));
        submitted++;
        runDueActions();
    }

    /** Runs the action, on this thread, at some time after all transactions so far have committed. */
    public void then(Runnable action) {
        actions.add(Map.entry(submitted, action));
        runDueActions();
    }

    private void runDueActions() {
        while (!actions.isEmpty() && actions.element().getKey() <= submitted - inFlight.size()) {
            actions.remove().getValue().run();
        }
    }

    public void awaitAll() {
        awaitInFlight(0);
        runDueActions();
    }

    private Call start(Work work) {
        return new Call(work, hawser.transactAsync(work.options, tx -> {
            work.body.accept((RawTransaction) tx);
            return true;
        }));
    }

    private void awaitInFlight(int most) {
        while (inFlight.size() > most) {
            if (metOverload(inFlight.element())) {
                slowDown();
            } else {
                requireCommitted(inFlight.remove());
            }
        }
    }

    /** Servers take less at once the less memory they have left. Only a transaction that is turned away when it comes alone stops the job. */
    private void slowDown() {
        mostInFlight = Math.max(1, mostInFlight / 2);
        List<Call> turnedAway = new ArrayList<>();
        while (!inFlight.isEmpty()) {
            Call call = inFlight.remove();
            if (metOverload(call)) {
                turnedAway.add(call);
            } else {
                requireCommitted(call);
            }
        }
        LockSupport.parkNanos(REST_AFTER_OVERLOAD.toNanos());
        turnedAway.forEach(call -> requireCommitted(runAlone(call.work)));
    }

    private Call runAlone(Work work) {
        Call call = start(work);
        for (int rests = 1; rests < MOST_RESTS_IN_AN_OUTAGE && metOutage(call); rests++) {
            LockSupport.parkNanos(REST_AFTER_OVERLOAD.toNanos());
            call = start(work);
        }
        return call;
    }

    private static boolean metOutage(Call call) {
        try {
            return call.outcome.join() instanceof Outcome.Refused<Boolean> refused
                    && refused.reason() == RefusalReason.UNAVAILABLE;
        } catch (CompletionException failed) {
            return false;
        }
    }

    private static boolean metOverload(Call call) {
        try {
            return call.outcome.join() instanceof Outcome.Refused<Boolean> refused
                    && (refused.reason() == RefusalReason.OVERLOADED || refused.reason() == RefusalReason.UNAVAILABLE);
        } catch (CompletionException failed) {
            return failed.getCause() instanceof UnavailableException;
        }
    }

    private void requireCommitted(Call call) {
        Outcome<Boolean> outcome;
        try {
            outcome = call.outcome.join();
        } catch (CompletionException failed) {
            Throwable cause = Objects.requireNonNullElse(failed.getCause(), failed);
            String message = "The " + job + " was stopped: " + cause.getMessage();
            throw new IllegalStateException(message, failed);
        }
        if (outcome instanceof Outcome.Refused<Boolean> refused && refused.reason() == RefusalReason.CLUSTER_FULL) {
            throw new IllegalStateException(
                    ("The data does not fit (CLUSTER_FULL). 'hawser status' names the servers that are full."
                                    + " Raise their 'memory' and restart them, and then run the %s again. Or use a cluster with more stores.")
                            .formatted(job));
        }
        if (outcome instanceof Outcome.Aborted<Boolean> aborted && aborted.reason() == AbortReason.DUPLICATE) {
            call.work.onDuplicate.accept(new DuplicateException(
                    "A unique index has stopped the %s, as another entry would get the same value as %s. Mend that, and run it again."
                            .formatted(job, Objects.toString(aborted.conflict(), "an earlier one"))));
        } else if (!(outcome instanceof Outcome.Committed)) {
            String message = "The " + job + " was interrupted: " + outcome + ". Run it again to go on.";
            if (outcome instanceof Outcome.Refused<Boolean> refused && refused.reason() == RefusalReason.OVERLOADED) {
                throw new OverloadException(message);
            } else if (outcome instanceof Outcome.Refused<Boolean> refused
                    && refused.reason() == RefusalReason.TOO_SLOW) {
                throw new TooSlowException(message);
            }
            throw new IllegalStateException(message);
        }
    }
}
