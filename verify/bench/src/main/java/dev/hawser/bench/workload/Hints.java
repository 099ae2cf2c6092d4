package dev.hawser.bench.workload;

import dev.hawser.InDoubtException;
import dev.hawser.ReadContext;
import dev.hawser.SharedMap;
import org.jspecify.annotations.Nullable;

/** Reads that only help to choose what a transaction will do. */
public final class Hints {
    private Hints() {}

    /** Returns a value, or null if there is none or it is in doubt. */
    public static <V> @Nullable V peek(SharedMap<Integer, V> map, ReadContext view, int key) {
        try {
            return map.get(view, key);
        } catch (InDoubtException unsettled) {
            return null;
        }
    }
}
