package dev.hawser.examples.mirror;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Pairs the departures and arrivals of one commit, in texts that PostgreSQL can hold. */
final class Moves {
    record Move(
            String container,
            @Nullable String from,
            @Nullable String to) {}

    private record Slots(Queue<String> left, Queue<String> taken) {}

    private final Map<String, Slots> byContainer = new TreeMap<>();

    /** No column can hold a NUL. */
    static String escape(String text) {
        return text.replace("\\", "\\\\").replace("\0", "\\0");
    }

    static String slot(String yard, String key) {
        return escape(yard).replace(":", "\\:") + ":" + escape(key);
    }

    void add(Commit.Change change) {
        String before = change.before() == null ? null : escape(change.before());
        String after = change.after() == null ? null : escape(change.after());
        String slot = slot(change.yard(), change.key());
        if (before != null && !before.equals(after)) {
            leave(before, slot);
        }
        if (after != null && !after.equals(before)) {
            slotsOf(after).taken.add(slot);
        }
    }

    void leave(String container, String slot) {
        slotsOf(container).left.add(slot);
    }

    /** Returns the moves, and forgets them. */
    List<Move> drain() {
        List<Move> moves = new ArrayList<>();
        byContainer.forEach((container, slots) -> {
            while (!slots.left.isEmpty() || !slots.taken.isEmpty()) {
                moves.add(new Move(container, slots.left.poll(), slots.taken.poll()));
            }
        });
        return moves;
    }

    private Slots slotsOf(String container) {
        return byContainer.computeIfAbsent(container, unused -> new Slots(new ArrayDeque<>(), new ArrayDeque<>()));
    }
}
