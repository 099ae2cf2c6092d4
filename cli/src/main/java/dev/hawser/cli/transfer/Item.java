package dev.hawser.cli.transfer;

import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a list or a queue that must come and go in one commit.
 *
 * @param place null in a queue, and for an object of a damaged list that belongs to no whole element
 */
record Item(Change.Put value, @Nullable Place place) {
    /** The two objects by which a {@link ListOrder} has an element: one under its id, and one under its position. */
    record Place(Key element, Change.Put byId, Change.Put byPosition) {}

    /** Returns all objects of the collection, in its order. */
    static Stream<Item> allIn(Pages pages, CollectionKey collection) {
        if (collection.kind() == CollectionKind.QUEUE) {
            return objectsIn(pages, collection.range()).map(value -> new Item(value, null));
        }
        Stream<Item> elements = objectsIn(pages, new ListOrder(collection.prefix()).positions())
                .map(position -> elementWith(position, pages, collection))
                .filter(Objects::nonNull);
        Stream<Item> strays = objectsIn(pages, collection.range())
                .filter(object -> elementWith(object, pages, collection) == null)
                .map(object -> new Item(object, null));
        return Stream.concat(elements, strays);
    }

    static Stream<Change.Put> objectsIn(Pages pages, KeyRange range) {
        return Stream.iterate(pages.scan(range), PageCursor::next, same -> same)
                .map(at -> new Change.Put(at.key(), at.value()));
    }

    /** Returns the whole element that an object of a list belongs to, if there is one. */
    private static @Nullable Item elementWith(Change.Put object, Pages pages, CollectionKey list) {
        var order = new ListOrder(list.prefix());
        Key key = object.key();
        int idStart = Math.min(list.entries().from().length(), key.length());
        Key element = order.positions().contains(key)
                ? ListOrder.elementIn(object.object())
                : Key.wrap(Arrays.copyOfRange(key.bytes(), idStart, key.length()));
        Change.Put value = objectAt(list.entries().from().plus(element.bytes()), pages);
        Change.Put byId = objectAt(order.keyOf(element), pages);
        if (value == null || byId == null) {
            return null;
        }
        Change.Put byPosition = objectAt(order.positions().from().plusLong(Counter.valueOf(byId.object())), pages);
        if (byPosition == null || !ListOrder.elementIn(byPosition.object()).equals(element)) {
            return null;
        }
        boolean isPartOfIt = key.equals(value.key()) || key.equals(byId.key()) || key.equals(byPosition.key());
        return isPartOfIt ? new Item(value, new Place(element, byId, byPosition)) : null;
    }

    private static Change.@Nullable Put objectAt(Key key, Pages pages) {
        byte[] object = pages.get(key);
        return object == null ? null : new Change.Put(key, object);
    }

    static boolean has(Pages pages, Change.Put object) {
        return Arrays.equals(pages.get(object.key()), object.object());
    }

    List<Change.Put> objects() {
        return place == null ? List.of(value) : List.of(place.byId, place.byPosition, value);
    }

    boolean isIn(Pages pages) {
        return objects().stream().allMatch(object -> has(pages, object));
    }

    long bytes() {
        return objects().stream().mapToLong(Entries::bytesOf).sum();
    }
}
