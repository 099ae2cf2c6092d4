package dev.hawser.bench.workload.peak;

import dev.hawser.ReadContext;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.bench.workload.Container;
import dev.hawser.bench.workload.Hints;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Job;
import dev.hawser.bench.workload.Note;
import dev.hawser.bench.workload.SimulatedProcess;
import dev.hawser.bench.workload.Slot;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Makes one process's transactions, a method for each class. */
record PortWork(Port port, SimulatedProcess process, Window window, int berth) {
    static final String HOT_HEADER = "hotHeader";

    Job status(RandomGenerator random) {
        int yard = window.pick(random, 1)[0];
        Holdings holdings = process.holdings(yard);
        long amount = Job.randomAmount(random);
        var number = new AtomicInteger(Slot.NO_CONTAINER);
        return new Job("status", yard, amount, tx -> {
            Container container = null;
            while (container == null) {
                if (number.get() == Slot.NO_CONTAINER) {
                    number.set(pickContainer(tx.unchecked(), holdings, random));
                }
                container = holdings.containers().get(tx, number.get());
                if (container == null) {
                    number.set(Slot.NO_CONTAINER);
                }
            }
            holdings.containers().put(tx, number.get(), container.withNewStatus(amount));
        });
    }

    Job localMove(RandomGenerator random) {
        int yard = window.pick(random, 1)[0];
        var move = new Move(port, process, random, yard, yard);
        long amount = Job.randomAmount(random);
        return new Job("localMove", yard, amount, tx -> move.run(tx, amount));
    }

    Job crossMove(RandomGenerator random) {
        int[] yards = window.pick(random, 2);
        return crossMove(yards[0], yards[1], random);
    }

    private Job crossMove(int one, int other, RandomGenerator random) {
        var move = new Move(port, process, random, one, other);
        long amount = Job.randomAmount(random);
        return new Job("crossMove", List.of(one, other), move::addTo, tx -> move.run(tx, amount));
    }

    /** Moves a container between this port's yard and one of some shares of the next port's. */
    Job crossMoveTo(List<Integer> foreignYards, RandomGenerator random) {
        int own = window.pick(random, 1)[0];
        return crossMove(own, foreignYards.get(random.nextInt(foreignYards.size())), random);
    }

    Job fiveShares(RandomGenerator random) {
        int[] yards = window.pick(random, 4);
        var first = new Move(port, process, random, yards[0], yards[1]);
        var second = new Move(port, process, random, yards[2], yards[3]);
        SharedMap<Integer, Note> entries = process.holdings(berth).entries();
        int entry = random.nextInt(Port.ENTRIES);
        long amount = Job.randomAmount(random);
        Consumer<Job.Tallies> growth = tallies -> {
            first.addTo(tallies);
            second.addTo(tallies);
            tallies.add(berth, amount);
        };
        return new Job("fiveShares", List.of(yards[0], yards[1], yards[2], yards[3], berth), growth, tx -> {
            first.run(tx, amount);
            second.run(tx, amount);
            entries.put(tx, entry, entries.require(tx, entry).rewritten(amount));
        });
    }

    Job hotEntry(RandomGenerator random) {
        int entry = random.nextInt(Port.ENTRIES);
        long amount = Job.randomAmount(random);
        return new Job("hotEntry", berth, amount, tx -> editAmongNeighbours(tx, entry, amount));
    }

    Job hotMove(RandomGenerator random) {
        int yard = window.pick(random, 1)[0];
        var move = new Move(port, process, random, yard, berth);
        int entry = random.nextInt(Port.ENTRIES);
        long amount = Job.randomAmount(random);
        Consumer<Job.Tallies> growth = tallies -> {
            move.addTo(tallies);
            tallies.add(berth, amount);
        };
        return new Job("hotMove", List.of(berth, yard), growth, tx -> {
            editAmongNeighbours(tx, entry, amount);
            move.run(tx, amount);
        });
    }

    Job hotHeader(RandomGenerator random) {
        SharedMap<String, Note> notes = process.holdings(berth).notes();
        long amount = Job.randomAmount(random);
        return new Job(
                HOT_HEADER,
                berth,
                amount,
                tx -> notes.put(
                        tx, Holdings.HEADER, notes.require(tx, Holdings.HEADER).rewritten(amount)));
    }

    private void editAmongNeighbours(Transaction tx, int entry, long amount) {
        SharedMap<Integer, Note> entries = process.holdings(berth).entries();
        entries.require(tx, Math.floorMod(entry - 1, Port.ENTRIES));
        entries.require(tx, Math.floorMod(entry + 1, Port.ENTRIES));
        entries.put(tx, entry, entries.require(tx, entry).rewritten(amount));
    }

    private int pickContainer(ReadContext view, Holdings holdings, RandomGenerator random) {
        while (true) {
            Slot slot = Hints.peek(holdings.slots(), view, Area.YARD.pickSlot(random));
            if (slot != null && !slot.isEmpty()) {
                return slot.container();
            }
        }
    }
}
