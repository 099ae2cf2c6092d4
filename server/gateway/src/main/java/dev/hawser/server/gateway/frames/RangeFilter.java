package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.wire.Section;
import dev.hawser.server.gateway.safety.Capture;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Cuts one session's sections of a share down to its ranges. It also lets one key of each expected form through, wherever that lies. A process
 * whose ranges are empty could otherwise not tell a stray key of another form from a whole collection of them.
 */
public final class RangeFilter {
    /** It has no forms, and so no state. */
    public static final RangeFilter ALL = new RangeFilter(KeyRanges.ALL);

    final KeyRanges ranges;

    /** What the last {@link FormCheck} has found, and the view for which it did. */
    final Map<KeyForm, FormWitnesses> witnesses = new LinkedHashMap<>();

    long checkedThrough = Capture.NO_COPY;

    private final KeyRanges withMargins;
    private final Set<KeyForm> unsent;

    public RangeFilter(KeyRanges ranges) {
        this.ranges = ranges;
        withMargins = ranges.withMargins();
        unsent = new LinkedHashSet<>(ranges.forms());
        unsent.forEach(form -> witnesses.put(form, new FormWitnesses(form)));
    }

    /** The process forgets what it has met with its former copy. */
    void onFreshCopy() {
        unsent.addAll(ranges.forms());
    }

    /** Tells whether the key lies in a collection of which a sample has yet to be sent. */
    boolean seeks(Key key) {
        return !Collections.disjoint(unsent, ranges.formsFor(key));
    }

    /** Returns the first key that a new copy must look at, from this one on. */
    Key ceiling(Key key) {
        Key lowest = seeks(key) ? key : withMargins.ceiling(key);
        for (KeyForm form : ranges.forms()) {
            if (key.compareTo(form.prefix()) < 0 && form.prefix().compareTo(lowest) < 0) {
                lowest = form.prefix();
            }
        }
        return lowest;
    }

    Section cut(Section whole) {
        Map<KeyForm, Key> samples = whole.samples(ranges, unsent::contains);
        if (samples.isEmpty()) {
            return whole.within(ranges);
        }
        unsent.removeAll(samples.keySet());
        return whole.within(ranges.union(KeyRanges.of(samples.values().stream()
                .map(key -> new KeyRange(key, key.successor()))
                .toList())));
    }
}
