package dev.hawser.kernel.objects;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.TreeEditor;
import org.jspecify.annotations.Nullable;

/** A workspace over a tree of one's own, for trying writes out. */
public final class TreeWorkspace implements Workspace {
    private final TreeEditor<byte[]> tree;
    private final Observer observer;

    /** Hears of each change once it has been made. */
    public interface Observer {
        void onChange(Change change, byte @Nullable [] result);
    }

    public TreeWorkspace(TreeEditor<byte[]> tree, Observer observer) {
        this.tree = tree;
        this.observer = observer;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        return tree.get(key);
    }

    @Override
    public @Nullable Key firstIn(KeyRange range) {
        return tree.firstIn(range);
    }

    @Override
    public @Nullable Key lastIn(KeyRange range) {
        return tree.lastIn(range);
    }

    @Override
    public void apply(Change change) {
        byte[] result = change.applyTo(get(change.key()));
        if (result == null) {
            tree.remove(change.key());
        } else {
            tree.put(change.key(), result);
        }
        observer.onChange(change, result);
    }
}
