package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Workspace;
import dev.hawser.kernel.objects.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A share as it would be if a transaction committed now. Writes are applied only when a read needs them, which in most
 * transactions is never.
 */
final class Preview implements Workspace {
    private static final TxId ANY_ID = new TxId(0, 0, 0);

    private final TreeEditor<byte[]> objects;
    private final Effects effects = new Effects(this, Long.MAX_VALUE, ANY_ID);
    private final Map<Key, Integer> appendIndexByKey = new HashMap<>();
    private int appliedCount;
    private Key lastChanged = Key.EMPTY;

    Preview(Tree<byte[]> base) {
        objects = base.edit();
    }

    /** Applies those of the writes that are new since the last call, and returns the result. */
    TreeEditor<byte[]> after(List<Write> writes) {
        for (; appliedCount < writes.size(); appliedCount++) {
            Write write = writes.get(appliedCount);
            effects.apply(write);
            if (write instanceof Write.Append) {
                appendIndexByKey.put(lastChanged, appliedCount);
            }
        }
        return objects;
    }

    /** Returns the index of the append that is shown under this key, or null if none is. */
    @Nullable
    Integer appendAt(Key key) {
        return appendIndexByKey.get(key);
    }

    @Override
    public byte @Nullable [] get(Key key) {
        return objects.get(key);
    }

    @Override
    public @Nullable Key firstIn(KeyRange range) {
        return objects.firstIn(range);
    }

    @Override
    public @Nullable Key lastIn(KeyRange range) {
        return objects.lastIn(range);
    }

    @Override
    public void apply(Change change) {
        lastChanged = change.key();
        byte[] object = change.applyTo(objects.get(lastChanged));
        if (object == null) {
            objects.remove(lastChanged);
        } else {
            objects.put(lastChanged, object);
        }
    }
}
