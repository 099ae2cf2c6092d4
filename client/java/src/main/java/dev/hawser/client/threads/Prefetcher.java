package dev.hawser.client.threads;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Loads objects that other cores have written into this core's cache, many at a time. Each would else stall the loop for a tenth of a
 * microsecond, and a call has dozens. Java has no instruction for that, so this reads a little of each.
 */
public final class Prefetcher {
    /** What so many calls need fits in the nearest cache. */
    public static final int GROUPS_AT_ONCE = 16;

    private static final int CACHE_LINE_BYTES = 64;

    /** The processor foresees the rest of a longer array by itself. */
    private static final int MOST_ARRAY_BYTES = 1_024;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private int sink;

    /** Loads the first few of a queue's groups. */
    public void load(Queue<Object[]> queue) {
        List<Object[]> first = new ArrayList<>(Math.min(queue.size(), GROUPS_AT_ONCE));
        for (var groups = queue.iterator(); groups.hasNext() && first.size() < GROUPS_AT_ONCE; ) {
            first.add(groups.next());
        }
        load(first);
    }

    public void load(List<Object[]> groups) {
        int sum = 0;
        for (int i = 0; i < groups.size(); i++) {
            sum += groups.get(i).length;
        }
        for (int i = 0; i < groups.size(); i++) {
            for (Object object : groups.get(i)) {
                sum += object instanceof Prefetcher ? 1 : 0;
            }
        }
        for (int i = 0; i < groups.size(); i++) {
            for (Object object : groups.get(i)) {
                if (object instanceof byte[] bytes) {
                    for (int at = Math.min(bytes.length, MOST_ARRAY_BYTES) - 1; at > 0; at -= CACHE_LINE_BYTES) {
                        sum += bytes[at];
                    }
                } else if (object instanceof long[] longs && longs.length > 0) {
                    sum += (int) longs[longs.length - 1];
                }
            }
        }
        sink = sum;
    }
}
