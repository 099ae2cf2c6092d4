package dev.hawser.cli.transfer;

import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Loads a list or a queue. It counts as one value, so the transaction that begins it reads all of it, and only that one can keep or replace
 * what the cluster has. The rest follows in order, one transaction after another, and leaves alone what applications add meanwhile.
 */
final class Sequence implements Step {
    private final String share;
    private final CollectionKey collection;
    private final Pages wanted;
    private final Conflicts conflicts;
    private final long bytes;

    /** Takes the share as it is to be, and as the cluster lately had it. */
    Sequence(String share, CollectionKey collection, Pages wanted, Pages held, Conflicts conflicts) {
        this.share = share;
        this.collection = collection;
        this.conflicts = conflicts;
        bytes = Stream.of(wanted, held)
                .flatMap(pages -> Item.objectsIn(pages, collection.range()))
                .mapToLong(Entries::bytesOf)
                .sum();
        // A small one waits for its transaction, and must not keep all of its share in memory.
        this.wanted = bytes > TRANSACTION_BYTES
                ? wanted
                : Pages.EMPTY.with(List.<Change>copyOf(
                        Item.objectsIn(wanted, collection.range()).toList()));
    }

    @Override
    public String share() {
        return share;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    /** Tells whether it is to be written into a share with these objects, or throws if it is refused. */
    boolean isNeededIn(Pages held) {
        return !looksTheSameIn(held)
                && (!itemsOnlyIn(held, wanted).hasNext() || conflicts.mayOverwrite(share, collection.prefix()));
    }

    /** Compares what applications see, to which a list's positions and a queue's keys do not belong. */
    private boolean looksTheSameIn(Pages held) {
        Iterator<Item> theirs = Item.allIn(held, collection).iterator();
        Iterator<Item> ours = Item.allIn(wanted, collection).iterator();
        while (theirs.hasNext() && ours.hasNext()) {
            Change.Put one = theirs.next().value();
            Change.Put other = ours.next().value();
            if (!Arrays.equals(one.object(), other.object())
                    || (isList() && !one.key().equals(other.key()))) {
                return false;
            }
        }
        return theirs.hasNext() == ours.hasNext();
    }

    @Override
    public void write(ShareWriter writer) {
        var unused = begin(writer, Long.MAX_VALUE);
    }

    /** Writes one that is too large for a transaction, and returns when that is done. */
    void writeInPieces(BulkWriter writes) {
        Optional<Iterator<Item>> rest = Optional.empty();
        while (rest.isEmpty()) {
            rest = writes.call(tx -> begin(tx.writer(share), TRANSACTION_BYTES));
        }
        while (rest.get().hasNext()) {
            List<Item> piece = take(rest.get(), TRANSACTION_BYTES);
            var unused = writes.call(tx -> {
                ShareWriter writer = tx.writer(share);
                // Workers and producers at the ends of a queue are no concern of this piece.
                writer.dependOn(isList() ? collection.range() : rangeOf(piece));
                add(piece, writer.base().pages(), writer);
                return true;
            });
        }
    }

    /** Removes what is in the way, and adds the first items. Returns the others, or nothing if more is in the way. */
    private Optional<Iterator<Item>> begin(ShareWriter writer, long mostBytes) {
        writer.dependOn(collection.range());
        Pages held = writer.base().pages();
        if (!isNeededIn(held)) {
            return Optional.of(Collections.emptyIterator());
        }
        Iterator<Item> inTheWay = itemsOnlyIn(held, wanted);
        if (inTheWay.hasNext()) {
            for (Item item : take(inTheWay, mostBytes)) {
                item.objects().forEach(object -> writer.write(new Change.Delete(object.key())));
            }
            if (inTheWay.hasNext()) {
                return Optional.empty();
            }
            held = writer.pages();
        }
        Iterator<Item> missing = itemsOnlyIn(wanted, held);
        add(take(missing, mostBytes), held, writer);
        return Optional.of(missing);
    }

    private void add(List<Item> piece, Pages held, ShareWriter writer) {
        List<Item.Place> places = new ArrayList<>();
        for (Item item : piece) {
            Change.Put value = item.value();
            if (conflicts.isToWrite(share, value, held.get(value.key()))) {
                writer.write(value);
            }
            if (item.place() != null && lacks(held, item.place())) {
                places.add(item.place());
            }
        }
        if (!places.isEmpty()) {
            place(places, held, writer);
        }
    }

    /** An element that an application has put elsewhere has a place. An id without its position, as a damaged list has, is none. */
    private static boolean lacks(Pages held, Item.Place place) {
        return held.get(place.byId().key()) == null
                || (Item.has(held, place.byId()) && held.get(place.byPosition().key()) == null);
    }

    /** Gives elements their own positions. If an application has taken one from the first on, it inserts them as an application would. */
    private void place(List<Item.Place> places, Pages held, ShareWriter writer) {
        var later = new KeyRange(
                places.get(0).byPosition().key(),
                new ListOrder(collection.prefix()).positions().to());
        if (Item.objectsIn(held, later).allMatch(position -> Item.has(wanted, position))) {
            for (Item.Place place : places) {
                writer.write(place.byId());
                writer.write(place.byPosition());
            }
            return;
        }
        NavigableMap<Key, Key> loaded = new TreeMap<>();
        Item.objectsIn(held, later)
                .filter(position -> Item.has(wanted, position))
                .forEach(position -> loaded.put(position.key(), ListOrder.elementIn(position.object())));
        for (Item.Place place : places) {
            Map.Entry<Key, Key> next = loaded.higherEntry(place.byPosition().key());
            // A place first vacates the position that the id names, which by then may be another element's.
            writer.write(new Change.Delete(place.byId().key()));
            writer.write(
                    next == null
                            ? new Write.Place(collection.prefix(), place.element(), Write.Where.LAST, Key.EMPTY, false)
                            : new Write.Place(
                                    collection.prefix(), place.element(), Write.Where.BEFORE, next.getValue(), false));
        }
    }

    private Iterator<Item> itemsOnlyIn(Pages pages, Pages other) {
        return Item.allIn(pages, collection).filter(item -> !item.isIn(other)).iterator();
    }

    private static List<Item> take(Iterator<Item> items, long mostBytes) {
        List<Item> taken = new ArrayList<>();
        for (long sum = 0; sum < mostBytes && items.hasNext(); ) {
            Item item = items.next();
            taken.add(item);
            sum += item.bytes();
        }
        return taken;
    }

    private static KeyRange rangeOf(List<Item> piece) {
        return new KeyRange(
                piece.get(0).value().key(),
                piece.get(piece.size() - 1).value().key().successor());
    }

    private boolean isList() {
        return collection.kind() == CollectionKind.LIST;
    }
}
