package dev.hawser.client.raw;

import dev.hawser.client.copy.Contents;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ranges of a share that have been fetched, all as of one time. For one thread at a time. */
public final class PartialCopy {
    private final ReadSet fetched = new ReadSet();
    private ShareCopy copy;

    /** By the prefix of each collection that has been read. The sample is empty unless a read has found nothing and brought one. */
    private final Map<Key, Key> samples = new HashMap<>();

    /** By the start of each range that has been found empty. */
    private final Map<Key, Key> samplesOfMisses = new HashMap<>();

    /** Gets more of a share for one run. */
    public interface Source {
        /** Adds a first part of the selection to the copy, or throws. */
        void fetch(Selection selection);
    }

    public PartialCopy(ShareIdentity share) {
        copy = ShareCopy.of(share.name(), share.generation(), Pages.EMPTY);
    }

    public void add(Selection selection, Extract extract) {
        Pages pages;
        if (selection.keys().isEmpty()) {
            pages = copy.pages().with(extract.objects());
            fetched.add(extract.range());
        } else {
            // It may have other spellings of the keys too, which need not hold at its times.
            Pages found = Pages.EMPTY.with(extract.objects());
            List<Change> named = new ArrayList<>();
            for (Key key :
                    selection.keys().stream().filter(extract.range()::contains).toList()) {
                fetched.add(Selection.of(key).range());
                byte[] object = found.get(key);
                if (object != null) {
                    named.add(new Change.Put(key, object));
                }
            }
            pages = copy.pages().with(named);
        }
        copy = new ShareCopy(copy.name(), copy.generation(), new Contents(pages), List.of());
        if (extract.objects().length() == 0) {
            samplesOfMisses.put(extract.range().from(), extract.sample());
        }
        CollectionKey asked = CollectionKey.owning(extract.range().from());
        if (asked != null) {
            samples.merge(asked.prefix(), extract.sample(), (old, sample) -> sample.equals(Key.EMPTY) ? old : sample);
        }
    }

    /** Returns the {@link Extract#sample} or else a key that a read of the collection has brought, or null. */
    @Nullable
    Key sampleFor(CollectionKey collection) {
        Key sample = samples.get(collection.prefix());
        return Key.EMPTY.equals(sample) ? copy.pages().firstIn(collection.range()) : sample;
    }

    /** Returns what a leader has given in place of this very key, or null if none has missed it. */
    @Nullable
    Key sampleInPlaceOf(Key key) {
        return samplesOfMisses.get(key);
    }

    boolean hasRead(CollectionKey collection) {
        return samples.containsKey(collection.prefix());
    }

    /** Returns the objects so far. It lacks those of the other ranges, which does not mean that there are none. */
    public ShareCopy copy() {
        return copy;
    }

    /** Returns those of the keys that have not been fetched, in order and each once. */
    List<Key> missingOf(List<Key> keys) {
        return keys.stream()
                .filter(key -> !fetched.contains(key))
                .sorted()
                .distinct()
                .toList();
    }

    /** Returns the selection's range from the first key that has not been fetched, or null if all have. */
    public @Nullable KeyRange missingOf(Selection selection) {
        return fetched.restOf(selection);
    }
}
