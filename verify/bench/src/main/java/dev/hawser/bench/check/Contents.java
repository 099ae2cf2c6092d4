package dev.hawser.bench.check;

import dev.hawser.Snapshot;
import dev.hawser.bench.workload.Container;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Note;
import dev.hawser.bench.workload.Slot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** One share, read out of a view. Each map iterates in its collection's own order. */
public record Contents(
        int share, Map<Integer, Container> containers, Map<Integer, Slot> slots, List<Map<?, Note>> notes, long lifts) {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    public static Contents read(int share, Holdings holdings, Snapshot view) {
        return new Contents(
                share,
                holdings.containers().entries(view),
                holdings.slots().entries(view),
                List.of(
                        holdings.entries().entries(view),
                        holdings.notes().entries(view),
                        holdings.jobs().entries(view)),
                holdings.lifts().get(view));
    }

    /** Returns the sum of all tallies. */
    public long tally() {
        return lifts
                + containers.values().stream().mapToLong(Container::tally).sum()
                + notes.stream()
                        .flatMap(map -> map.values().stream())
                        .mapToLong(Note::tally)
                        .sum();
    }

    /** Returns a hash of every key and field, and of their order. */
    public long digest() {
        long hash = lifts;
        for (Map.Entry<Integer, Container> entry : containers.entrySet()) {
            Container container = entry.getValue();
            hash = mix(mix(mix(hash, entry.getKey()), container.place()), container.tally());
            hash = mix(mix(hash, Arrays.hashCode(container.status())), Arrays.hashCode(container.payload()));
        }
        for (Map.Entry<Integer, Slot> entry : slots.entrySet()) {
            Slot slot = entry.getValue();
            hash = mix(mix(mix(hash, entry.getKey()), slot.container()), Arrays.hashCode(slot.payload()));
        }
        for (Map<?, Note> map : notes) {
            for (Map.Entry<?, Note> entry : map.entrySet()) {
                Note note = entry.getValue();
                hash = mix(mix(mix(hash, entry.getKey().hashCode()), note.tally()), Arrays.hashCode(note.payload()));
            }
        }
        return hash;
    }

    private static long mix(long hash, long value) {
        return Long.rotateLeft((hash ^ value) * MULTIPLIER, 29) + 1;
    }
}
