package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.ReadOnly;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stores a list's elements in order. */
record ListCodec(Codec element) implements ContainerCodec {
    @Override
    public byte[] encode(Object value) {
        return Values.ofParts(Tag.LIST, element.encodeEach((List<?>) value));
    }

    @Override
    public Object decode(Slice value) {
        List<@Nullable Object> items = new ArrayList<>();
        for (Slice part : Values.toParts(Tag.LIST, value)) {
            items.add(element.decodeNullable(part));
        }
        return ReadOnly.list(items);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.list(List.of());
    }

    @Override
    public boolean hides(Slice stored) {
        return element.canHide()
                && Tag.LIST.marks(stored)
                && Values.toParts(Tag.LIST, stored).stream().anyMatch(element::hides);
    }

    @Override
    public void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {
        if (Tag.LIST.marks(stored)) {
            Values.toParts(Tag.LIST, stored).forEach(part -> element.forEachShown(part, visitor));
        }
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return value != null
                && (element instanceof EnumCodec || ((List<?>) value).stream().anyMatch(element::mayKeep));
    }

    /**
     * An element that equals a stored one is taken for it, wherever it has moved. An edited one cannot be told from a new
     * one, and matching by position would hand one element's fields to another. So such an edit is refused.
     */
    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        if (value == null) {
            return Values.NULL;
        }
        Map<@Nullable Object, Deque<Slice>> storedByValue = new HashMap<>();
        for (Slice part : Values.toParts(Tag.LIST, stored)) {
            storedByValue
                    .computeIfAbsent(element.decodeNullable(part), any -> new ArrayDeque<>())
                    .add(part);
        }
        List<@Nullable Object> items = new ArrayList<>((List<?>) value);
        List<byte[]> parts = new ArrayList<>(Collections.nCopies(items.size(), Values.NULL));
        List<byte[]> kept = new ArrayList<>();
        Map<Integer, @Nullable Object> added = new HashMap<>();
        requireNoChoice(items, stored, storedByValue);
        // Those that were read go first, or a built one could take the hidden parts which one of them brings along too.
        for (boolean isBuilt : List.of(false, true)) {
            for (int place = 0; place < items.size(); place++) {
                Object item = items.get(place);
                if (element.mayKeep(item) == isBuilt) {
                    Slice match = takeMatch(item, storedByValue.get(item));
                    if (match == null) {
                        added.put(place, item);
                    }
                    parts.set(place, element.encodeOver(item, match));
                    kept.add(isBuilt && match != null ? Values.copy(match) : parts.get(place));
                }
            }
        }
        List<Slice> dropped =
                storedByValue.values().stream().flatMap(Deque::stream).toList();
        added.forEach((place, item) -> parts.set(place, ContainerCodec.encodeAdded(element, item, dropped)));
        ContainerCodec.requireNoneRebuilt(
                element, Values.toParts(Tag.LIST, stored), kept, element instanceof EnumCodec ? added.values() : items);
        return Values.ofParts(Tag.LIST, parts);
    }

    /** Takes the one that the item was read from out of the equal stored elements, or else the first. */
    private @Nullable Slice takeMatch(@Nullable Object item, @Nullable Deque<Slice> equal) {
        if (equal != null && equal.size() > 1 && !element.mayKeep(item)) {
            byte[] own = element.encodeNullable(item);
            for (Iterator<Slice> parts = equal.iterator(); parts.hasNext(); ) {
                Slice part = parts.next();
                if (Arrays.equals(own, element.encodeNullable(element.decodeNullable(part)))) {
                    parts.remove();
                    return part;
                }
            }
        }
        return equal == null ? null : equal.poll();
    }

    /** Stored elements that differ only in hidden parts are read as equal. If only some of them are to stay, or the order changes, nothing says which goes where. */
    private void requireNoChoice(List<?> items, Slice stored, Map<@Nullable Object, Deque<Slice>> storedByValue) {
        Map<@Nullable Object, Integer> counts = new HashMap<>();
        items.forEach(item -> counts.merge(item, 1, Integer::sum));
        boolean keepsOrder = keepsOrder(items, storedByValue.keySet(), (List<?>) decode(stored));
        for (Object item : items) {
            Deque<Slice> equal = storedByValue.get(item);
            if (equal != null
                    && element.mayKeep(item)
                    && (!keepsOrder || counts.getOrDefault(item, 0) < equal.size())
                    && equal.stream()
                            .anyMatch(other -> !Arrays.equals(Values.copy(other), Values.copy(equal.element())))) {
                throw new MappingException(
                        "This edit of a nested list drops or moves some of the elements that this version reads as "
                                + item
                                + ". They differ in what it does not know, so it could take the wrong one. Keep such "
                                + "elements in a SharedList, or edit them with a newer version.");
            }
        }
    }

    private static boolean keepsOrder(List<?> items, Set<@Nullable Object> known, List<?> before) {
        int from = 0;
        for (Object item : items) {
            if (known.contains(item)) {
                int skipped = before.subList(from, before.size()).indexOf(item);
                if (skipped < 0) {
                    return false;
                }
                from += skipped + 1;
            }
        }
        return true;
    }
}
