package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.peers.ConsumerChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The consumers of the history, which are a part of group 1's state. Any thread may read them. */
public final class Consumers {
    private final Map<String, ConsumerEntry> byName = new ConcurrentSkipListMap<>();

    /** For the names that were given up last, oldest first, a time that no reader had passed then. Only the group's thread uses it. */
    private final Map<String, Long> removedAt = new LinkedHashMap<>();

    /** Applies a change from the batch with this index and time. */
    public void apply(ConsumerChange change, long index, long time) {
        ConsumerEntry asked = change.entry();
        ConsumerEntry kept = byName.get(asked.name());
        boolean isNumbered = change.kind() == ConsumerChange.Kind.CREATE_NUMBERED;
        if (isNumbered || change.kind() == ConsumerChange.Kind.CREATE) {
            if (kept == null && hasRoomFor(change)) {
                byName.put(
                        asked.name(),
                        new ConsumerEntry(
                                asked.name(),
                                isNumbered ? asked.serial() : index,
                                asked.pattern(),
                                asked.owner(),
                                asked.identity(),
                                asked.position()));
            }
        } else if (kept != null
                && (kept.serial() == asked.serial()
                        || (asked.serial() == ConsumerEntry.BY_NAME && isUnambiguous(change)))
                && (change.byAdmin() || kept.owner() == asked.owner())) {
            if (change.kind() == ConsumerChange.Kind.REMOVE) {
                byName.remove(kept.name());
            } else if (change.kind() == ConsumerChange.Kind.REMOVE_AND_REMEMBER) {
                byName.remove(kept.name());
                removedAt.remove(kept.name());
                removedAt.put(kept.name(), time);
                if (removedAt.size() > ConsumerEntry.MAX_COUNT) {
                    removedAt.remove(removedAt.keySet().iterator().next());
                }
            } else if (change.kind() == ConsumerChange.Kind.KEEP_POSITION
                    || kept.position().isTentative()) {
                byName.put(kept.name(), kept.at(kept.position().max(asked.position())));
            }
        }
    }

    /** A position after an earlier consumer's removal cannot have been acknowledged for that one. */
    private boolean isUnambiguous(ConsumerChange change) {
        Long removed = removedAt.get(change.entry().name());
        return change.kind() == ConsumerChange.Kind.KEEP_POSITION
                ? removed == null || change.entry().position().time() > removed
                : change.kind() == ConsumerChange.Kind.REMOVE_AND_REMEMBER && removed == null;
    }

    private boolean hasRoomFor(ConsumerChange change) {
        long own = byName.values().stream()
                .filter(other -> other.owner() == change.entry().owner())
                .count();
        return byName.size() < ConsumerEntry.MAX_COUNT && (change.byAdmin() || own < ConsumerEntry.MAX_COUNT_PER_OWNER);
    }

    public List<ConsumerEntry> all() {
        return List.copyOf(byName.values());
    }

    /** Returns the consumer of this name if there is one, or all for the empty name. */
    public List<ConsumerEntry> named(String name) {
        return name.isEmpty() ? all() : Stream.ofNullable(byName.get(name)).toList();
    }

    /** A name that was given up is written as a consumer without a pattern. */
    public void write(ByteWriter out) {
        List<ConsumerEntry> entries = new ArrayList<>(all());
        removedAt.forEach(
                (name, time) -> entries.add(new ConsumerEntry(name, 0, "", 0, "", HistoryPosition.after(time))));
        out.writeList(entries, ConsumerEntry::write);
    }

    public void load(ByteReader in) {
        for (ConsumerEntry entry : in.readList(ConsumerEntry::read)) {
            if (entry.pattern().isEmpty()) {
                removedAt.put(entry.name(), entry.position().time());
            } else {
                byName.put(entry.name(), entry);
            }
        }
    }
}
