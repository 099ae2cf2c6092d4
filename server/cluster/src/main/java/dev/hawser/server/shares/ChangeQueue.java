package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.Workpiece;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes encoded changes to shares, in their order, without an object for any of them. It gathers a few dozen first, so that they wait for
 * memory together. The shares must not be used otherwise until it has been {@linkplain #flush flushed}.
 */
public final class ChangeQueue {
    private static final int SIZE = SharePrefetcher.MAX_KEYS;

    private final Places places;
    private final ChangeCursor[] changes = new ChangeCursor[SIZE];
    private final int[] shares = new int[SIZE];
    private final long[] times = new long[SIZE];
    private final Workpiece workpiece = new Workpiece();
    private @Nullable Observer observer;
    private int count;

    /** Sees each change just before it is made. */
    public interface Observer {
        /** Takes the change's time and the object that it finds. The cursor and the workpiece are good only during the call. */
        void beforeChange(int share, long time, ChangeCursor change, Workpiece object);
    }

    public ChangeQueue(IntFunction<ShareObjects> shareById) {
        places = new Places(shareById);
        Arrays.setAll(changes, unused -> new ChangeCursor());
    }

    public void observeWith(@Nullable Observer given) {
        observer = given;
    }

    /** Takes the change that starts at the position and does not reach past the limit, and returns where it ends. */
    public int add(int share, long time, byte[] array, int position, int limit) {
        if (count == SIZE) {
            flush();
        }
        ChangeCursor change = changes[count].moveTo(array, position, limit);
        places.add(share, KeyHash.of(array, change.keyStart(), change.keyEnd()));
        shares[count] = share;
        times[count++] = time;
        return change.end();
    }

    /** Takes the changes of the reader's next entry, which follows its share's number. */
    public void addEntry(ByteReader in) {
        int share = in.readInt();
        long time = LogEntry.readTime(in);
        for (int next = in.skipBytes(); next < in.position(); ) {
            next = add(share, time, in.array(), next, in.position());
        }
    }

    /** Makes the changes that are still waiting. */
    public void flush() {
        if (count == 0) {
            return;
        }
        places.find(changes);
        for (int i = 0; i < count; i++) {
            ChangeCursor change = changes[i];
            ShareObjects share = places.share(i);
            synchronized (share) {
                places.seek(i, change);
                if (observer != null) {
                    observer.beforeChange(
                            shares[i], times[i], change, share.editor().lend(workpiece));
                }
                share.applyToSought(change, places.hash(i), times[i], workpiece);
            }
            change.release();
        }
        places.clear();
        workpiece.setAbsent();
        count = 0;
    }
}
