package dev.hawser.kernel.objects;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.TreeEditor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A workspace over a tree of one's own, for trying writes out. */
public final class TreeWorkspace<V> implements Workspace {
    private final TreeEditor<V> tree;
    private final Function<V, byte[]> unwrap;
    private final Function<byte[], V> wrap;
    private final Observer observer;

    /** Hears of each change once it has been made. */
    public interface Observer {
        void onChange(Change change, byte @Nullable [] result);
    }

    /** The functions turn the tree's values into objects, and back. */
    public TreeWorkspace(TreeEditor<V> tree, Function<V, byte[]> unwrap, Function<byte[], V> wrap, Observer observer) {
        this.tree = tree;
        this.unwrap = unwrap;
        this.wrap = wrap;
        this.observer = observer;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        V value = tree.get(key);
        return value == null ? null : unwrap.apply(value);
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
            tree.put(change.key(), wrap.apply(result));
        }
        observer.onChange(change, result);
    }
}
