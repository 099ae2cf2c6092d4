package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a share has lost lately, each with the time of that. Most are forgotten before anybody asks for their order. So they wait
 * in a <em>queue</em> by time, which has a hash table, and enter a tree only when a range or a frozen copy needs them. The tree also takes
 * whatever does not suit the queue: an early time, a key whose hash is crowded, or the oldest of too many. No key is in both.
 */
final class Deletes {
    /** Sorting so many bytes of keys into the tree takes a few milliseconds. */
    private static final int MAX_QUEUED_BYTES = 256 << 10;

    /** What an entry takes of a tree whose nodes are a third full, apart from its key. */
    static final int BYTES_IN_A_TREE = 48;

    private static final int MAX_PROBES = 32;
    private static final int PLACE_BITS = 20;
    private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    // The places in a record of the queue, which begins with its time.
    private static final int LENGTH = 8;
    private static final int KEY = 10;

    /** Replaces the time of a record whose key has come back. */
    private static final long VOID = Long.MIN_VALUE;

    private static final byte[] NO_QUEUE = {};
    private static final int[] NO_TABLE = {0};

    /** Hears of a delete in the queue. */
    interface Visitor {
        void visit(byte[] key, int from, int to, long time);
    }

    /** Only its keys and their times matter. */
    private final TreeEditor<Boolean> tree = new TreeEditor<>();

    private byte[] queue = NO_QUEUE;
    private int head;
    private int tail;
    private long tailTime;

    /** An entry has some bits of a hash above where its key starts. It stays when its record has left the queue. */
    private int[] table = NO_TABLE;

    private int entries;
    private int size;
    private long keyBytes;
    private long treeKeyBytes;
    private long releasedBytes;
    private @Nullable Visitor onLeavingQueue;

    int size() {
        return size;
    }

    long heldBytes() {
        long inQueue = queue.length + (long) Integer.BYTES * (table.length - NO_TABLE.length);
        long inTree = (long) BYTES_IN_A_TREE * tree.size() + keyBytesInATree(treeKeyBytes);
        return Math.max(leastBytes(), inQueue + inTree);
    }

    long leastBytes() {
        return (long) ShareObjects.HELD_BYTES_PER_ENTRY * size + keyBytes;
    }

    /** The inner nodes have some of the keys again. */
    static long keyBytesInATree(long keyBytes) {
        return keyBytes + keyBytes / 8;
    }

    /** Returns about how much it has left to frozen trees so far. */
    long releasedBytes() {
        return releasedBytes;
    }

    /** Shows the visitor each delete that leaves the queue, for whatever reason. */
    void watchQueueWith(@Nullable Visitor visitor) {
        onLeavingQueue = visitor;
    }

    /** Returns those that are not in the queue. */
    TreeEditor<Boolean> tree() {
        return tree;
    }

    /** Returns the tree, which then has them all. */
    TreeEditor<Boolean> sorted() {
        while (head < tail) {
            sortOldest();
        }
        shrink();
        return tree;
    }

    /** Returns a tree that has all within the range, and leaves the queue as it is. */
    Tree<Boolean> sortedWithin(KeyRange range) {
        TreeEditor<Boolean> copy = tree.freeze().edit();
        byte[] first = range.from().bytes();
        byte[] end = range.to().bytes();
        forEachQueued((key, from, to, time) -> {
            if (Bytes.compare(key, from, to, first, 0, first.length) >= 0
                    && Bytes.compare(key, from, to, end, 0, end.length) < 0) {
                copy.put(keyOf(key, from, to), time, true);
            }
        });
        return copy.freeze();
    }

    void forEachQueued(Visitor visitor) {
        forEach(queue, head, tail, visitor);
    }

    /** Reads from the memory that a look-up and an addition will need. */
    int load(int hash) {
        return table[hash & (table.length - 1)] + (tail < queue.length ? queue[tail] : 0);
    }

    /** Returns the time of the key's delete, or 0. */
    long timeOf(Key key) {
        int record = find(key.bytes(), 0, key.length(), key.hashCode());
        return record >= 0 ? timeAt(queue, record) : tree.timeOf(key);
    }

    /** Takes a key that it does not have, which is in a part of an array. */
    void add(byte[] key, int from, int to, int hash, long time) {
        size++;
        keyBytes += to - from;
        int bytes = KEY + to - from;
        while (tail - head + bytes > MAX_QUEUED_BYTES) {
            sortOldest();
        }
        if (tail + bytes > queue.length || 2 * entries >= table.length) {
            rebuild(bytes);
        }
        if ((head < tail && time < tailTime) || !tryEnqueue(key, from, to, hash, time)) {
            addToTree(keyOf(key, from, to), time);
        }
    }

