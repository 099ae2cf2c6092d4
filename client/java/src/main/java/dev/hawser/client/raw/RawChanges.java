package dev.hawser.client.raw;

import dev.hawser.ChangeSet;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.util.function.Consumer;

/** What every {@link ChangeSet} is on the inside. */
public interface RawChanges extends ChangeSet {
    /** Returns the snapshot that the watcher is given with these changes. Its shares are the ones that their names mean. */
    RawSnapshot after();

    /** Visits the changed keys that lie in a range of a share, in any order and perhaps more than once. */
    void forEachKey(String share, KeyRange range, Consumer<Key> visitor);

    /** Tells whether a doubt begins or ends in the range with no commit to show for it, which happens only in a catch-up. */
    default boolean changesDoubts(String share, KeyRange range) {
        return false;
    }

    /** Returns the objects before and after the changes, for a key that {@link #forEachKey} has visited. */
    Difference differenceAt(String share, Key key);
}
