package dev.hawser.simulation.model;

import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.Transaction;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An ordered list of a few elements, all of whose changes of order are blind. */
record ListSubject(String share) implements Subject<List<Map.Entry<String, Long>>> {
    private static final List<String> IDS = List.of("a", "b", "c", "d", "e", "f");

    @Override
    public List<Map.Entry<String, Long>> empty() {
        return new ArrayList<>();
    }

    @Override
    public List<Map.Entry<String, Long>> copy(List<Map.Entry<String, Long>> state) {
        return new ArrayList<>(state);
    }

    @Override
    public Object read(ReadContext context, Share handle) {
        return list(handle).entries(context).entrySet();
    }

    @Override
    public Operation<List<Map.Entry<String, Long>>> draw(Dice dice, long value) {
        List<String> pair = dice.some(2, IDS);
        String id = pair.get(0);
        String anchor = pair.get(1);
        Map.Entry<String, Long> element = Map.entry(id, value);
        return switch (dice.between(0, 6)) {
            case 0 -> readAll();
            case 1 ->
                Operation.blind(
                        this,
                        "append " + element,
                        (tx, handle) -> without(id, tx, handle).append(tx, id, value),
                        state -> insert(state, element, "", 0));
            case 2 ->
                Operation.blind(
                        this,
                        "insert " + element + " before " + anchor,
                        (tx, handle) -> without(id, tx, handle).insertBefore(tx, anchor, id, value),
                        state -> insert(state, element, anchor, 0));
            case 3 ->
                Operation.blind(
                        this,
                        "insert " + element + " after " + anchor,
                        (tx, handle) -> without(id, tx, handle).insertAfter(tx, anchor, id, value),
                        state -> insert(state, element, anchor, 1));
            case 4 ->
                Operation.blind(
                        this,
                        "move " + id + " before " + anchor,
                        (tx, handle) -> list(handle).moveBefore(tx, id, anchor),
                        state -> move(state, id, anchor, 0));
            case 5 ->
                Operation.blind(
                        this,
                        "move " + id + " after " + anchor,
                        (tx, handle) -> list(handle).moveAfter(tx, id, anchor),
                        state -> move(state, id, anchor, 1));
            default ->
                Operation.blind(
                        this, "remove " + id, (tx, handle) -> list(handle).remove(tx, id), state -> remove(state, id));
        };
    }

    private static void insert(
            List<Map.Entry<String, Long>> state, Map.Entry<String, Long> element, String anchor, int offset) {
        remove(state, element.getKey());
        int position = positionOf(state, anchor);
        state.add(position < 0 ? state.size() : position + offset, element);
    }

    private static void move(List<Map.Entry<String, Long>> state, String id, String anchor, int offset) {
        int position = positionOf(state, id);
        if (position >= 0 && positionOf(state, anchor) >= 0) {
            insert(state, state.get(position), anchor, offset);
        }
    }

    private static void remove(List<Map.Entry<String, Long>> state, String id) {
        state.removeIf(element -> element.getKey().equals(id));
    }

    private static int positionOf(List<Map.Entry<String, Long>> state, String id) {
        return state.stream().map(Map.Entry::getKey).toList().indexOf(id);
    }

    /** An insertion that follows a removal replaces the element, and is blind. */
    private static SharedList<Long> without(String id, Transaction tx, Share handle) {
        list(handle).remove(tx, id);
        return list(handle);
    }

    private static SharedList<Long> list(Share handle) {
        return handle.list("schedule", Long.class);
    }
}
