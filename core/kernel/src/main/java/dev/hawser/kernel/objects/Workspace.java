package dev.hawser.kernel.objects;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import org.jspecify.annotations.Nullable;

/** The objects of one share, as writes meet them: a store's current state, or a transaction's private one. */
public interface Workspace {
    byte @Nullable [] get(Key key);

    @Nullable
    Key firstIn(KeyRange range);

    @Nullable
    Key lastIn(KeyRange range);

    void apply(Change change);
}
