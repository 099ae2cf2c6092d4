package dev.hawser.client.collections;

import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Walks through objects as their collections order them. A list's values come in its order, and the objects that keep that are left out. */
public final class InOrder {
    private InOrder() {}

    public static void visit(Pages pages, KeyRange range, BiConsumer<Key, byte[]> visitor) {
        for (Key key = pages.firstIn(range); key != null; ) {
            CollectionKey collection = CollectionKey.owning(key);
            KeyRange keys = rangeOf(collection, key);
            if (collection != null && collection.kind() == CollectionKind.LIST) {
                visitList(pages, collection, visitor);
            } else {
                scan(pages, keys, visitor);
            }
            key = range.contains(keys.to()) ? pages.firstIn(new KeyRange(keys.to(), range.to())) : null;
        }
    }

    /** Returns the keys of the collection, or without one the key alone. */
    public static KeyRange rangeOf(@Nullable CollectionKey collection, Key key) {
        return collection == null ? new KeyRange(key, key.successor()) : collection.range();
    }

    public static void scan(Pages pages, KeyRange range, BiConsumer<Key, byte[]> visitor) {
        for (PageCursor cursor = pages.scan(range); cursor.next(); ) {
            visitor.accept(cursor.key(), cursor.value());
        }
    }

    /** A value without a place, which no client writes, comes last. */
    private static void visitList(Pages pages, CollectionKey list, BiConsumer<Key, byte[]> visitor) {
        Set<Key> keys = new LinkedHashSet<>();
        scan(
                pages,
                new ListOrder(list.prefix()).positions(),
                (position, element) -> keys.add(
                        list.entries().from().plus(ListOrder.elementIn(element).bytes())));
        scan(pages, list.entries(), (key, value) -> keys.add(key));
        for (Key key : keys) {
            byte[] value = pages.get(key);
            if (value != null) {
                visitor.accept(key, value);
            }
        }
    }
}
