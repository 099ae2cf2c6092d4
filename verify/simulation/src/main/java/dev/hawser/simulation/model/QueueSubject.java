package dev.hawser.simulation.model;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedQueue;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayDeque;
import java.util.Deque;

/** A queue that is often empty, which is when consumers conflict with producers. */
public record QueueSubject(String share) implements Subject<Deque<Long>> {
    @Override
    public Deque<Long> empty() {
        return new ArrayDeque<>();
    }

    @Override
    public Deque<Long> copy(Deque<Long> state) {
        return new ArrayDeque<>(state);
    }

    @Override
    public Object read(ReadContext context, Share handle) {
        return queue(handle).values(context);
    }

    @Override
    public Operation<Deque<Long>> draw(Dice dice, long value) {
        return switch (dice.between(0, 9)) {
            case 0 ->
                new Operation<>(this, "peek", (tx, handle) -> queue(handle).peek(tx), Deque::peek);
            case 1 -> readAll();
            case 2 ->
                new Operation<>(this, "take", (tx, handle) -> queue(handle).take(tx), Deque::poll);
            case 3, 4, 5 ->
                new Operation<>(this, "poll", (tx, handle) -> queue(handle).poll(tx), Deque::poll);
            default -> enqueue(value);
        };
    }

    Operation<Deque<Long>> enqueue(long value) {
        return Operation.blind(
                this, "enqueue " + value, (tx, handle) -> queue(handle).append(tx, value), state -> state.add(value));
    }

    private static SharedQueue<Long> queue(Share handle) {
        return handle.queue("jobs", Long.class);
    }
}
