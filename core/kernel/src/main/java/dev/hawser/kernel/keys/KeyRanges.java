package dev.hawser.kernel.keys;

import dev.hawser.kernel.values.KeyForm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of a share that a process has open. The reserved keys are always among them, since doubts lie there. */
public final class KeyRanges {
    private static final KeyRange RESERVED = new KeyRange(Key.RESERVED, KeyRange.ALL.to());

    public static final KeyRanges ALL = of(List.of(KeyRange.ALL));
    public static final KeyRanges NONE = of(List.of());

    /** The start and the end of each range, strictly rising. */
    private final Key[] bounds;

    private final boolean isAll;

    /** By prefix. A copy also takes the keys that do not fit one of these, wherever they lie, since only those show that its class or a spelling is wrong. */
    private final NavigableMap<Key, Set<KeyForm>> forms = new TreeMap<>();

    private KeyRanges(Key[] bounds, List<KeyForm> expected) {
        this.bounds = bounds;
        isAll = bounds.length == 2 && bounds[0].length() == 0;
        for (KeyForm form : isAll ? List.<KeyForm>of() : expected) {
            forms.computeIfAbsent(form.prefix(), any -> new LinkedHashSet<>()).add(form);
        }
    }

    /** Takes ranges in any order, which may overlap. */
    public static KeyRanges of(Collection<KeyRange> ranges) {
        List<KeyRange> sorted = new ArrayList<>(ranges);
        sorted.add(RESERVED);
        sorted.sort(Comparator.comparing(KeyRange::from));
        List<Key> bounds = new ArrayList<>();
        for (KeyRange range : sorted) {
            int last = bounds.size() - 1;
            if (last < 0 || bounds.get(last).compareTo(range.from()) < 0) {
                bounds.addAll(List.of(range.from(), range.to()));
            } else if (bounds.get(last).compareTo(range.to()) < 0) {
                bounds.set(last, range.to());
            }
        }
        return new KeyRanges(bounds.toArray(Key[]::new), List.of());
    }

    public KeyRanges withForms(List<KeyForm> expected) {
        return new KeyRanges(bounds, expected);
    }

    public boolean hasForms() {
        return !forms.isEmpty();
    }

    public List<KeyForm> forms() {
        return forms.values().stream().flatMap(Set::stream).toList();
    }

    /** Returns the forms that are expected of the key's collection. */
    public Set<KeyForm> formsFor(Key key) {
        Map.Entry<Key, Set<KeyForm>> below = forms.floorEntry(key);
        return below != null && KeyRange.withPrefix(below.getKey()).contains(key) ? below.getValue() : Set.of();
    }

    public boolean isAll() {
        return isAll;
    }

    public List<KeyRange> toList() {
        return IntStream.range(0, bounds.length / 2)
                .mapToObj(i -> new KeyRange(bounds[2 * i], bounds[2 * i + 1]))
                .toList();
    }

    public KeyRanges union(KeyRanges other) {
        return of(Stream.concat(toList().stream(), other.toList().stream()).toList())
                .withForms(
                        Stream.concat(forms().stream(), other.forms().stream()).toList());
    }

    /** Adds the keys near each bound, which may be other spellings of times within it. */
    public KeyRanges withMargins() {
        return union(of(Stream.of(bounds)
                .flatMap(bound -> formsFor(bound).stream().flatMap(form -> Stream.ofNullable(form.marginOf(bound))))
                .toList()));
    }

    public boolean covers(KeyRanges other) {
        return isAll
                || (other.toList().stream().allMatch(range -> firstOutside(range) == null)
                        && other.forms().stream()
                                .allMatch(form ->
                                        formsFor(form.prefix()).contains(form) || firstOutside(form.range()) == null));
    }

    /** Returns the lowest key of the span that is not among these, or null if all are. */
    public @Nullable Key firstOutside(Span span) {
        if (isAll) {
            return null;
        }
        int passed = boundsThrough(span.from());
        if (passed % 2 == 0) {
            return span.from();
        }
        return span.contains(bounds[passed]) ? bounds[passed] : null;
    }

    /** Returns the parts of the range that are among these. */
    public List<KeyRange> within(KeyRange range) {
        return toList().stream()
                .filter(range::overlaps)
                .map(open -> new KeyRange(
                        range.contains(open.from()) ? open.from() : range.from(),
                        range.contains(open.to()) ? open.to() : range.to()))
                .toList();
    }

    /** Returns the lowest of these keys that is no lower than the given one, which must be a key that can exist. */
    public Key ceiling(Key key) {
        int passed = boundsThrough(key);
        return passed % 2 == 1 ? key : bounds[passed];
    }

    /** Tells whether a copy takes the key that lies between two positions of an array. */
    public boolean takes(byte[] array, int start, int end) {
        return boundsThrough(array, start, end) % 2 == 1
                || (!forms.isEmpty() && isMisfit(Key.wrap(Arrays.copyOfRange(array, start, end))));
    }

    public boolean takes(Key key) {
        return firstOutside(key) == null || isMisfit(key);
    }

    private boolean isMisfit(Key key) {
        return formsFor(key).stream().anyMatch(form -> !form.isSpelledByJava(key));
    }

    private int boundsThrough(Key key) {
        return boundsThrough(key.bytes(), 0, key.length());
    }

    private int boundsThrough(byte[] array, int start, int end) {
        int low = 0;
        for (int high = bounds.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(bounds[middle].bytes(), 0, bounds[middle].length(), array, start, end) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeyRanges that && Arrays.equals(bounds, that.bounds) && forms.equals(that.forms);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }
}
