package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.Write;
import java.util.Arrays;

/**
 * A table of the next few attempts that a leader takes out of its {@linkplain ToGroup.Bundle bundles}. It is filled again and again, and
 * the attempts stay encoded where they arrived, so the usual commit makes no object and the table never leaves the processor's cache.
 *
 * <p>An attempt is <em>plain</em> if it only reads keys, and puts, patches, replaces or deletes, and has few of those <em>items</em>. Any
 * other has a row, but no parts. Parts and items are numbered through the whole table: first a part's reads, then its writes, then the
 * next part's. All positions are in the attempt's {@link #array}.
 */
public final class PlainAttempts {
    public static final int MAX_ATTEMPTS = 64;
    public static final int MAX_ITEMS = 512;

    private static final int MAX_ITEMS_OF_ONE = 32;

    private final int group;
    private final ByteReader in = new ByteReader(new byte[0]);

    private final byte[][] arrays = new byte[MAX_ATTEMPTS][];
    private final long[] owners = new long[MAX_ATTEMPTS];
    private final long[] origins = new long[MAX_ATTEMPTS];
    private final long[] births = new long[MAX_ATTEMPTS];
    private final long[] snapshots = new long[MAX_ATTEMPTS];
    private final int[] numbers = new int[MAX_ATTEMPTS];
    private final int[] starts = new int[MAX_ATTEMPTS];
    private final int[] txIdEnds = new int[MAX_ATTEMPTS];
    private final int[] acknowledgementStarts = new int[MAX_ATTEMPTS];
    private final int[] authorStarts = new int[MAX_ATTEMPTS];
    private final int[] authorEnds = new int[MAX_ATTEMPTS];
    private final int[] firstParts = new int[MAX_ATTEMPTS + 1];

    private final int[] shares = new int[MAX_ITEMS];
    private final int[] firstReads = new int[MAX_ITEMS + 1];
    private final int[] firstWrites = new int[MAX_ITEMS];

    private final int[] hashes = new int[MAX_ITEMS];
    private final int[] itemStarts = new int[MAX_ITEMS];
    private final int[] keyStarts = new int[MAX_ITEMS];
    private final int[] keyEnds = new int[MAX_ITEMS];
    private final int[] itemEnds = new int[MAX_ITEMS];

    private int size;
    private int partCount;
    private int itemCount;

    public PlainAttempts(int group) {
        this.group = group;
    }

    /** Returns the only group that each of them is on. */
    public int group() {
        return group;
    }

    public void clear() {
        Arrays.fill(arrays, 0, size, null);
        size = 0;
        partCount = 0;
        itemCount = 0;
    }

    public boolean isFull() {
        return size == MAX_ATTEMPTS || Math.max(partCount, itemCount) + MAX_ITEMS_OF_ONE > MAX_ITEMS;
    }

    /** Adds the attempt of a bundle that lies at the position, and returns where the next one does. */
    public int add(byte[] array, int position) {
        in.startOn(array, position, array.length);
        int start = in.skipBytes();
        int end = in.position();
        add(array, start, end);
        return end;
    }

    /** Adds the {@link BundledAttempt} that is a part of an array. */
    public void add(byte[] array, int start, int end) {
        in.startOn(array, start, end);
        arrays[size] = array;
        starts[size] = start;
        owners[size] = in.readVarint();
        origins[size] = in.readLong();
        births[size] = in.readVarint();
        txIdEnds[size] = in.position();
        numbers[size] = in.readInt();
        in.skip(Integer.BYTES); // The digest.
        acknowledgementStarts[size] = in.position() + 1;
        in.skip(in.readByte());
        authorStarts[size] = in.position();
        in.skipBytes();
        in.skipBytes();
        authorEnds[size] = in.position();
        in.skip(Long.BYTES);
        snapshots[size] = in.readLong();
        if (!addParts()) {
            partCount = firstParts[size];
            itemCount = firstReads[partCount];
        }
        firstParts[++size] = partCount;
    }

    private boolean addParts() {
        int parts = in.readInt();
        int itemLimit = itemCount + MAX_ITEMS_OF_ONE;
        boolean isPlain = parts <= MAX_ITEMS_OF_ONE;
        for (; isPlain && parts > 0; parts--) {
            shares[partCount] = in.readInt();
            isPlain = addReads(itemLimit) && in.readInt() == 0 && addWrites(itemLimit);
            firstReads[++partCount] = itemCount;
        }
        return isPlain;
    }

    private boolean addReads(int itemLimit) {
        for (int left = in.readInt(); left > 0; left--) {
            if (itemCount == itemLimit || in.readBoolean() || !addKey()) {
                return false;
            }
        }
        return true;
    }

    private boolean addWrites(int itemLimit) {
        firstWrites[partCount] = itemCount;
        for (int left = in.readInt(); left > 0; left--) {
            int kind = in.readByte();
            boolean isPlain = itemCount < itemLimit
                    && addKey()
                    && switch (kind) {
                        case ChangeCursor.PUT, ChangeCursor.PATCH, Write.REPLACE -> passBytes() >= 0;
                        case ChangeCursor.DELETE -> !mayRepeatAKey();
                        default -> false;
                    };
            if (!isPlain) {
                return false;
            }
            itemEnds[itemCount - 1] = in.position();
        }
        return true;
    }

