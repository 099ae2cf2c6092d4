package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order of a list's elements, kept as ordinary objects under one prefix:
 *
 * <pre>
 * prefix 'e' element   holds the element's position, as a {@link Counter}
 * prefix 'p' position  holds the element, in the field "e"
 * </pre>
 *
 * <p>Positions leave gaps, so a move touches only the element moved. When a gap runs out, the elements after it are
 * spread, as few as make enough room (after Dietz and Sleator's order maintenance).
 */
public final class ListOrder {
    private static final String ELEMENT_FIELD = "e";
    private static final long MIDDLE = 1L << 62;
    private static final long STEP = 1L << 20;

    private final Key prefix;
    private final Key elements;
    private final KeyRange positions;

    public ListOrder(Key prefix) {
        this.prefix = prefix;
        elements = prefix.plus(new byte[] {'e'});
        positions = KeyRange.withPrefix(prefix.plus(new byte[] {'p'}));
    }

    /** Returns every key that the order uses. */
    public KeyRange keys() {
        return new KeyRange(elements, positions.to());
    }

    /** Returns the range whose objects, in key order, name the elements in list order. */
    public KeyRange positions() {
        return positions;
    }

    /** Returns the key that is present exactly while the element is in the list. */
    public Key keyOf(Key element) {
        return elements.plus(element.bytes());
    }

    /** Reads an object of {@link #positions}. */
    public static Key elementIn(byte @Nullable [] object) {
        Slice value = object == null ? null : Fields.findFirst(object, ELEMENT_FIELD);
        if (value == null || value.length() > Key.MAX_BYTES + 1) {
            return Key.EMPTY;
        }
        // The first byte is padding, since an element may be empty and a field may not.
        return Key.wrap(Arrays.copyOfRange(value.array(), value.offset() + 1, value.offset() + value.length()));
    }

    void place(Workspace workspace, Write.Place place) {
        boolean anchored = place.where() == Write.Where.BEFORE || place.where() == Write.Where.AFTER;
        boolean present = workspace.get(keyOf(place.element())) != null;
        byte[] anchor = anchored ? workspace.get(keyOf(place.anchor())) : null;
        boolean besideItself = anchored && present && place.anchor().equals(place.element());
        if (besideItself || (place.moveOnly() && (!present || (anchored && anchor == null)))) {
            return;
        }
        vacate(workspace, place.element());
        Write.Where where = anchored && anchor == null ? Write.Where.LAST : place.where();
        long anchorPosition = sane(Counter.valueOf(anchor));
        long predecessor = switch (where) {
            case FIRST -> 0;
            case LAST -> positionBefore(workspace, Long.MAX_VALUE);
            case BEFORE -> positionBefore(workspace, anchorPosition);
            case AFTER -> anchorPosition;
        };
        insertAfter(workspace, predecessor, place.element());
    }

    void unplace(Workspace workspace, Key element) {
        if (vacate(workspace, element)) {
            workspace.apply(new Change.Delete(keyOf(element)));
        }
    }

    private boolean vacate(Workspace workspace, Key element) {
        byte[] position = workspace.get(keyOf(element));
        if (position != null) {
            workspace.apply(new Change.Delete(keyAt(sane(Counter.valueOf(position)))));
        }
        return position != null;
    }

    /** Inserts after a position, 0 standing for the head of the list. */
    private void insertAfter(Workspace workspace, long predecessor, Key element) {
        Key next = workspace.firstIn(new KeyRange(keyAt(predecessor + 1), positions.to()));
        if (predecessor == 0) {
            assign(workspace, element, next == null ? MIDDLE : Math.max(1, positionOf(next) - STEP));
            return;
        }
        List<Key> moving = new ArrayList<>(List.of(element));
        while (next != null && positionOf(next) - predecessor <= (long) moving.size() * moving.size()) {
            moving.add(elementIn(workspace.get(next)));
            workspace.apply(new Change.Delete(next));
            next = workspace.firstIn(new KeyRange(next, positions.to()));
        }
        long step = next == null ? STEP : (positionOf(next) - predecessor) / (moving.size() + 1);
        for (int i = 0; i < moving.size(); i++) {
            assign(workspace, moving.get(i), predecessor + step * (i + 1));
        }
    }

    private void assign(Workspace workspace, Key element, long position) {
        if (prefix.length() + element.length() <= Key.MAX_BYTES) {
            objectsFor(element, position).forEach(workspace::apply);
        }
    }

    /** Returns the two objects that put an element at an index, in a list that is written whole. */
    public List<Change.Put> objectsAtIndex(Key element, long index) {
        return objectsFor(element, MIDDLE + index * STEP);
    }

    private List<Change.Put> objectsFor(Key element, long position) {
        byte[] padded = Key.wrap(new byte[1]).plus(element.bytes()).bytes();
        return List.of(
                new Change.Put(keyAt(position), Fields.of(ELEMENT_FIELD, padded)),
                new Change.Put(keyOf(element), Counter.holding(position)));
    }

    private long positionBefore(Workspace workspace, long limit) {
        Key last = workspace.lastIn(new KeyRange(positions.from(), keyAt(limit)));
        return last == null ? 0 : positionOf(last);
    }

    private Key keyAt(long position) {
        return positions.from().plusLong(position);
    }

    private long positionOf(Key key) {
        int start = positions.from().length();
        return sane(new ByteReader(Arrays.copyOfRange(key.bytes(), start, start + Long.BYTES)).readLong());
    }

    /** A client can put anything under the prefix. That may spoil its list, but must not trip a store. */
    private static long sane(long position) {
        return Math.max(1, Math.min(position, MIDDLE + MIDDLE / 2));
    }
}
