package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KnownFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The keys of one share whose objects a run removes or replaces without having read them, each with the fields that its program knows. */
final class BlindRemovals {
    private static final int MOST_KEYS_READ = 10_000;
    private static final byte[] NOTHING_KNOWN = KnownFields.ofRecord().encode();

    private final List<Key> keys = new ArrayList<>(2);
    private final List<KnownFields> trees = new ArrayList<>(2);

    void add(Key key, KnownFields known) {
        keys.add(key);
        trees.add(known);
    }

    /** Returns what must count as read if the cluster cannot check the guards. Very many keys would take a run over the limit on its size. */
    List<? extends Span> spans() {
        return keys.size() <= MOST_KEYS_READ
                ? keys
                : keys.stream()
                        .map(key -> Objects.requireNonNull(CollectionKey.owning(key))
                                .range())
                        .distinct()
                        .toList();
    }

    /** Returns one guard for each collection that needs it. If the run has used two types for one, any later write of its keys conflicts. */
    List<Guard> guards(Predicate<Key> isRead) {
        Map<Key, byte[]> byPrefix = new LinkedHashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            if (!isRead.test(keys.get(i))) {
                byPrefix.merge(
                        Objects.requireNonNull(CollectionKey.owning(keys.get(i)))
                                .prefix(),
                        trees.get(i).encode(),
                        (one, other) -> Arrays.equals(one, other) ? one : NOTHING_KNOWN);
            }
        }
        List<Guard> guards = new ArrayList<>(byPrefix.size());
        byPrefix.forEach((prefix, tree) -> guards.add(new Guard.OnlyKnownFields(prefix, tree)));
        return guards;
    }
}
