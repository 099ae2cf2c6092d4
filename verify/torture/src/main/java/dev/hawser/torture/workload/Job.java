package dev.hawser.torture.workload;

import dev.hawser.Outcome;
import dev.hawser.ShareNotOpenException;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.Append;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One transaction, which reads some lists and appends to others, recorded from its start to its outcome. */
final class Job {
    private static final int BALLAST_OBJECT_BYTES = 64 << 10;

    private final Witness witness;
    private final List<ListId> toRead;
    private final List<ListId> toAppend;
    private final int ballastObjects;
    private final LongSupplier uniqueValues;
    private final TransactionId id;

    /** Prepares one that, if it appends, also writes so many large objects that nobody reads. */
    Job(Witness witness, List<ListId> toRead, List<ListId> toAppend, int ballastObjects, LongSupplier uniqueValues) {
        this.witness = witness;
        this.toRead = toRead;
        this.toAppend = toAppend;
        this.ballastObjects = ballastObjects;
        this.uniqueValues = uniqueValues;
        this.id = witness.hawser().newTransactionId();
    }

    /** Starts it. The future completes once its outcome has been recorded. */
    CompletableFuture<?> start(TransactionOptions options) {
        witness.record(new Event.Began(witness.name(), System.nanoTime(), id.toString()));
        tellIfWriter(Notice.Kind.BEGAN);
        // The earlier a commit is recorded as confirmed, the less room stale reads have to hide in.
        TransactionOptions all = options.withId(id).onDurable(time -> recordEnd(Fate.COMMITTED, time, false));
        return witness.hawser()
                .runAsync(all, this::attempt)
                .thenAccept(this::end)
                .exceptionally(this::endInFailure);
    }

    private void attempt(Transaction tx) {
        List<Read> reads = new ArrayList<>();
        List<Append> appends = new ArrayList<>();
        try {
            for (ListId list : toRead) {
                reads.add(Read.of(list, Lists.read(tx, Lists.in(witness.share(list.share())), list)));
            }
            for (ListId list : toAppend) {
                SharedMap<String, Lists.Values> lists = Lists.in(witness.share(list.share()));
                List<Long> values = new ArrayList<>(Lists.read(tx, lists, list));
                reads.add(Read.of(list, values));
                long value = uniqueValues.getAsLong();
                values.add(value);
                lists.put(tx, list.key(), new Lists.Values(values));
                appends.add(new Append(list, value));
            }
            appends.stream().findFirst().ifPresent(first -> addBallast(tx, first));
        } finally {
            // A run that the library cuts short must have read a consistent snapshot too.
            witness.record(new Event.Attempted(
                    witness.name(), System.nanoTime(), id.toString(), tx.snapshotTime(), reads, appends));
        }
    }

    private void addBallast(Transaction tx, Append beside) {
        SharedMap<Integer, byte[]> ballast =
                witness.share(beside.list().share()).map("ballast", Integer.class, byte[].class);
        for (int key = 0; key < ballastObjects; key++) {
            byte[] bytes = new byte[BALLAST_OBJECT_BYTES];
            new SplittableRandom(beside.value()).nextBytes(bytes);
            ballast.put(tx, key, bytes);
        }
    }

    private void end(Outcome<?> outcome) {
        if (outcome instanceof Outcome.Committed<?> committed) {
            recordEnd(Fate.COMMITTED, committed.time(), committed.inView());
            tellIfWriter(Notice.Kind.COMMITTED);
        } else if (outcome instanceof Outcome.Aborted) {
            recordEnd(Fate.ABORTED, 0, false);
            tellIfWriter(Notice.Kind.ABORTED);
        } else if (outcome instanceof Outcome.Refused) {
            recordEnd(Fate.REFUSED, 0, false);
            tellIfWriter(Notice.Kind.REFUSED);
        } else {
            recordEnd(Fate.UNKNOWN, 0, false);
            tellIfWriter(Notice.Kind.UNKNOWN);
            if (!toAppend.isEmpty()) {
                // Once is enough: the point is that this answer agrees with the referee's.
                var unused = witness.resolve(id);
            }
        }
    }

    private @Nullable Void endInFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof ShareNotOpenException) {
            recordEnd(Fate.ABORTED, 0, false);
            tellIfWriter(Notice.Kind.ABORTED);
        } else {
            Notice.fail(failure);
        }
        return null;
    }

    private void recordEnd(Fate fate, long time, boolean inView) {
        witness.record(new Event.Ended(witness.name(), System.nanoTime(), id.toString(), fate, time, inView));
    }

    private void tellIfWriter(Notice.Kind kind) {
        if (!toAppend.isEmpty()) {
            Notice.tell(kind, id);
        }
    }
}
