package dev.hawser.kernel.objects;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.nio.ByteBuffer;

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
        if (write instanceof Change change) {
            workspace.apply(change);
        } else if (write instanceof Write.PatchIfPresent patch) {
            if (workspace.get(patch.key()) != null) {
                workspace.apply(new Change.Patch(patch.key(), patch.fields()));
            }
        } else if (write instanceof Write.Replace replace) {
            workspace.apply(new Change.Patch(replace.key(), replace.fields()));
        } else if (write instanceof Write.Append append) {
            workspace.apply(new Change.Put(nextAppendKey(append.key()), append.object()));
        } else if (write instanceof Write.Place place) {
            new ListOrder(place.key()).place(workspace, place);
        } else if (write instanceof Write.Unplace unplace) {
            new ListOrder(unplace.key()).unplace(workspace, unplace.element());
        }
    }

    /** Returns the keys where an append may land if it commits after the time. */
    public static KeyRange appendsAfter(Key prefix, long time) {
        return new KeyRange(
                prefix.plusLong(time + 1), KeyRange.withPrefix(prefix).to());
    }

    private Key nextAppendKey(Key prefix) {
        byte[] ordinal = ByteBuffer.allocate(Integer.BYTES).putInt(appends++).array();
        return prefix.plusLong(time).plus(id.sortable()).plus(ordinal);
    }
}
