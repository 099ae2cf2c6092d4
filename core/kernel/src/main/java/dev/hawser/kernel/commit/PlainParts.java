package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.EncodedList;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a <em>plain</em> attempt, as a leader has them: a small one that only reads keys, and puts, patches, replaces or deletes. Its writes
 * are already encoded nearly as its entries will be. So a leader can mostly decide it by the hashes of its keys, and decodes it only if in doubt.
 *
 * <p>Its reads and writes are numbered through as <em>items</em>: first a part's reads, then its writes, then the next part's.
 */
public final class PlainParts extends AbstractList<Part> implements EncodedList {
    private static final int MAX_ITEMS = 32;
    private static final int MAX_BYTES = 8 << 10;

    /** A part's row has its share, its first write, the item after its last, and where its bytes end. */
    private static final int PART_ROW = 4;

    /** An item's row has the hash of its key, and where its bytes start. These rows follow the parts'. */
    private static final int ITEM_ROW = 2;

    private static final int USUAL_ITEMS = 6;

    private final int partCount;
    private int[] rows;
    private int itemCount;
    private int payloadBytes;
    private byte[] array = Fields.NONE;
    private int offset;
    private @Nullable List<Part> decoded;

    private PlainParts(int partCount) {
        this.partCount = partCount;
        rows = new int[PART_ROW * partCount + ITEM_ROW * USUAL_ITEMS];
    }

    /** Reads a list of parts, and decodes them unless they are plain. */
    public static List<Part> read(ByteReader in) {
        int start = in.position();
        ByteReader ahead = in.lookAhead();
        int partCount = ahead.readInt();
        var parts = new PlainParts(Math.min(partCount, MAX_ITEMS));
        boolean isPlain = partCount > 0 && partCount <= MAX_ITEMS;
        for (int part = 0; isPlain && part < partCount; part++) {
            isPlain = parts.notePart(part, ahead, start) && ahead.position() - start <= MAX_BYTES;
        }
        if (!isPlain) {
            return in.readList(Part::read);
        }
        in.skip(ahead.position() - start);
        Slice kept = in.keepSince(start);
        parts.array = kept.array();
        parts.offset = kept.offset();
        return parts;
    }

    /** Passes over a part as long as it is plain, and tells whether it is. */
    private boolean notePart(int part, ByteReader in, int start) {
        rows[PART_ROW * part] = in.readInt();
        for (int left = in.readInt(); left > 0; left--) {
            if (in.readBoolean() || !noteKey(in, start)) {
                return false;
            }
        }
        rows[PART_ROW * part + 1] = itemCount;
        int guards = in.readInt();
        for (int left = guards > 0 ? 0 : in.readInt(); left > 0; left--) {
            int kind = in.readByte();
            boolean isPlain = noteKey(in, start)
                    && switch (kind) {
                        case ChangeCursor.PUT, ChangeCursor.PATCH, Write.REPLACE -> passBytes(in) >= 0;
                        case ChangeCursor.DELETE -> !mayRepeatAKey(firstWrite(part));
                        default -> false;
                    };
            if (!isPlain) {
                return false;
            }
        }
        rows[PART_ROW * part + 2] = itemCount;
        rows[PART_ROW * part + 3] = in.position() - start;
        return guards == 0;
    }

    private boolean noteKey(ByteReader in, int start) {
        int row = rowOf(itemCount++);
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, rowOf(2 * itemCount));
        }
        rows[row + 1] = in.position() - 1 - start;
        int keyStart = passBytes(in);
        if (keyStart < 0 || in.position() - keyStart > Key.MAX_DERIVED_BYTES) {
            return false;
        }
        rows[row] = KeyHash.of(in.array(), keyStart, in.position());
        return itemCount <= MAX_ITEMS;
    }

    /** Passes over bytes that follow their length, and returns where they start. It returns -1 for a padded length, which no entry may have. */
    private int passBytes(ByteReader in) {
        int lengthStart = in.position();
        int start = in.skipBytes();
        int length = in.position() - start;
        payloadBytes += length;
        return start - lengthStart == (length < 128 ? 1 : 2) ? start : -1;
    }

    /** Whether a delete does anything would depend on an earlier write of its key in the same part. */
    private boolean mayRepeatAKey(int firstWrite) {
        for (int item = firstWrite; item < itemCount - 1; item++) {
            if (hash(item) == hash(itemCount - 1)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public int size() {
        return partCount;
    }

    @Override
    public Part get(int part) {
        if (decoded == null) {
            decoded = encoded().reader().readList(Part::read);
        }
        return decoded.get(part);
    }

    @Override
    public Slice encoded() {
        return new Slice(array, offset, endOf(partCount - 1) - offset);
    }

    public int share(int part) {
        return rows[PART_ROW * part];
    }

    public int firstRead(int part) {
        return part == 0 ? 0 : itemsThrough(part - 1);
    }

    public int firstWrite(int part) {
        return rows[PART_ROW * part + 1];
    }

    /** Returns the number of items in this part and those before it. */
    public int itemsThrough(int part) {
        return rows[PART_ROW * part + 2];
    }

    /** Returns the hash code of an item's key. */
    public int hash(int item) {
        return rows[rowOf(item)];
    }

    public Key key(int item) {
        return Key.read(readerAt(startOf(item) + 1));
    }

    public boolean isDelete(int write) {
        return array[startOf(write)] == ChangeCursor.DELETE;
    }

    /** Tells whether a write is a {@link Write.Replace}, which is a patch with a condition. */
    public boolean isReplace(int write) {
        return array[startOf(write)] == Write.REPLACE;
    }

    int heldBytes() {
        return Attempt.HELD_BYTES_PER_ITEM * (partCount + itemCount) + payloadBytes;
    }

    private ByteReader readerAt(int position) {
        return new ByteReader(array, position, array.length - position);
    }

    private int startOf(int item) {
        return offset + rows[rowOf(item) + 1];
    }

    private int endOf(int part) {
        return offset + rows[PART_ROW * part + 3];
    }

    private int rowOf(int item) {
        return PART_ROW * partCount + ITEM_ROW * item;
    }
}
