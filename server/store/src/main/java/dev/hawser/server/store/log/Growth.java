package dev.hawser.server.store.log;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.ShareView;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds out, without merging any patch, whether a part could take an object past the limit on its size. */
public final class Growth {
    /** No counter is larger. */
    static final int COUNTER_BYTES = 16;

    /** No object that a place makes is larger. */
    private static final int PLACE_BYTES = Key.MAX_DERIVED_BYTES;

    private Growth() {}

    static boolean mayPassLimit(ShareView share, Part part) {
        long mostBytes = share.largestBytes();
        for (Write write : part.writes()) {
            mostBytes += bytesOf(write);
        }
        return mostBytes > Fields.MAX_OBJECT_BYTES && mayPassLimitAtSomeKey(share, part);
    }

    private static boolean mayPassLimitAtSomeKey(ShareView share, Part part) {
        Map<Key, Long> writtenBytes = new HashMap<>();
        for (Write write : part.writes()) {
            long written = writtenBytes.merge(write.key(), (long) bytesOf(write), Long::sum);
            if (write.isPatch() && written + Math.max(0, share.sizeOf(write.key())) > Fields.MAX_OBJECT_BYTES) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the key of a patch that may take an object past the limit together with a place or an append of the same part, or null.
     * Those write keys that they do not name. A rehearsal cannot settle that, as it gives appends other keys than the commit will.
     */
    static @Nullable Key patchPastLimitInAnOrder(ShareView share, Part part, long snapshot) {
        int madeBytes = -1;
        long mostBytes = 0;
        for (Write write : part.writes()) {
            mostBytes += bytesOf(write);
            if (write.changesAnOrder()) {
                madeBytes = Math.max(madeBytes, Math.max(write.fieldBytes(), PLACE_BYTES));
            }
        }
        if (madeBytes < 0 || mostBytes + Math.max(madeBytes, share.largestBytes()) <= Fields.MAX_OBJECT_BYTES) {
            return null;
        }
        Map<Key, Long> writtenBytes = new TreeMap<>();
        NavigableSet<Key> atRisk = new TreeSet<>();
        for (Write write : part.writes()) {
            long written = writtenBytes.merge(write.key(), (long) bytesOf(write), Long::sum);
            if (write.isPatch() && written + Math.max(madeBytes, share.sizeOf(write.key())) > Fields.MAX_OBJECT_BYTES) {
                atRisk.add(write.key());
            }
        }
        for (Write write : part.writes()) {
            if (write.changesAnOrder()
                    && Claim.of(part.share(), write, snapshot).span() instanceof KeyRange range) {
                Key key = atRisk.ceiling(range.from());
                if (key != null && range.contains(key)) {
                    return key;
                }
            }
        }
        return null;
    }

    /** Returns a size by which the write can grow its object at most. */
    public static int bytesOf(Write write) {
        if (write instanceof Write.Compute) {
            return write.fieldBytes() + Program.MAX_GROWTH_BYTES;
        }
        return write instanceof Change.Add ? COUNTER_BYTES : write.fieldBytes();
    }
}
