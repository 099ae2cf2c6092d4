package dev.hawser.server.store.state;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.server.shares.ChangeRun;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/**
 * Changes to one share that have been committed and are not yet in its tree, in the order of their making.
 *
 * <p>Each is kept as its time, a link, and its encoding. The link leads to the change before it whose key has the same slot
 * in the index. So adding one touches the end of one array and a slot of another, and compares no keys.
 */
final class PendingChanges {
    private static final int SLOTS = 1024;
    private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final ByteWriter log = new ByteWriter();

    /** For each slot, where its newest change starts, or 0. */
    private final int[] index = new int[SLOTS];

    private final ChangeCursor cursor = new ChangeCursor();
    private int count;

    int count() {
        return count;
    }

    int bytes() {
        return log.size();
    }

    void add(Change change, long time) {
        int slot = slotOf(change.key());
        log.writeLong(time).writeFixedInt(index[slot]);
        index[slot] = log.size();
        change.write(log);
        count++;
    }

    /** Tells whether the key has a change with a time above the given one. */
    boolean changesAfter(Key key, long time) {
        byte[] bytes = log.array();
        for (int start = index[slotOf(key)]; start != 0; start = (int) INTS.get(bytes, start - Integer.BYTES)) {
            if ((long) LONGS.get(bytes, start - HEAD_BYTES) > time
                    && cursor.moveTo(bytes, start, log.size()).hasKey(key)) {
                return true;
            }
        }
        return false;
    }

    /** Gives the run the changes to make to the objects, and forgets them. */
    void moveTo(ChangeRun run, ShareObjects objects) {
        forEach(log.toSlice(), (change, time) -> {
            index[slotOf(change.key())] = 0;
            run.add(objects, change, time);
        });
        log.clear();
        cursor.release();
        count = 0;
    }

    /** Returns a function that makes the present changes to a copy of the share, and that any thread may call. */
    UnaryOperator<ShareCopy> freeze() {
        Slice frozen = Slice.of(Arrays.copyOf(log.array(), log.size()));
        return copy -> {
            ShareObjects objects = ShareObjects.draftOf(copy);
            forEach(frozen, objects::apply);
            return objects.freeze();
        };
    }

    private static void forEach(Slice changes, ObjLongConsumer<Change> action) {
        for (ByteReader in = changes.reader(); in.hasMore(); ) {
            long time = in.readLong();
            in.skip(Integer.BYTES);
            action.accept(Change.read(in), time);
        }
    }

    private static int slotOf(Key key) {
        return key.hashCode() & (SLOTS - 1);
    }
}
