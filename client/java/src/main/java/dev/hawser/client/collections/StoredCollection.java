package dev.hawser.client.collections;

import dev.hawser.ChangeSet;
import dev.hawser.ReadContext;
import dev.hawser.SharedCollection;
import dev.hawser.Transaction;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.client.values.CollectionKind;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** What all collections have in common: a share, and a prefix in it. */
abstract class StoredCollection implements SharedCollection {
    final CollectionKey keys;
    private final String share;

    StoredCollection(String share, String name, CollectionKind kind) {
        this.share = share;
        this.keys = CollectionKey.of(name, kind);
    }

    @Override
    public final String share() {
        return share;
    }

    @Override
    public final String name() {
        return keys.name();
    }

    @Override
    public final boolean changedIn(ChangeSet changes) {
        return !changed(changes).isEmpty();
    }

    @Override
    public final String toString() {
        return share + ":" + name();
    }

    final ShareReader reader(ReadContext context) {
        return Raw.reader(context, share);
    }

    final ShareWriter writer(Transaction tx) {
        return Raw.writer(tx, share);
    }

    final Set<Key> changed(ChangeSet changes) {
        return Raw.changedKeys(changes, share, keys.range());
    }

    /** Reads a whole range, and returns what the function makes of each object. */
    final <T> List<T> collect(ReadContext context, KeyRange range, BiFunction<Key, byte[], T> function) {
        List<T> results = new ArrayList<>();
        reader(context).scan(range, (key, object) -> results.add(function.apply(key, object)));
        return Collections.unmodifiableList(results);
    }

    final int count(ReadContext context, KeyRange range) {
        ShareReader reader = reader(context);
        reader.dependOn(range);
        int count = 0;
        for (PageCursor cursor = reader.pages().scan(range); cursor.next(); ) {
            count++;
        }
        return count;
    }
}
