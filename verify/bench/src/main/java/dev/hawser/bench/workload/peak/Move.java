package dev.hawser.bench.workload.peak;

import dev.hawser.ReadContext;
import dev.hawser.Transaction;
import dev.hawser.bench.workload.Container;
import dev.hawser.bench.workload.Hints;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Job;
import dev.hawser.bench.workload.SimulatedProcess;
import dev.hawser.bench.workload.Slot;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A move between two shares, or within one. It draws a slot in each until one is full and the other empty, and moves
 * whichever way that allows. A share that is fuller than usual therefore tends to lose containers, and none fills or
 * drains.
 *
 * <p>The search runs outside the transaction, which reads only the container and its two slots. A rerun keeps the slots
 * if the move is still possible.
 */
final class Move {
    private record Side(int share, Area area, Holdings holdings) {}

    private record Route(Side from, int fromSlot, Side to, int toSlot) {}

    private final RandomGenerator random;
    private final Side one;
    private final Side other;
    private @Nullable Route route;
    private long carriedTally;
    private long addedAmount;

    Move(Port port, SimulatedProcess process, RandomGenerator random, int oneShare, int otherShare) {
        this.random = random;
        this.one = new Side(oneShare, port.areaOf(oneShare), process.holdings(oneShare));
        this.other = new Side(otherShare, port.areaOf(otherShare), process.holdings(otherShare));
    }

    void run(Transaction tx, long amount) {
        while (route == null || !follow(route, tx, amount)) {
            route = draw(tx.unchecked());
        }
    }

    /** Tells what the last run did to the shares' tallies. A container takes its own along. */
    void addTo(Job.Tallies tallies) {
        Route taken = Objects.requireNonNull(route);
        tallies.add(taken.from.share, -carriedTally);
        tallies.add(taken.to.share, carriedTally + addedAmount);
    }

    private @Nullable Route draw(ReadContext view) {
        int oneSlot = one.area.pickSlot(random);
        int otherSlot = other.area.pickSlot(random);
        Slot first = Hints.peek(one.holdings.slots(), view, oneSlot);
        Slot second = Hints.peek(other.holdings.slots(), view, otherSlot);
        if (first == null || second == null || first.isEmpty() == second.isEmpty()) {
            return null;
        }
        Route drawn = second.isEmpty()
                ? new Route(one, oneSlot, other, otherSlot)
                : new Route(other, otherSlot, one, oneSlot);
        // A berth is emptier than the yard, and would become as full if every move towards it were taken.
        return random.nextDouble() < drawn.to.area.odds() / drawn.from.area.odds() ? drawn : null;
    }

    private boolean follow(Route route, Transaction tx, long amount) {
        Holdings from = route.from.holdings;
        Holdings to = route.to.holdings;
        Slot source = from.slots().require(tx, route.fromSlot);
        Slot target = to.slots().require(tx, route.toSlot);
        if (source.isEmpty() || !target.isEmpty()) {
            return false;
        }
        int number = source.container();
        Container container = from.containers().require(tx, number);
        if (container.place() != Slot.place(route.from.share, route.fromSlot)) {
            throw new IllegalStateException("container " + number + " is in a slot that its record does not name");
        }
        from.slots().put(tx, route.fromSlot, source.holding(Slot.NO_CONTAINER));
        to.slots().put(tx, route.toSlot, target.holding(number));
        if (route.from.share != route.to.share) {
            from.containers().delete(tx, number);
        }
        to.containers().put(tx, number, container.movedTo(Slot.place(route.to.share, route.toSlot), amount));
        carriedTally = container.tally();
        addedAmount = amount;
        return true;
    }
}
