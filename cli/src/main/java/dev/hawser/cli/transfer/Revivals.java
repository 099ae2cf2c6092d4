package dev.hawser.cli.transfer;

import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.values.CollectionKey;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a file may be a new edition of one that has been imported, and bring back what has been deleted since. It may if it repeats
 * a key of a share that an import has written, and also has something that the cluster lacks.
 */
final class Revivals {
    private @Nullable String repeated;
    private @Nullable String lacking;

    /** Takes a share that is in use, as the file and the cluster have it. */
    void compare(String share, Pages wanted, Pages held) {
        if (LoadNote.allIn(held).values().stream().noneMatch(note -> note.run() > 0)) {
            return;
        }
        for (Key key = wanted.firstIn(KeyRange.ORDINARY); key != null; ) {
            CollectionKey collection = CollectionKey.owning(key);
            KeyRange range = InOrder.rangeOf(collection, key);
            if (collection != null && Sequence.isOne(collection)) {
                // The keys of its items say nothing, and it is written whole.
                if (held.firstIn(range) == null) {
                    lacking = CollectionKey.describe(range.from()) + " in " + share;
                }
            } else if (!KeyNames.KEYS.contains(key)) {
                compareEntries(share, wanted.scan(range), held);
            }
            key = wanted.firstIn(new KeyRange(range.to(), Key.RESERVED));
        }
    }

    private void compareEntries(String share, PageCursor wanted, Pages held) {
        while ((repeated == null || lacking == null) && wanted.next()) {
            if (held.get(wanted.key()) != null) {
                repeated = share;
            } else if (lacking == null) {
                lacking = CollectionKey.describe(wanted.key()) + " in " + share;
            }
        }
    }

    void addMissingShare(String share) {
        lacking = "the share " + share;
    }

    void refuse() {
        if (repeated != null && lacking != null) {
            throw new IllegalStateException(
                    ("The file repeats keys of the share '%s', which an earlier import has written. So what the cluster lacks of it, such as %s,"
                                    + " may have been deleted or moved since. Import only the rows that are new or changed, or give --again to"
                                    + " add all that is lacking. Nothing was imported.")
                            .formatted(repeated, lacking));
        }
    }
}
