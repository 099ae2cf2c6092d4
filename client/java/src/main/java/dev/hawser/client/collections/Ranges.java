package dev.hawser.client.collections;

import dev.hawser.Range;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.values.KeyType;
import dev.hawser.kernel.values.LeaseNote;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Turns the ranges that an application opens into stored keys. */
public final class Ranges {
    private static final int MAX_RANGES = 1_000;

    private Ranges() {}

    /** The notes of leases always come too, so that a lease works on any entry that is open, and so do the names of keys' parts. */
    public static KeyRanges keysOf(List<Range> ranges) {
        if (ranges.isEmpty() || ranges.size() > MAX_RANGES) {
            throw new IllegalArgumentException("Name 1 to " + MAX_RANGES + " ranges, not " + ranges.size() + ".");
        }
        List<KeyRange> keys = new ArrayList<>(List.of(LeaseNote.KEYS, KeyNames.KEYS));
        for (Range range : ranges) {
            List<Key> bounds = boundsOf(range);
            for (int i = 0; i < bounds.size(); i += 2) {
                if (!bounds.get(i).equals(bounds.get(i + 1))) {
                    keys.add(new KeyRange(bounds.get(i), bounds.get(i + 1)));
                }
            }
        }
        return KeyRanges.of(keys).withForms(formsOf(ranges));
    }

    /** Returns the forms of the maps and sets whose bounds may be of the wrong class, though they are stored as its keys are. */
    private static List<KeyForm> formsOf(List<Range> ranges) {
        record Use(String collection, KeyClass<Object> keys) {}
        return ranges.stream()
                .flatMap(range -> Stream.ofNullable(range.from() != null ? range.from() : range.to())
                        .map(bound -> new Use(range.collection(), KeyClass.ofKey(bound))))
                .filter(use -> use.keys.hasOwnForm())
                .distinct()
                .flatMap(use -> kindsWith(use.keys.stored()).stream()
                        .map(kind -> use.keys.formIn(CollectionKey.of(use.collection, kind))))
                .toList();
    }

    private static List<CollectionKind> kindsWith(KeyType type) {
        return List.of(CollectionKind.mapOf(type), CollectionKind.setOf(type));
    }

    /**
     * Returns starts and ends in turn. Whatever else has the name stays in, and is usually nothing. So bounds of the wrong type bring the
     * keys that show the mistake, and the collection does not look empty.
     */
    private static List<Key> boundsOf(Range range) {
        KeyRange namesakes =
                CollectionKey.of(range.collection(), CollectionKind.STRING_MAP).namesakes();
        List<Key> bounds = new ArrayList<>(List.of(namesakes.from()));
        Object bound = range.from() != null ? range.from() : range.to();
        if (bound != null) {
            KeyType type = KeyClass.ofKey(bound).stored();
            if (range.to() != null && KeyClass.ofKey(range.to()).stored() != type) {
                throw new IllegalArgumentException("The bounds of " + range + " must be of one type.");
            }
            for (CollectionKind kind : kindsWith(type)) {
                CollectionKey keys = CollectionKey.of(range.collection(), kind);
                Key from = range.from() == null
                        ? keys.prefix()
                        : KeyClass.ofKey(range.from()).toCheckLater(keys, range.from());
                Key to = range.to() == null
                        ? keys.range().to()
                        : KeyClass.ofKey(range.to()).toCheckLater(keys, range.to());
                if (from.compareTo(to) > 0) {
                    throw new IllegalArgumentException(range + " ends before it starts.");
                }
                bounds.addAll(List.of(keys.prefix(), from, to, keys.range().to()));
            }
        }
        bounds.add(namesakes.to());
        return bounds;
    }
}
