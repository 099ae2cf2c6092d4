package dev.hawser.client.raw;

import dev.hawser.InDoubtException;
import dev.hawser.RangeNotOpenException;
import dev.hawser.client.copy.Contents;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KeyForm;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One share at one time. It never changes, and any thread may read it. Reading a key that is in doubt throws. */
public final class ShareCopy implements ShareReader {
    private final String name;
    private final long generation;
    private final Contents objects;
    private final List<Doubt> doubts;
    private final KeyRanges ranges;
    private final Set<KeyForm> metForms;

    /** Stands for this copy, and keeps none of its objects alive. */
    final Object token = new Object();

    /** Made when it is first needed. Threads may race on this, which only repeats the work. */
    private @Nullable DoubtfulKeys doubtfulKeys;

    /** Takes the objects, and the doubts that are among them. */
    public ShareCopy(String name, long generation, Contents objects, List<Doubt> doubts) {
        this(name, generation, objects, doubts, KeyRanges.ALL, Set.of());
    }

    private ShareCopy(
            String name,
            long generation,
            Contents objects,
            List<Doubt> doubts,
            KeyRanges ranges,
            Set<KeyForm> metForms) {
        this.metForms = metForms;
        this.ranges = ranges;
        this.name = name;
        this.generation = generation;
        this.objects = objects;
        this.doubts = doubts;
    }

    public static ShareCopy of(String name, long generation, Pages objects) {
        List<Doubt> doubts = new ArrayList<>(0);
        for (PageCursor cursor = objects.scan(Doubt.KEYS); cursor.next(); ) {
            doubts.add(Doubt.fromObject(cursor.value()));
        }
        return new ShareCopy(name, generation, new Contents(objects), List.copyOf(doubts));
    }

    /** Returns the same objects as a copy of only some ranges, in which they must all lie. */
    public ShareCopy within(KeyRanges open, Set<KeyForm> met) {
        return open.isAll() ? this : new ShareCopy(name, generation, objects, doubts, open, met);
    }

    /** Returns those forms of its ranges of which the share has a key, within them or not. */
    public Set<KeyForm> metForms() {
        return metForms;
    }

    /** Tells whether all its keys in the form's collection are strays, which only a key of that form elsewhere excuses. */
    public boolean excusesStraysFrom(KeyForm form) {
        return metForms.contains(form)
                && objects.anyKeyIn(form.range()) != null
                && ranges.within(form.range()).stream().allMatch(open -> objects.anyKeyIn(open) == null);
    }

    public KeyRanges ranges() {
        return ranges;
    }

    public void requireOpen(Span span) {
        Key outside = ranges.firstOutside(span);
        if (outside != null) {
            throw new RangeNotOpenException(name, CollectionKey.describe(outside));
        }
    }

    public Contents contents() {
        return objects;
    }

    public List<Doubt> doubts() {
        return doubts;
    }

    public DoubtfulKeys doubtfulKeys() {
        DoubtfulKeys known = doubts.isEmpty() ? DoubtfulKeys.NONE : doubtfulKeys;
        if (known == null) {
            known = new DoubtfulKeys(doubts, ranges);
            doubtfulKeys = known;
        }
        return known;
    }

    public String name() {
        return name;
    }

    /** See {@link ShareIdentity#generation}. */
    public long generation() {
        return generation;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        dependOn(key);
        return objects.get(key);
    }

    @Override
    public void scan(KeyRange range, BiPredicate<Key, byte[]> visitor) {
        Scans.visit(pages(), range, visitor, this::dependOn);
    }

    @Override
    public void dependOn(Span span) {
        requireOpen(span);
        Key doubtful = firstInDoubt(span);
        if (doubtful != null) {
            throw new InDoubtException(name, CollectionKey.describe(doubtful));
        }
    }

    @Override
    public @Nullable Key otherSpellingOf(Key key) {
        return objects.get(key) != null ? null : pages().otherSpellingOf(key);
    }

    @Override
    public ShareCopy base() {
        return this;
    }

    @Override
    public Pages pages() {
        return objects.pages();
    }

    /** Returns a key of the span that is in doubt, or null if there is none. */
    public @Nullable Key firstInDoubt(Span span) {
        for (Doubt doubt : doubts) {
            for (Span doubtful : doubt.spans()) {
                if (doubtful.overlaps(span)) {
                    return span.contains(doubtful.from()) ? doubtful.from() : span.from();
                }
            }
        }
        return null;
    }
}
