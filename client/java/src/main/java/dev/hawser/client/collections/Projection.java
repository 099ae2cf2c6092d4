package dev.hawser.client.collections;

import dev.hawser.MappingException;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.CollectionKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a row for some entries of a map, as indexes and tables do. For one thread at a time.
 *
 * <p>It describes one version of its share at a time, and moves to whichever version it is asked about by the difference between the two. So
 * it needs no feed of changes, costs nothing while unused, and cannot disagree with a snapshot, however old, or with a transaction's own
 * writes. It pins the last version that it was asked about.
 */
final class Projection<K, V, R> {
    final StoredMap<K, V> map;
    final NavigableMap<Key, MappingException> unreadable = new TreeMap<>();

    private final String owner;
    private final BiFunction<Key, V, @Nullable R> add;
    private final BiConsumer<Key, R> remove;
    private final Map<Key, R> rows = new HashMap<>();

    /** The keys whose rows may not be those of the version. An error in the application's code leaves them for the next use. */
    private Set<Key> outdated = new HashSet<>();

    private Pages version = Pages.EMPTY;

    /**
     * Starts with no rows.
     *
     * @param add adds and returns an entry's row, if it has one. It must change nothing if it throws
     */
    Projection(StoredMap<K, V> map, String owner, BiFunction<Key, V, @Nullable R> add, BiConsumer<Key, R> remove) {
        this.map = map;
        this.owner = owner;
        this.add = add;
        this.remove = remove;
    }

    void moveTo(Pages later) {
        if (later != version) {
            version.diff(later, map.keys.range(), key -> {
                outdated.add(key);
                return true;
            });
            version = later;
        }
        if (!outdated.isEmpty()) {
            outdated.forEach(this::renew);
            outdated = new HashSet<>();
        }
    }

    /** Throws if an entry is unreadable, since that might have a row. */
    void requireAllReadable() {
        if (!unreadable.isEmpty()) {
            MappingException first = unreadable.firstEntry().getValue();
            throw new MappingException(
                    "The %s of %s cannot tell whether it has found every match. %s Repair that entry, or use skippingUnreadable."
                            .formatted(owner, map, first.getMessage()),
                    first);
        }
    }

    private void renew(Key key) {
        R old = rows.get(key);
        if (old != null) {
            remove.accept(key, old);
            rows.remove(key);
        }
        unreadable.remove(key);
        byte[] object = version.get(key);
        try {
            R row = object == null ? null : add.apply(key, map.valueAt(key, object));
            if (row != null) {
                rows.put(key, row);
            }
        } catch (MappingException e) {
            unreadable.put(key, e);
        } catch (Exception e) {
            String place = map.share() + ":" + CollectionKey.describe(key);
            unreadable.put(
                    key, new MappingException("The " + owner + "'s function threw " + e + " for " + place + ".", e));
        }
    }
}
