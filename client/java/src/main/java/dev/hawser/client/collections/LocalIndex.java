package dev.hawser.client.collections;

import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.ReadOnly;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
    private final Function<? super V, ? extends @Nullable A> attributeOf;
    private final boolean skipsUnreadable;
    private final Map<Object, Set<Key>> keysByAttribute = new HashMap<>();
    private final Map<Key, MappingException> leftOut = new TreeMap<>();
    private Pages indexed = Pages.EMPTY;

    LocalIndex(StoredMap<K, V> map, Function<? super V, ? extends @Nullable A> attributeOf, boolean skipsUnreadable) {
        this.skipsUnreadable = skipsUnreadable;
        this.map = map;
        this.attributeOf = attributeOf;
    }

    @Override
    public Map<K, V> find(ReadContext context, A attribute) {
        ShareReader reader = map.reader(context);
        reader.dependOn(map.keys.range());
        Map<K, V> entries = new LinkedHashMap<>();
        Found found = lookUp(reader.pages(), attribute, Integer.MAX_VALUE);
        requireNone(found.unreadable());
        for (Key stored : found.keys()) {
            K key = map.keyAt(stored);
            entries.put(key, map.require(context, key));
        }
        return ReadOnly.map(entries);
    }

    @Override
    public Map.@Nullable Entry<K, V> findAny(ReadContext context, A attribute) {
        ShareReader reader = map.reader(context);
        reader.base().requireOpen(map.keys.range());
        reader.load(Selection.of(map.keys.range()));
        Found found = lookUp(reader.pages(), attribute, 1);
        if (found.keys().isEmpty()) {
            reader.dependOn(map.keys.range());
            requireNone(found.unreadable());
            return null;
        }
        K key = map.keyAt(found.keys().get(0));
        return Map.entry(key, map.require(context, key));
    }

    @Override
    public synchronized Map<K, MappingException> unreadable(ReadContext context) {
        ShareReader reader = map.reader(context);
        reader.dependOn(map.keys.range());
        moveTo(reader.pages());
        Map<K, MappingException> failures = new LinkedHashMap<>();
        leftOut.forEach((key, failure) -> failures.put(map.keyAt(key), failure));
        return ReadOnly.map(failures);
    }

    @Override
    public Index<A, K, V> skippingUnreadable() {
        return skipsUnreadable ? this : new LocalIndex<>(map, attributeOf, true);
    }

    private void requireNone(@Nullable MappingException unreadable) {
        if (unreadable != null && !skipsUnreadable) {
            throw new MappingException(
                    "The index of " + map + " cannot tell whether it has found every match. " + unreadable.getMessage()
                            + " Repair that entry, or use skippingUnreadable.",
                    unreadable);
        }
    }

    private synchronized Found lookUp(Pages version, A attribute, int limit) {
        if (version != indexed) {
            moveTo(version);
        }
        return new Found(
                keysByAttribute.getOrDefault(Attributes.comparable(attribute), Set.of()).stream()
                        .limit(limit)
                        .toList(),
                leftOut.isEmpty() ? null : leftOut.values().iterator().next());
    }

    /** Calls the application's code before changing anything, so that an error leaves the index whole. */
    private void moveTo(Pages version) {
        List<Move> moves = new ArrayList<>();
        indexed.diff(
                version,
                map.keys.range(),
                key -> moves.add(new Move(key, at(indexed, key).attribute(), at(version, key))));
        for (Move move : moves) {
            Set<Key> old = keysByAttribute.get(move.from());
            if (old != null && old.remove(move.key()) && old.isEmpty()) {
                keysByAttribute.remove(move.from());
            }
            leftOut.remove(move.key());
            if (move.to().failure() != null) {
                leftOut.put(move.key(), move.to().failure());
            } else if (move.to().attribute() != null) {
                keysByAttribute
                        .computeIfAbsent(move.to().attribute(), any -> new TreeSet<>())
                        .add(move.key());
            }
        }
        indexed = version;
    }

    private Reading at(Pages version, Key key) {
        byte[] object = version.get(key);
        try {
            return new Reading(
                    object == null ? null : Attributes.comparable(attributeOf.apply(map.valueAt(key, object))), null);
        } catch (MappingException e) {
            return new Reading(null, e);
        } catch (Exception e) {
            String place = map.share() + ":" + CollectionKey.describe(key);
            return new Reading(
                    null, new MappingException("The index's function threw " + e + " for " + place + ".", e));
        }
    }

    /** An entry's attribute, or why it could not be found. An absent entry has neither. */
    private record Reading(
            @Nullable Object attribute, @Nullable MappingException failure) {}

    /** The keys that match, and why the first entry that might match too cannot be read. */
    private record Found(List<Key> keys, @Nullable MappingException unreadable) {}

    private record Move(Key key, @Nullable Object from, Reading to) {}
}
