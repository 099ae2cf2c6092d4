package dev.hawser.client.collections;

import dev.hawser.Index;
import dev.hawser.ReadContext;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An index that describes one version of its share at a time, and moves to whichever version it is asked about by the
 * difference between the two. So it needs no feed of changes, costs nothing while unused, and cannot disagree with a
 * snapshot, however old, or with a transaction's own writes. It pins the last version that it was asked about.
 */
final class LocalIndex<A, K, V> implements Index<A, K, V> {
    private final StoredMap<K, V> map;
    private final Function<byte[], @Nullable A> attributeOf;
    private final Map<A, Set<Key>> keysByAttribute = new HashMap<>();
    private Pages indexed = Pages.EMPTY;

    LocalIndex(StoredMap<K, V> map, Function<byte[], @Nullable A> attributeOf) {
        this.map = map;
        this.attributeOf = attributeOf;
    }

    @Override
    public Map<K, V> find(ReadContext context, A attribute) {
        ShareReader reader = map.reader(context);
        reader.dependOn(map.keys.range());
        Map<K, V> entries = new LinkedHashMap<>();
        for (Key stored : lookUp(reader.pages(), attribute, Integer.MAX_VALUE)) {
            K key = map.keyAt(stored);
            entries.put(key, map.require(context, key));
        }
        return Collections.unmodifiableMap(entries);
    }

    @Override
    public Map.@Nullable Entry<K, V> findAny(ReadContext context, A attribute) {
        ShareReader reader = map.reader(context);
        List<Key> found = lookUp(reader.pages(), attribute, 1);
        if (found.isEmpty()) {
            reader.dependOn(map.keys.range());
            return null;
        }
        K key = map.keyAt(found.get(0));
        return Map.entry(key, map.require(context, key));
    }

    private synchronized List<Key> lookUp(Pages version, A attribute, int limit) {
        if (version != indexed) {
            moveTo(version);
        }
        return keysByAttribute.getOrDefault(attribute, Set.of()).stream()
                .limit(limit)
                .toList();
    }

    /** Calls the application's function before changing anything, so that an exception leaves the index whole. */
    private void moveTo(Pages version) {
        List<Move<A>> moves = new ArrayList<>();
        indexed.diff(version, map.keys.range(), key -> moves.add(new Move<A>(key, at(indexed, key), at(version, key))));
        for (Move<A> move : moves) {
            Set<Key> old = keysByAttribute.get(move.from());
            if (old != null && old.remove(move.key()) && old.isEmpty()) {
                keysByAttribute.remove(move.from());
            }
            if (move.to() != null) {
                keysByAttribute
                        .computeIfAbsent(move.to(), any -> new TreeSet<>())
                        .add(move.key());
            }
        }
        indexed = version;
    }

    private @Nullable A at(Pages version, Key key) {
        byte[] object = version.get(key);
        return object == null ? null : attributeOf.apply(object);
    }

    private record Move<A>(
            Key key, @Nullable A from, @Nullable A to) {}
}
