package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.server.peers.ConsumerChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The consumers of the history, which are a part of group 1's state. Any thread may read them. */
public final class Consumers {
    private final Map<String, ConsumerEntry> byName = new ConcurrentSkipListMap<>();

    /** Applies a change from the batch with this index. */
    public void apply(ConsumerChange change, long index) {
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
                && kept.serial() == asked.serial()
                && (change.byAdmin() || kept.owner() == asked.owner())) {
            if (change.kind() == ConsumerChange.Kind.REMOVE) {
                byName.remove(kept.name());
            } else if (change.kind() == ConsumerChange.Kind.KEEP_POSITION
                    || kept.position().isTentative()) {
                byName.put(kept.name(), kept.at(kept.position().max(asked.position())));
            }
        }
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

    public void write(ByteWriter out) {
        out.writeList(all(), ConsumerEntry::write);
    }

    public void load(ByteReader in) {
        in.readList(ConsumerEntry::read).forEach(entry -> byName.put(entry.name(), entry));
    }
}
