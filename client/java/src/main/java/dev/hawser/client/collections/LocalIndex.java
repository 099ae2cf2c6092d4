package dev.hawser.client.collections;

import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.ReadOnly;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Projection} whose rows are found by their attribute. */
final class LocalIndex<A, K, V> implements Index<A, K, V> {
    private final StoredMap<K, V> map;
    private final Function<? super V, ? extends @Nullable A> attributeOf;
    private final boolean skipsUnreadable;
    private final Map<Object, Set<Key>> keysByAttribute = new HashMap<>();
    private final Projection<K, V, List<Object>> projection;

    LocalIndex(StoredMap<K, V> map, Function<? super V, ? extends @Nullable A> attributeOf, boolean skipsUnreadable) {
        this.skipsUnreadable = skipsUnreadable;
        this.map = map;
        this.attributeOf = attributeOf;
        projection = new Projection<>(map, "index", this::add, this::remove);
    }

    @Override
    public Map<K, V> find(ReadContext context, A attribute) {
        ShareReader reader = map.reader(context);
        reader.dependOn(map.keys.range());
        Map<K, V> entries = new LinkedHashMap<>();
        for (Key stored : lookUp(reader.pages(), attribute, Integer.MAX_VALUE, true)) {
            K key = map.keysIn(reader).at(stored);
            map.addTo(entries, key, map.require(context, key));
        }
        return ReadOnly.map(entries);
    }

    @Override
    public Map.@Nullable Entry<K, V> findAny(ReadContext context, A attribute) {
        ShareReader reader = map.reader(context);
        reader.base().requireOpen(map.keys.range());
        reader.load(Selection.of(map.keys.range()));
        List<Key> found = lookUp(reader.pages(), attribute, 1, false);
        if (found.isEmpty()) {
            reader.dependOn(map.keys.range());
            lookUp(reader.pages(), attribute, 0, true);
            return null;
        }
        K key = map.keysIn(reader).at(found.get(0));
        return Map.entry(key, map.require(context, key));
    }

    @Override
    public synchronized Map<K, MappingException> unreadable(ReadContext context) {
        ShareReader reader = map.reader(context);
        reader.dependOn(map.keys.range());
        projection.moveTo(reader.pages());
        Map<K, MappingException> failures = new LinkedHashMap<>();
        projection.unreadable.forEach(
                (key, failure) -> failures.put(map.keysIn(reader).at(key), failure));
        return ReadOnly.map(failures);
    }

    @Override
    public Index<A, K, V> skippingUnreadable() {
        return skipsUnreadable ? this : new LocalIndex<>(map, attributeOf, true);
    }

    private synchronized List<Key> lookUp(Pages version, A attribute, int limit, boolean mustBeAll) {
        projection.moveTo(version);
        if (mustBeAll && !skipsUnreadable) {
            projection.requireAllReadable();
        }
        return Attributes.comparables(attribute).stream()
                .flatMap(sought ->
                        keysByAttribute.getOrDefault(sought, Set.of()).stream().limit(limit))
                .sorted()
                .distinct()
                .limit(limit)
                .toList();
    }

    private @Nullable List<Object> add(Key key, V value) {
        List<Object> attributes = Attributes.comparables(attributeOf.apply(value));
        for (Object attribute : attributes) {
            keysByAttribute.computeIfAbsent(attribute, any -> new TreeSet<>()).add(key);
        }
        return attributes.isEmpty() ? null : attributes;
    }

    private void remove(Key key, List<Object> attributes) {
        for (Object attribute : attributes) {
            Set<Key> keys = keysByAttribute.get(attribute);
            if (keys != null && keys.remove(key) && keys.isEmpty()) {
                keysByAttribute.remove(attribute);
            }
        }
    }
}
