package dev.hawser.bench.workload;

import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The MOVE workload of {@code peers/}: each process has every share open, and a number of moves in flight. All draw
 * from the same containers, so their moves can collide. A container's record stays in its home share. Of each share's 500
 * containers, 350 move inside it, and the others alternate between it and any other share. So 30% of moves touch two
 * shares, and no share fills up.
 */
public final class Moves implements Workload {
    private static final int FULL_SHARES = 400;
    private static final int CONTAINERS_PER_SHARE = 500;
    private static final int RESIDENTS_PER_SHARE = 350;
    private static final int SLOTS_PER_SHARE = 750;
    private static final int CONTAINER_BYTES = 150;
    private static final int SLOT_BYTES = 16;
    private static final double ZIPF_EXPONENT = 0.9;

    private final int shares;
    private final int processes;
    private final int inFlight;
    private final double[] cumulativeWeights;

    public Moves(double scale, int processes, int inFlight) {
        this.shares = Math.max(2, (int) Math.round(FULL_SHARES * scale));
        this.processes = processes;
        this.inFlight = inFlight;
        this.cumulativeWeights = new double[shares];
        double sum = 0;
        for (int share = 0; share < shares; share++) {
            sum += Math.pow(share + 1, -ZIPF_EXPONENT);
            cumulativeWeights[share] = sum;
        }
    }

    @Override
    public String prefix() {
        return "bench/moves-" + shares + "/";
    }

    @Override
    public List<String> shares() {
        return IntStream.range(0, shares).mapToObj(share -> prefix() + share).toList();
    }

    @Override
    public void load(Transaction tx, int share, Holdings holdings) {
        for (int slot = 0; slot < SLOTS_PER_SHARE; slot++) {
            int container = slot < CONTAINERS_PER_SHARE ? share * CONTAINERS_PER_SHARE + slot : Slot.NO_CONTAINER;
            holdings.slots().put(tx, slot, Slot.ofSize(SLOT_BYTES, container));
            if (container != Slot.NO_CONTAINER) {
                holdings.containers().put(tx, container, Container.ofSize(CONTAINER_BYTES, Slot.place(share, slot)));
            }
        }
    }

    @Override
    public int containers() {
        return shares * CONTAINERS_PER_SHARE;
    }

    @Override
    public int processes() {
        return processes;
    }

    @Override
    public List<Integer> sharesOf(int process) {
        return IntStream.range(0, shares).boxed().toList();
    }

    @Override
    public int heapMibPerShare() {
        return 10;
    }

    @Override
    public void instruct(SimulatedProcess process) {
        for (int i = 0; i < inFlight; i++) {
            process.sendInTurn(random -> {
                int found = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[shares - 1]));
                int home = found < 0 ? -found - 1 : found;
                long amount = Job.randomAmount(random);
                return new Job("move", home, amount, tx -> move(process, tx, random, home, amount));
            });
        }
    }

    /** Like the peers' driver, a rerun keeps the share and picks another container. */
    private void move(SimulatedProcess process, Transaction tx, RandomGenerator random, int home, long amount) {
        int index = random.nextInt(CONTAINERS_PER_SHARE);
        int number = home * CONTAINERS_PER_SHARE + index;
        SharedMap<Integer, Container> containers = process.holdings(home).containers();
        Container container = containers.require(tx, number);

        int fromShare = Slot.shareOf(container.place());
        int fromSlot = Slot.slotOf(container.place());
        SharedMap<Integer, Slot> sources = process.holdings(fromShare).slots();
        Slot source = sources.require(tx, fromSlot);
        if (source.container() != number) {
            throw new IllegalStateException("container " + number + " is not in the slot that its record names");
        }

        boolean leaves = index >= RESIDENTS_PER_SHARE && fromShare == home;
        int toShare = leaves ? (home + 1 + random.nextInt(shares - 1)) % shares : home;
        SharedMap<Integer, Slot> targets = process.holdings(toShare).slots();
        int toSlot = emptySlot(tx, targets, random);

        targets.put(tx, toSlot, targets.require(tx, toSlot).holding(number));
        sources.put(tx, fromSlot, source.holding(Slot.NO_CONTAINER));
        containers.put(
                tx,
                number,
                container.movedTo(Slot.place(toShare, toSlot), amount).withNewPayload());
    }

    /** Searches outside the transaction, so that the full slots passed on the way are not among its reads. */
    private static int emptySlot(Transaction tx, SharedMap<Integer, Slot> slots, RandomGenerator random) {
        while (true) {
            int slot = random.nextInt(SLOTS_PER_SHARE);
            Slot seen = Hints.peek(slots, tx.unchecked(), slot);
            if (seen != null && seen.isEmpty() && slots.require(tx, slot).isEmpty()) {
                return slot;
            }
        }
    }
}
