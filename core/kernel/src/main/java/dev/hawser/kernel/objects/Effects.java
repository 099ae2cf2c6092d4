package dev.hawser.kernel.objects;

import dev.hawser.kernel.compute.ComputeException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the writes that one commit makes to one share into changes, in order. */
public final class Effects {
    /** How much longer than its prefix the key of an appended object is. */
    public static final int APPENDED_KEY_BYTES = Long.BYTES + TxId.SORTABLE_BYTES + Integer.BYTES;

    private final Workspace workspace;
    private final long time;
    private final TxId id;
    private int appends;

    /** A transaction that previews its own writes passes {@code Long.MAX_VALUE} as the time. */
    public Effects(Workspace workspace, long time, TxId id) {
        this.workspace = workspace;
        this.time = time;
        this.id = id;
    }

    public void apply(Write write) {
        Change change = write instanceof Change outright ? outright : changeOfNamedKey(write, workspace::get);
        if (change != null) {
            workspace.apply(change);
        } else if (write instanceof Write.Append append) {
            workspace.apply(new Change.Put(nextAppendKey(append.key()), append.object()));
        } else if (write instanceof Write.Place place) {
            new ListOrder(place.key()).place(workspace, place);
        } else if (write instanceof Write.Unplace unplace) {
            new ListOrder(unplace.key()).unplace(workspace, unplace.element());
        }
    }

    /** Returns what the writes that name one key make of its object. */
    public static byte @Nullable [] objectAfter(List<Write> writes, byte @Nullable [] before) {
        byte[] object = before;
        for (Write write : writes) {
            byte[] met = object;
            Change change = changeOfNamedKey(write, same -> met);
            object = change == null ? met : change.applyTo(met);
        }
        return object;
    }

    /** Returns what a write does to the key that it names, or null if nothing. */
    public static @Nullable Change changeOfNamedKey(Write write, Function<Key, byte @Nullable []> objects) {
        if (write instanceof Write.PatchIfPresent patch) {
            return objects.apply(patch.key()) == null ? null : new Change.Patch(patch.key(), patch.fields());
        } else if (write instanceof Write.Replace replace) {
            return new Change.Patch(replace.key(), replace.fields());
        } else if (write instanceof Write.Compute update) {
            byte[] object = objects.apply(update.key());
            try {
                return object == null ? null : update.patchOf(object);
            } catch (ComputeException noResult) {
                // This is a preview or a rehearsal of an attempt that will be denied. A rehearsal must still count the
                // cost.
                return new Change.Patch(update.key(), update.fields());
            }
        }
        return write instanceof Change change ? change : null;
    }

    /** Returns the keys where an append may land if it commits after the time. */
    public static KeyRange appendsAfter(Key prefix, long time) {
        return new KeyRange(
                prefix.plusLong(time + 1), KeyRange.withPrefix(prefix).to());
    }

    /**
     * Returns a key for an item of a queue that comes from another cluster. Its own key has that cluster's time, and later appends could land
     * before it. This one has the time 0.
     */
    public static Key earlyAppendKey(Key prefix, long ordinal) {
        return prefix.plusLong(0).plusLong(ordinal);
    }

    private Key nextAppendKey(Key prefix) {
        byte[] ordinal = ByteBuffer.allocate(Integer.BYTES).putInt(appends++).array();
        return prefix.plusLong(time).plus(id.sortable()).plus(ordinal);
    }
}
