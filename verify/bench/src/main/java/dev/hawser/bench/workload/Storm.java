package dev.hawser.bench.workload;

import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;

/** Every process reads one object, changes it in the client and writes it back, as fast as it can. */
public record Storm(String run, int processes) implements Workload {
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
}