    /** Forgets the key that is in a part of an array, if it has it. */
    void remove(byte[] key, int from, int to, int hash) {
        int record = find(key, from, to, hash);
        if (record >= 0) {
            leave(queue, record);
            noteRemoved(to - from);
        } else if (tree.size() > 0) {
            removeFromTree(keyOf(key, from, to));
        }
    }

    /** Forgets those up to the time, and returns the latest time among them, or 0. */
    long removeThrough(long time) {
        long latest = 0;
        for (; head < tail && timeAt(queue, head) <= time; head = endOf(queue, head)) {
            if (timeAt(queue, head) != VOID) {
                latest = timeAt(queue, head);
                leave(queue, head);
                noteRemoved(endOf(queue, head) - head - KEY);
            }
        }
        shrink();
        for (Key key : tree.keysThrough(time)) {
            latest = Math.max(latest, tree.timeOf(key));
            removeFromTree(key);
        }
        return latest;
    }

    private void addToTree(Key key, long time) {
        tree.put(key, time, true);
        treeKeyBytes += key.length();
    }

    private void removeFromTree(Key key) {
        if (tree.remove(key) != null) {
            treeKeyBytes -= key.length();
            noteRemoved(key.length());
            releasedBytes += ShareObjects.heldBytes(key.length(), 0) + ShareObjects.COPIED_BYTES_PER_WRITE;
        }
    }

    private void noteRemoved(int length) {
        size--;
        keyBytes -= length;
    }

    /** Returns where the key's record starts, or -1. */
    private int find(byte[] key, int from, int to, int hash) {
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int entry = table[(hash + probe) & (table.length - 1)];
            if (entry == 0) {
                break;
            }
            int record = (entry & PLACE_MASK) - KEY;
            if ((entry ^ hash) >>> PLACE_BITS == 0
                    && record >= head
                    && timeAt(queue, record) != VOID
                    && Bytes.compare(queue, record + KEY, endOf(queue, record), key, from, to) == 0) {
                return record;
            }
        }
        return -1;
    }

    private boolean tryEnqueue(byte[] key, int from, int to, int hash, long time) {
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int place = (hash + probe) & (table.length - 1);
            if (table[place] == 0) {
                table[place] = (hash & ~PLACE_MASK) | (tail + KEY);
                entries++;
                LONGS.set(queue, tail, time);
                CHARS.set(queue, tail + LENGTH, (char) (to - from));
                System.arraycopy(key, from, queue, tail + KEY, to - from);
                tail += KEY + to - from;
                tailTime = time;
                return true;
            }
        }
        return false;
    }

    private void sortOldest() {
        sort(queue, head);
        head = endOf(queue, head);
    }

    private void sort(byte[] records, int record) {
        if (timeAt(records, record) != VOID) {
            addToTree(keyOf(records, record + KEY, endOf(records, record)), timeAt(records, record));
            leave(records, record);
        }
    }

    private void leave(byte[] records, int record) {
        if (onLeavingQueue != null) {
            onLeavingQueue.visit(records, record + KEY, endOf(records, record), timeAt(records, record));
        }
        LONGS.set(records, record, VOID);
    }

    private void shrink() {
        if (4 * (tail - head) < queue.length) {
            rebuild(0);
        }
    }

    /** Moves the records to a new queue, which has room for half as many again, and for so many more bytes. */
    private void rebuild(int moreBytes) {
        byte[] old = queue;
        int oldTail = tail;
        int count = 0;
        int bytes = moreBytes;
        for (int record = head; record < oldTail; record = endOf(old, record)) {
            if (timeAt(old, record) != VOID) {
                count++;
                bytes += endOf(old, record) - record;
            }
        }
        int record = head;
        queue = bytes == 0 ? NO_QUEUE : new byte[bytes + bytes / 2];
        table = bytes == 0 ? NO_TABLE : new int[2 * Integer.highestOneBit(3 * count + 2)];
        head = 0;
        tail = 0;
        entries = 0;
        for (; record < oldTail; record = endOf(old, record)) {
            int end = endOf(old, record);
            long time = timeAt(old, record);
            if (time != VOID && !tryEnqueue(old, record + KEY, end, KeyHash.of(old, record + KEY, end), time)) {
                sort(old, record);
            }
        }
    }

    private static void forEach(byte[] records, int from, int to, Visitor visitor) {
        for (int record = from; record < to; record = endOf(records, record)) {
            if (timeAt(records, record) != VOID) {
                visitor.visit(records, record + KEY, endOf(records, record), timeAt(records, record));
            }
        }
    }

    private static long timeAt(byte[] records, int record) {
        return (long) LONGS.get(records, record);
    }

    private static int endOf(byte[] records, int record) {
        return record + KEY + (char) CHARS.get(records, record + LENGTH);
    }

    private static Key keyOf(byte[] array, int from, int to) {
        return Key.wrap(Arrays.copyOfRange(array, from, to));
    }
}
