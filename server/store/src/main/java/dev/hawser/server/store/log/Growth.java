package dev.hawser.server.store.log;

import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.ShareObjects;
import java.util.HashMap;
import java.util.Map;

/** Finds out, without merging any patch, whether a part could take an object past the limit on its size. */
final class Growth {
    /** No counter is larger. */
    static final int COUNTER_BYTES = 16;

    private Growth() {}

    /** The answer depends only on the objects, so all replicas give the same. */
    static boolean mayPassLimit(ShareObjects share, Part part) {
        long mostBytes = share.largestBytes();
        for (Write write : part.writes()) {
            mostBytes += bytesOf(write);
        }
        return mostBytes > Fields.MAX_OBJECT_BYTES && mayPassLimitAtSomeKey(share, part);
    }

    private static boolean mayPassLimitAtSomeKey(ShareObjects share, Part part) {
        Map<Key, Long> writtenBytes = new HashMap<>();
        for (Write write : part.writes()) {
            long written = writtenBytes.merge(write.key(), (long) bytesOf(write), Long::sum);
            if (write.isPatch()) {
                byte[] before = share.objectAt(write.key());
                if (written + (before == null ? 0 : before.length) > Fields.MAX_OBJECT_BYTES) {
                    return true;
                }
            }
        }
        return false;
    }

    private static int bytesOf(Write write) {
        return write instanceof Change.Add ? COUNTER_BYTES : write.fieldBytes();
    }
}
