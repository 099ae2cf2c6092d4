package dev.hawser.client.raw;

import dev.hawser.ChangeSet;
import dev.hawser.ReadContext;
import dev.hawser.ShareNotOpenException;
import dev.hawser.Transaction;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Gets from the types that applications hold to what they are on the inside. */
public final class Raw {
    private Raw() {}

    public static ShareReader reader(ReadContext context, String share) {
        if (context instanceof RawTransaction tx) {
            return tx.writer(share);
        }
        if (context instanceof RawSnapshot.Unchecked unchecked) {
            return unchecked.snapshot().reader(share);
        }
        InsideBody.forbidRead("a snapshot");
        return inside(context, RawSnapshot.class).reader(share);
    }

    public static ShareWriter writer(Transaction tx, String share) {
        return inside(tx, RawTransaction.class).writer(share);
    }

    public static ShareReader reader(ReadContext context, ShareIdentity share) {
        try {
            ShareReader reader =
                    context instanceof Fetching fetching && (share.isRemote() || !(context instanceof RawTransaction))
                            ? fetching.remote(share)
                            : reader(context, share.name());
            share.require(reader.base());
            return reader;
        } catch (ShareNotOpenException absent) {
            throw share.isDeleted() ? share.absence() : absent;
        }
    }

    public static ShareWriter writer(Transaction tx, ShareIdentity share) {
        return (ShareWriter) reader(inside(tx, RawTransaction.class), share);
    }

    /** Returns the changed keys that lie in a range of a share, in order and each once. */
    public static Set<Key> changedKeys(ChangeSet changes, ShareIdentity share, KeyRange range) {
        Set<Key> keys = new TreeSet<>();
        RawChanges raw = inside(changes, RawChanges.class);
        if (isAbout(raw, share)) {
            raw.forEachKey(share.name(), range, keys::add);
            // A key that has left the open ranges has not been deleted.
            KeyRanges open = raw.after().reader(share.name()).base().ranges();
            if (!open.isAll()) {
                keys.removeIf(key -> open.firstOutside(key) != null);
            }
        }
        return keys;
    }

    /** Tells whether anything in a range of a share has changed, or has gone into doubt or come out of it. */
    public static boolean touches(ChangeSet changes, ShareIdentity share, KeyRange range) {
        RawChanges raw = inside(changes, RawChanges.class);
        return !changedKeys(changes, share, range).isEmpty()
                || (isAbout(raw, share) && raw.changesDoubts(share.name(), range));
    }

    /** Returns the share as the changes leave it, or null if they are not about it. */
    public static @Nullable ShareReader after(ChangeSet changes, ShareIdentity share) {
        RawChanges raw = inside(changes, RawChanges.class);
        return isAbout(raw, share) ? raw.after().reader(share.name()) : null;
    }

    private static boolean isAbout(RawChanges raw, ShareIdentity share) {
        return raw.after().holds(share.name())
                && raw.after().reader(share.name()).base().generation() == share.generation();
    }

    /** Returns the objects that differ in a range of a share, in key order. */
    public static List<Difference> differences(ChangeSet changes, ShareIdentity share, KeyRange range) {
        RawChanges raw = inside(changes, RawChanges.class);
        return changedKeys(changes, share, range).stream()
                .map(key -> raw.differenceAt(share.name(), key))
                .filter(difference -> !difference.isEmpty())
                .toList();
    }

    private static <T> T inside(Object outside, Class<T> type) {
        if (!type.isInstance(outside)) {
            throw new IllegalArgumentException("Pass what the library gave you, not " + outside + ".");
        }
        return type.cast(outside);
    }
}
