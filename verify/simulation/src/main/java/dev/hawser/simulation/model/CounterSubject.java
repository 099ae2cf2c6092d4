package dev.hawser.simulation.model;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.simulation.world.Dice;
import java.util.concurrent.atomic.AtomicLong;

/** A counter that everyone keeps within the same bounds. */
record CounterSubject(String share, String name, long min, long max) implements Subject<AtomicLong> {
    @Override
    public AtomicLong empty() {
        return new AtomicLong();
    }

    @Override
    public AtomicLong copy(AtomicLong state) {
        return new AtomicLong(state.get());
    }

    @Override
    public Object read(ReadContext context, Share handle) {
        return counter(handle).get(context);
    }

    @Override
    public Operation<AtomicLong> draw(Dice dice, long value) {
        int amount = dice.between(1, 6);
        return switch (dice.between(0, 9)) {
            case 0 -> readAll();
            case 1 ->
                Operation.blind(
                        this,
                        "set " + name + " to " + amount,
                        (tx, handle) -> counter(handle).set(tx, amount),
                        state -> state.set(amount));
            default -> add(dice.chance(0.5) ? amount : -amount);
        };
    }

    private Operation<AtomicLong> add(long amount) {
        return Operation.blind(
                this,
                "add " + amount + " to " + name,
                (tx, handle) -> counter(handle).add(tx, amount),
                state -> {
                    long sum = state.addAndGet(amount);
                    if (sum < min || sum > max) {
                        throw new Operation.Rejected();
                    }
                });
    }

    private SharedCounter counter(Share handle) {
        return min == Long.MIN_VALUE
                ? handle.counter(name)
                : handle.counter(name).bounded(min, max);
    }
}
