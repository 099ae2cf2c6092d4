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
import org.jspecify.annotations.Nullable;

/**
 * Loads a list or a queue. It counts as one value, so the transaction that begins it reads all of it, and only that one can keep or replace
 * what the cluster has. The rest follows in order, one transaction after another, and leaves alone what applications add meanwhile.
 * While its {@link LoadNote} is there, a later run does the same.
 */
final class Sequence implements Step {
    private final String share;
    private final CollectionKey collection;
    private final Pages wanted;
    private final Conflicts conflicts;
    private final long bytes;
    private final LoadNote note;

    /**
     * What is left to write after the first transaction.
     *
     * @param reached in a list that an earlier run has begun, the position that the last element which it has left is meant to have
     */
    private record Rest(Iterator<Item> items, @Nullable Key reached) {}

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
        note = new LoadNote(collection, this.wanted);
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
        if (isResumedIn(held)) {
            // An element that an application has changed is refused before anything is written.
            itemsOnlyIn(wanted, held).forEachRemaining(item -> {
                var unused = conflicts.isToWrite(
                        share, item.value(), held.get(item.value().key()));
            });
            return true;
        }
        return !looksTheSameIn(held)
                && (!itemsOnlyIn(held, wanted).hasNext() || conflicts.mayOverwrite(share, collection.prefix()));
    }

    /** A restore refuses a share with other data, whenever that came. */
    private boolean isResumedIn(Pages held) {
        return conflicts.rule() != ShareLoader.OnConflict.REFUSE_OTHER_KEYS && note.isIn(held);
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
        Optional<Rest> begun = Optional.empty();
        while (begun.isEmpty()) {
            begun = writes.call(tx -> begin(tx.writer(share), TRANSACTION_BYTES));
        }
        Rest rest = begun.get();
        while (rest.items.hasNext()) {
            List<Item> piece = take(rest.items, TRANSACTION_BYTES);
            boolean isLast = !rest.items.hasNext();
            var unused = writes.call(tx -> {
                goOn(piece, isLast, rest.reached, tx.writer(share));
                return true;
            });
        }
    }

    /** Removes what is in the way, and adds the first items. Returns the others, or nothing if more is in the way. */
    private Optional<Rest> begin(ShareWriter writer, long mostBytes) {
        writer.dependOn(collection.range());
        Pages held = writer.base().pages();
        boolean isResumed = note.isReadBy(writer) && isResumedIn(held);
        if (!isNeededIn(held)) {
            return Optional.of(new Rest(Collections.emptyIterator(), null));
        }
        note.deleteAny(writer);
        Iterator<Item> inTheWay = isResumed ? Collections.emptyIterator() : itemsOnlyIn(held, wanted);
        if (inTheWay.hasNext()) {
            for (Item item : take(inTheWay, mostBytes)) {
                item.objects().forEach(object -> writer.write(new Change.Delete(object.key())));
            }
            if (inTheWay.hasNext()) {
                return Optional.empty();
            }
            held = writer.pages();
        }
        var rest = new Rest(itemsOnlyIn(wanted, held), isResumed && isList() ? lastReachedIn(held) : null);
        add(take(rest.items, mostBytes), rest.reached, held, writer);
        if (rest.items.hasNext()) {
            note.write(writer);
        }
        return Optional.of(rest);
    }

    /** Without its note it writes nothing, as that would mix two files, or give workers the same job twice. */
    private void goOn(List<Item> piece, boolean isLast, @Nullable Key reached, ShareWriter writer) {
        // Workers and producers at the ends of a queue are no concern of this piece.
        writer.dependOn(isList() ? collection.range() : rangeOf(piece));
        Pages held = writer.base().pages();
        if (note.isReadBy(writer)) {
            add(piece, reached, held, writer);
            if (isLast) {
                note.deleteAny(writer);
            }
        } else if (!piece.stream().allMatch(item -> Item.has(held, item.value()))) {
            throw new IllegalStateException(
                    "Another import or restore has meanwhile finished or replaced '%s' in the share '%s'."
                            .formatted(collection.name(), share));
        }
    }

    private @Nullable Key lastReachedIn(Pages held) {
        return positionsOfElementsIn(held, new ListOrder(collection.prefix()).positions())
                .map(Change.Put::key)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    /** Returns those of the wanted positions in a range whose elements the list has anywhere. */
    private Stream<Change.Put> positionsOfElementsIn(Pages held, KeyRange range) {
        var order = new ListOrder(collection.prefix());
        return Item.objectsIn(wanted, range)
                .filter(position -> held.get(order.keyOf(ListOrder.elementIn(position.object()))) != null);
    }

    private void add(List<Item> piece, @Nullable Key reached, Pages held, ShareWriter writer) {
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
            place(places, reached, held, writer);
        }
    }

    /** An element that an application has put elsewhere has a place. An id without its position, as a damaged list has, is none. */
    private static boolean lacks(Pages held, Item.Place place) {
        return held.get(place.byId().key()) == null
                || (Item.has(held, place.byId()) && held.get(place.byPosition().key()) == null);
    }

    /** Gives elements their own positions. If an application has taken one from the first on, it inserts them as an application would. */
    private void place(List<Item.Place> places, @Nullable Key reached, Pages held, ShareWriter writer) {
        var later = new KeyRange(
                places.get(0).byPosition().key(),
                new ListOrder(collection.prefix()).positions().to());
        // An earlier run may have inserted later elements in that way.
        List<Change.Put> displaced = reached == null || !later.contains(reached)
                ? List.of()
                : positionsOfElementsIn(held, new KeyRange(later.from(), reached.successor()))
                        .filter(position -> !Item.has(held, position))
                        .toList();
        if (displaced.isEmpty() && Item.objectsIn(held, later).allMatch(position -> Item.has(wanted, position))) {
            for (Item.Place place : places) {
                writer.write(place.byId());
                writer.write(place.byPosition());
            }
            return;
        }
        NavigableMap<Key, Key> loaded = new TreeMap<>();
        Stream.concat(displaced.stream(), Item.objectsIn(held, later).filter(position -> Item.has(wanted, position)))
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
