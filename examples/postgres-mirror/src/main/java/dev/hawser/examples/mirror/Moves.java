package dev.hawser.examples.mirror;

import dev.hawser.FeedChange;
import dev.hawser.MappingException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Supplier;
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

    void add(FeedChange change) {
        if (change.kind() != FeedChange.Kind.MAP || !change.collection().equals("slots")) {
            return;
        }
        String before = numberIn(change.beforeJson(), () -> change.before(Mirror.Container.class));
        String after = numberIn(change.afterJson(), () -> change.after(Mirror.Container.class));
        String slot = slot(change.share(), change.key());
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

    /** A value without a number must not stop the mirror, and goes by its JSON. */
    private static @Nullable String numberIn(@Nullable String json, Supplier<Mirror.@Nullable Container> value) {
        if (json == null) {
            return null;
        }
        try {
            return escape(Objects.requireNonNullElse(
                    Objects.requireNonNull(value.get()).number(), json));
        } catch (MappingException noContainer) {
            return escape(json);
        }
    }
}
