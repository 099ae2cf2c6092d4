package dev.hawser.client.raw;

import dev.hawser.client.copy.Contents;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.compute.ComputeException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Workspace;
import dev.hawser.kernel.objects.Write;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A share as it would be if a transaction committed now. Writes are applied only when a read needs them, which in most
 * transactions is never.
 */
final class Preview implements Workspace {
    private static final TxId ANY_ID = new TxId(0, 0, 0);

    private Contents objects;

    /** What the writes have made of each key since the objects were last needed in order: a put or a delete. */
    private Map<Key, Change> unfolded = new LinkedHashMap<>();

    private final Effects effects = new Effects(this, Long.MAX_VALUE, ANY_ID);
    private final Map<Key, Integer> appendIndexByKey = new HashMap<>();
    private int appliedCount;
    private Key lastChanged = Key.EMPTY;

    Preview(Contents base) {
        objects = base;
    }

    /** Applies those of the writes that are new since the last call. */
    Preview after(List<Write> writes) {
        for (; appliedCount < writes.size(); appliedCount++) {
            Write write = writes.get(appliedCount);
            if (hasResult(write)) {
                effects.apply(write);
            }
            if (write instanceof Write.Append) {
                appendIndexByKey.put(lastChanged, appliedCount);
            }
        }
        return this;
    }

    /** An update that the leader will deny shows none of its steps. */
    private boolean hasResult(Write write) {
        try {
            if (write instanceof Write.Compute update) {
                var unused = update.patchOf(get(update.key()));
            }
            return true;
        } catch (ComputeException noResult) {
            return false;
        }
    }

    Pages pages() {
        if (!unfolded.isEmpty()) {
            objects = new Contents(objects.pages().with(List.copyOf(unfolded.values())));
            unfolded = new LinkedHashMap<>();
        }
        return objects.pages();
    }

    /** Returns the index of the append that is shown under this key, or null if none is. */
    @Nullable
    Integer appendAt(Key key) {
        return appendIndexByKey.get(key);
    }

    @Override
    public byte @Nullable [] get(Key key) {
        Change last = unfolded.get(key);
        return last == null ? objects.get(key) : last.applyTo(null);
    }

    @Override
    public @Nullable Key firstIn(KeyRange range) {
        return pages().firstIn(range);
    }

    @Override
    public @Nullable Key lastIn(KeyRange range) {
        return pages().lastIn(range);
    }

    @Override
    public void apply(Change change) {
        lastChanged = change.key();
        byte[] object = change.applyTo(get(lastChanged));
        unfolded.put(
                lastChanged, object == null ? new Change.Delete(lastChanged) : new Change.Put(lastChanged, object));
    }
}
