package dev.hawser.audit.client;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.ShareDeletedException;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs and resolves transactions on one connection, and records them. Any thread may use it. */
final class Clerk {
    static final Duration USUAL_DEADLINE = Duration.ofSeconds(10);

    private final Hawser hawser;
    private final String client;
    private final List<Block> blocks;
    private final Recorder recorder;
    private final AtomicLong runs = new AtomicLong();

    Clerk(Hawser hawser, String client, List<Block> blocks, Recorder recorder) {
        this.hawser = hawser;
        this.client = client;
        this.blocks = blocks;
        this.recorder = recorder;
    }

    Result run(Job job, long seed) {
        return run(job, seed, hawser.newTransactionId(), USUAL_DEADLINE);
    }

    Result run(Job job, long seed, TransactionId id, Duration deadline) {
        return run(job, seed, id, id.toString(), deadline);
    }

    /** Runs a transaction under an id that others use too. */
    Result runAsRival(long seed, TransactionId id, Duration deadline) {
        return run(Job.SIGN, seed, id, id + Event.USE_MARK + client + '.' + runs.incrementAndGet(), deadline);
    }

    /** Runs work that is no {@link Job}. The options must have a label. */
    Event.Ended run(TransactionOptions options, Duration deadline, Consumer<Calls> work) {
        TransactionId id = hawser.newTransactionId();
        return run(options.withId(id), id.toString(), deadline, work);
    }

    private Result run(Job job, long seed, TransactionId id, String recordedId, Duration deadline) {
        TransactionOptions options = TransactionOptions.labelled(job.name()).withId(id);
        if (Math.floorMod(seed, 3) == 0) {
            // The earliest report gives the next transaction the best chance to overtake this one.
            options = options.untilDurable();
        }
        return run(options, recordedId, deadline, calls -> {
                    Random dice = new Random(seed);
                    List<Block> shuffled = new ArrayList<>(blocks);
                    Collections.shuffle(shuffled, dice);
                    job.run(calls, shuffled, dice);
                })
                .result();
    }

    private Event.Ended run(TransactionOptions options, String recordedId, Duration deadline, Consumer<Calls> work) {
        boolean disconnected = hawser.state() == ConnectionState.DISCONNECTED;
        String job = Objects.toString(options.label());
        recorder.add(new Event.Began(recordedId, client, job, System.nanoTime(), deadline.toNanos(), disconnected));
        Event.Ended ended;
        try {
            ended = describe(
                    recordedId, hawser.tryTransact(options.withDeadline(deadline), tx -> body(recordedId, work, tx)));
        } catch (Job.GaveUp e) {
            ended = uncommitted(recordedId, Result.THREW, "");
        } catch (ShareDeletedException e) {
            ended = uncommitted(recordedId, Result.THREW, "DELETED");
        }
        recorder.add(ended);
        return ended;
    }

    static Result record(Recorder recorder, TransactionId id, Resolution resolution) {
        Result result = Result.UNKNOWN;
        long time = 0;
        if (resolution instanceof Resolution.Committed committed) {
            result = Result.COMMITTED;
            time = committed.time();
        } else if (resolution instanceof Resolution.NothingWritten) {
            result = Result.ABORTED;
        } else if (resolution instanceof Resolution.Expired) {
            result = Result.EXPIRED;
        }
        recorder.add(new Event.Resolved(id.toString(), result, time));
        return result;
    }

    private String body(String recordedId, Consumer<Calls> work, Transaction tx) {
        String stamp = client + '.' + runs.incrementAndGet();
        Calls calls = new Calls(tx, stamp);
        try {
            work.accept(calls);
            return stamp;
        } finally {
            recorder.add(new Event.Ran(recordedId, stamp, System.nanoTime(), tx.snapshotTime(), calls.steps()));
        }
    }

    private Event.Ended describe(String recordedId, Outcome<String> outcome) {
        if (outcome instanceof Outcome.Committed<String> committed) {
            return new Event.Ended(
                    recordedId,
                    System.nanoTime(),
                    Result.COMMITTED,
                    "",
                    committed.time(),
                    committed.inView(),
                    hawser.snapshot().time());
        } else if (outcome instanceof Outcome.Aborted<String> aborted) {
            return uncommitted(recordedId, Result.ABORTED, aborted.reason().name());
        } else if (outcome instanceof Outcome.Refused<String> refused) {
            return uncommitted(recordedId, Result.REFUSED, refused.reason() + ": " + refused.message());
        }
        return uncommitted(recordedId, Result.UNKNOWN, "");
    }

    private static Event.Ended uncommitted(String recordedId, Result result, String reason) {
        return new Event.Ended(recordedId, System.nanoTime(), result, reason, 0, false, 0);
    }
}
