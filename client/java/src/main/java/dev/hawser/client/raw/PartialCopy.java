package dev.hawser.client.raw;

import dev.hawser.client.copy.Contents;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.CollectionKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ranges of a share that have been fetched, all as of one time. For one thread at a time. */
public final class PartialCopy {
    private final ReadSet fetched = new ReadSet();
    private ShareCopy copy;

    /** By the prefix of the collection in which a read has found nothing. */
    private final Map<Key, Key> samples = new HashMap<>();

    /** Gets more of a share for one run. */
    public interface Source {
        /**
         * Adds a first part of the selection to the copy, or throws.
         *
         * @param mayGoOn false if the run must start again even so
         */
        void fetch(Selection selection, boolean mayGoOn);

        /** Tells whether even a blind write should look at the key's object first. */
        default boolean wantsLookAt(Key key) {
            return false;
        }
    }

    public PartialCopy(ShareIdentity share) {
        copy = ShareCopy.of(share.name(), share.generation(), Pages.EMPTY);
    }

    public void add(Extract extract) {
        copy = new ShareCopy(
                copy.name(), copy.generation(), new Contents(copy.pages().with(extract.objects())), List.of());
        fetched.add(extract.range());
        if (!extract.sample().equals(Key.EMPTY)) {
            CollectionKey asked =
                    Objects.requireNonNull(CollectionKey.owning(extract.range().from()));
            samples.put(asked.prefix(), extract.sample());
        }
    }

    /** Returns the {@link Extract#sample} that a read of the collection has brought, or null. */
    public @Nullable Key sampleFor(CollectionKey collection) {
        return samples.get(collection.prefix());
    }

    /** Returns the objects so far. It lacks those of the other ranges, which does not mean that there are none. */
    public ShareCopy copy() {
        return copy;
    }

    /** Returns the selection's range from the first key that has not been fetched, or null if all have. */
    @Nullable
    KeyRange missingOf(Selection selection) {
        return fetched.restOf(selection);
    }
}
