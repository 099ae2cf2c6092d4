package dev.hawser.bench.workload;

import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Every process reads one object, changes it in the client and writes it back, as fast as it can.
 *
 * @param computed whether each instead has the leader add to the object's tally, and return that
 */
public record Storm(String run, int processes, boolean computed) implements Workload {
    private static final int OBJECT_BYTES = 1024;

    @Override
    public String prefix() {
        return "bench/storm-" + run + "/";
    }

    @Override
    public List<String> shares() {
        return List.of(prefix() + "object");
    }

    @Override
    public void load(Transaction tx, int share, Holdings holdings) {
        holdings.notes().put(tx, Holdings.HEADER, Note.ofSize(OBJECT_BYTES));
    }

    @Override
    public List<Integer> sharesOf(int process) {
        return List.of(0);
    }

    @Override
    public OptionalInt hotShare() {
        return OptionalInt.of(0);
    }

    @Override
    public int heapMibPerShare() {
        return 4;
    }

    @Override
    public void instruct(SimulatedProcess process) {
        SharedMap<String, Note> notes = process.holdings(0).notes();
        if (computed) {
            process.sendInTurn(random -> add(notes, Job.randomAmount(random)));
            return;
        }
        var newestTally = new AtomicLong();
        process.sendInTurn(random -> {
            long amount = Job.randomAmount(random);
            return new Job("rewrite", 0, amount, tx -> {
                Note object = notes.require(tx, Holdings.HEADER);
                if (object.tally() < newestTally.getAndSet(object.tally())) {
                    process.sawGoingBackwards("the shared object");
                }
                notes.put(tx, Holdings.HEADER, object.rewritten(amount));
            });
        });
    }

    private static Job add(SharedMap<String, Note> notes, long amount) {
        Update update = Update.add(Note.TALLY, amount).returning(Note.TALLY);
        var result = new AtomicReference<UpdateResult>();
        return new Job(
                "computed",
                List.of(0),
                tallies -> tallies.add(0, amount),
                tx -> result.set(notes.update(tx, Holdings.HEADER, update)),
                () -> Objects.requireNonNull(result.get()));
    }
}
