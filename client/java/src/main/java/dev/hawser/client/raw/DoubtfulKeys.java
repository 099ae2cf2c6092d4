package dev.hawser.client.raw;

import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Doubt;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The keys that some doubts cover, in a form that is quick to ask even if a commit in doubt writes very many. */
public final class DoubtfulKeys {
    public static final DoubtfulKeys NONE = new DoubtfulKeys(List.of());

    private final Set<Span> spans = new LinkedHashSet<>();
    private final List<Span> ranges;

    public DoubtfulKeys(List<Doubt> doubts) {
        this(doubts, KeyRanges.ALL);
    }

    /** Leaves out what is not open, so that a watcher hears of a key's doubt when a range brings that key. */
    DoubtfulKeys(List<Doubt> doubts, KeyRanges open) {
        doubts.forEach(doubt -> spans.addAll(doubt.spans()));
        spans.removeIf(span -> !span.contains(open.ceiling(span.from())));
        ranges = spans.stream().filter(KeyRange.class::isInstance).toList();
    }

    /** Returns the keys of a doubt's span that a watcher is told of: a single key, or those of a range that have an object. */
    public static List<Key> hiddenBy(Span span, Supplier<Pages> objects) {
        if (!(span instanceof KeyRange range)) {
            return List.of(span.from());
        }
        List<Key> keys = new ArrayList<>();
        for (PageCursor cursor = objects.get().scan(range); cursor.next(); ) {
            keys.add(cursor.key());
        }
        return keys;
    }

    public boolean contains(Key key) {
        return !spans.isEmpty() && (spans.contains(key) || ranges.stream().anyMatch(range -> range.contains(key)));
    }

    /** Returns the spans that only one of the two has, as far as they touch the range. */
    public List<Span> differingFrom(DoubtfulKeys other, KeyRange range) {
        return Stream.concat(spans.stream(), other.spans.stream())
                .filter(span -> spans.contains(span) != other.spans.contains(span) && span.overlaps(range))
                .toList();
    }
}