    private boolean addKey() {
        itemStarts[itemCount] = in.position() - 1;
        int start = passBytes();
        if (start < 0 || in.position() - start > Key.MAX_DERIVED_BYTES) {
            return false;
        }
        keyStarts[itemCount] = start;
        keyEnds[itemCount] = in.position();
        hashes[itemCount++] = KeyHash.of(in.array(), start, in.position());
        return true;
    }

    /** Passes over bytes that follow their length, and returns where they start. It returns -1 for a padded length, which no entry may have. */
    private int passBytes() {
        int lengthStart = in.position();
        int start = in.skipBytes();
        return start - lengthStart == (in.position() - start < 128 ? 1 : 2) ? start : -1;
    }

    /** Whether a delete does anything would depend on an earlier write of its key in the same part. */
    private boolean mayRepeatAKey() {
        for (int item = firstWrites[partCount]; item < itemCount - 1; item++) {
            if (hashes[item] == hashes[itemCount - 1]) {
                return true;
            }
        }
        return false;
    }

    // Attempts.

    public int size() {
        return size;
    }

    public boolean isPlain(int attempt) {
        return firstPart(attempt) < partsThrough(attempt);
    }

    /** Returns the array in which it lies, and which nobody changes. */
    public byte[] array(int attempt) {
        return arrays[attempt];
    }

    public long owner(int attempt) {
        return owners[attempt];
    }

    public long origin(int attempt) {
        return origins[attempt];
    }

    public long birth(int attempt) {
        return births[attempt];
    }

    public int number(int attempt) {
        return numbers[attempt];
    }

    public long snapshot(int attempt) {
        return snapshots[attempt];
    }

    /** Returns where its encoded {@link AttemptId} starts, which starts with the transaction's id. */
    public int idStart(int attempt) {
        return starts[attempt];
    }

    public int txIdEnd(int attempt) {
        return txIdEnds[attempt];
    }

    public int attemptIdEnd(int attempt) {
        return acknowledgementStarts[attempt] - 1;
    }

    /** Returns where its encoded acknowledgement starts. The author follows that. */
    public int acknowledgementStart(int attempt) {
        return acknowledgementStarts[attempt];
    }

    public int authorStart(int attempt) {
        return authorStarts[attempt];
    }

    public int authorEnd(int attempt) {
        return authorEnds[attempt];
    }

    public int firstPart(int attempt) {
        return firstParts[attempt];
    }

    /** Returns the number of parts in this attempt and those before it. */
    public int partsThrough(int attempt) {
        return firstParts[attempt + 1];
    }

    public AttemptId id(int attempt) {
        return AttemptId.read(readerAt(attempt, starts[attempt]));
    }

    public Author author(int attempt) {
        return Author.read(readerAt(attempt, authorStarts[attempt]));
    }

    private ByteReader readerAt(int attempt, int position) {
        return new ByteReader(arrays[attempt], position, arrays[attempt].length - position);
    }

    /** Makes objects of it. */
    public BundledAttempt decode(int attempt) {
        return BundledAttempt.read(readerAt(attempt, starts[attempt]));
    }

    // Parts.

    public int share(int part) {
        return shares[part];
    }

    public int firstRead(int part) {
        return firstReads[part];
    }

    public int firstWrite(int part) {
        return firstWrites[part];
    }

    /** Returns the number of items in this part and those before it. */
    public int itemsThrough(int part) {
        return firstReads[part + 1];
    }

    /** Writes a part that has writes as a share's number and a {@link LogEntry}. A replace, whose condition has been checked, becomes a patch. */
    public void writeEntry(int attempt, int part, long time, ByteWriter out) {
        byte[] array = arrays[attempt];
        int start = writeStart(firstWrite(part));
        int end = writeEnd(itemsThrough(part) - 1);
        out.writeVarint(share(part))
                .writeVarint(time)
                .writeRaw(array, idStart(attempt), txIdEnd(attempt) - idStart(attempt))
                .writeBytes(array, start, end);
        for (int write = firstWrite(part); write < itemsThrough(part); write++) {
            if (array[writeStart(write)] == Write.REPLACE) {
                out.array()[out.size() - end + writeStart(write)] = ChangeCursor.PATCH;
            }
        }
    }

    // Items.

    /** Returns the hash code of its key. */
    public int hash(int item) {
        return hashes[item];
    }

    public int keyStart(int item) {
        return keyStarts[item];
    }

    public int keyEnd(int item) {
        return keyEnds[item];
    }

    public Key key(int attempt, int item) {
        int start = itemStarts[item] + 1;
        return Key.read(new ByteReader(arrays[attempt], start, keyEnds[item] - start));
    }

    /** Returns where a write's encoding starts. Its first byte is its kind. */
    public int writeStart(int write) {
        return itemStarts[write];
    }

    /** Tells whether a write keeps some of its object. */
    public boolean isPartial(int attempt, int write) {
        int kind = arrays[attempt][itemStarts[write]];
        return kind != ChangeCursor.PUT && kind != ChangeCursor.DELETE;
    }

    public int writeEnd(int write) {
        return itemEnds[write];
    }
}
