package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.EncodedList;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.SealNote;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of an attempt as a gateway has them: checked, summed up, and still encoded. A gateway only passes them on, so it makes no
 * object for a read, a guard or a write. Each call of {@link #get} decodes a part anew.
 *
 * <p>{@link #read} takes exactly what {@link Part#read} and {@link Part#check} take together, so a leader can decode all that it is sent.
 */
public final class EncodedParts extends AbstractList<Part> implements EncodedList {
    private static final int WRITES = 1;
    private static final int READS = 2;
    private static final int CHANGES_A_LIST = 4;
    private static final int DOES_MORE_THAN_DELETE = 8;
    private static final int GUARDS = 16;
    private static final int COMPUTES = 32;
    private static final int APPENDS = 64;
    private static final int SETS_FIELDS = 128;
    private static final int OVERWRITES = 256;
    private static final int SEALS = 1 << 16;

    /** A part's row has its share, its traits, and where it starts. */
    private static final int ROW_LENGTH = 3;

    private final Slice encoded;
    private final int[] rows;
    private final int traitsOfAll;
    private final int heldBytes;
    private final List<Guard.Follows> links;

    private EncodedParts(Slice encoded, int[] rows, int traitsOfAll, int heldBytes, List<Guard.Follows> links) {
        this.links = links;
        this.encoded = encoded;
        this.rows = rows;
        this.traitsOfAll = traitsOfAll;
        this.heldBytes = heldBytes;
    }

    /** Returns the same parts, which costs nothing if they come from {@link #read}. */
    public static EncodedParts of(List<Part> parts) {
        return parts instanceof EncodedParts encoded
                ? encoded
                : read(new ByteWriter().writeList(parts, Part::write).toSlice().reader());
    }

    /** Reads a list of parts, and rejects what no store should be given. */
    public static EncodedParts read(ByteReader in) {
        int start = in.position();
        long itemsAllowed = in.itemsAllowed();
        int[] rows = new int[ROW_LENGTH * in.readCount()];
        ByteReader.require(rows.length > 0, "an attempt touches no share");
        var walk = new Walk(in);
        int traitsOfAll = 0;
        for (int row = 0; row < rows.length; row += ROW_LENGTH) {
            rows[row + 2] = in.position() - start;
            rows[row] = in.readInt();
            ByteReader.require(row == 0 || rows[row] > rows[row - ROW_LENGTH], "parts are out of order");
            rows[row + 1] = walk.part();
            traitsOfAll |= rows[row + 1];
        }
        int items = (int) (itemsAllowed - in.itemsAllowed());
        return new EncodedParts(
                in.keepSince(start),
                rows,
                traitsOfAll,
                Attempt.HELD_BYTES_PER_ITEM * items + walk.payloadBytes,
                walk.links);
    }

    @Override
    public Slice encoded() {
        return encoded;
    }

    @Override
    public int size() {
        return rows.length / ROW_LENGTH;
    }

    @Override
    public Part get(int part) {
        ByteReader in = encoded.reader();
        in.skip(startOf(part));
        return Part.read(in);
    }

    /** Writes one part as it was read. */
    public void write(int part, ByteWriter out) {
        int end = part + 1 < size() ? startOf(part + 1) : encoded.length();
        out.writeRaw(encoded.array(), encoded.offset() + startOf(part), end - startOf(part));
    }

    public int share(int part) {
        return rows[ROW_LENGTH * part];
    }

    public boolean isEmpty(int part) {
        return traits(part) == 0;
    }

    public boolean reads(int part) {
        return (traits(part) & READS) != 0;
    }

    public boolean writes(int part) {
        return (traits(part) & WRITES) != 0;
    }

    /** Tells whether it has an update that computes nothing. */
    public boolean setsFields(int part) {
        return (traits(part) & SETS_FIELDS) != 0;
    }

    /** Tells whether it has any write but adds and appends, which alone can share a mark. */
    public boolean overwrites(int part) {
        return (traits(part) & OVERWRITES) != 0;
    }

    /** Tells whether it writes the {@link SealNote}. */
    public boolean seals(int part) {
        return (traits(part) & SEALS) != 0;
    }

    public boolean appends(int part) {
        return (traits(part) & APPENDS) != 0;
    }

    public boolean changesAList(int part) {
        return (traits(part) & CHANGES_A_LIST) != 0;
    }

    public boolean computes(int part) {
        return (traits(part) & COMPUTES) != 0;
    }

    public boolean writeNothing() {
        return (traitsOfAll & WRITES) == 0;
    }

    /** Tells whether each write deletes a key, or takes an element out of a list. */
    public boolean onlyDelete() {
        return (traitsOfAll & DOES_MORE_THAN_DELETE) == 0;
    }

    /** See {@link Attempt#heldBytes}. */
    public int heldBytes() {
        return heldBytes;
    }

    /** Returns the guards that make the attempt a link of a chain. Most have none. */
    public List<Guard.Follows> links() {
        return links;
    }

    private int startOf(int part) {
        return rows[ROW_LENGTH * part + 2];
    }

    private int traits(int part) {
        return rows[ROW_LENGTH * part + 1];
    }

    /** Passes over parts, and checks them. */
    private static final class Walk {
        private static final Write.Where[] WHERES = Write.Where.values();

        private final ByteReader in;
        private int programs;
        int payloadBytes;
        List<Guard.Follows> links = List.of();

        Walk(ByteReader in) {
            this.in = in;
        }

        /** Passes over all that follows the share, and returns the part's traits. */
        int part() {
            int traits = 0;
            for (int left = in.readCount(); left > 0; left--) {
                span();
                traits |= READS;
            }
            for (int left = in.readCount(); left > 0; left--) {
                guard();
                traits |= GUARDS;
            }
            for (int left = in.readCount(); left > 0; left--) {
                traits |= WRITES | write();
            }
            return traits;
        }

        private void span() {
            if (in.readBoolean()) {
                KeyRange range = KeyRange.read(in);
                payloadBytes += range.from().length() + range.to().length();
            } else {
                key();
            }
        }

        private void guard() {
            int kind = in.readByte();
            if (kind == Guard.KEYS_OF_FORM
                    || kind == Guard.FLOAT_FIELD
                    || kind == Guard.SAMPLED_TYPES
                    || kind == Guard.ONLY_KNOWN_FIELDS
                    || kind == Guard.FOLLOWS) {
                Guard guard = Guard.read(kind, in);
                payloadBytes += guard.payloadBytes();
                if (guard instanceof Guard.Follows link) {
                    links = links.isEmpty() ? new ArrayList<>() : links;
                    links.add(link);
                }
                return;
            }
            key();
            switch (kind) {
                case Guard.PRESENCE -> in.readBoolean();
                case Guard.MATCHES, Guard.MATCHES_STRICTLY -> fields(true);
                case Guard.BETWEEN -> {
                    in.readSigned();
                    in.readSigned();
                }
                default -> throw new MalformedException("unknown kind of guard " + kind);
            }
        }

        private int write() {
            int kind = in.readByte();
            int keyBytes = key();
            boolean isReserved = keyBytes > 0 && Key.beginsReserved(in.array()[in.position() - keyBytes]);
            int seals = SealNote.isKey(in.array(), in.position() - keyBytes, in.position()) ? SEALS : 0;
            int traits = DOES_MORE_THAN_DELETE;
            switch (kind) {
                case ChangeCursor.PUT -> fields(false);
                case ChangeCursor.DELETE -> traits = 0;
                case ChangeCursor.PATCH, Write.REPLACE -> fields(true);
                case Write.PATCH_IF_PRESENT -> {
                    fields(true);
                    traits |= SETS_FIELDS;
                }
                case ChangeCursor.ADD -> in.readSigned();
                case Write.COMPUTE -> {
                    fields(true);
                    byte[] program = in.readBytes();
                    ByteReader.require(
                            ++programs <= Program.MAX_PER_ATTEMPT, "an attempt has too many computed updates");
                    Program.decode(program);
                    payloadBytes += program.length;
                    traits |= COMPUTES;
                }
                case Write.APPEND -> {
                    fields(false);
                    traits |= APPENDS;
                }
                case Write.PLACE -> {
                    int elementBytes = key();
                    in.readEnum(WHERES);
                    keyBytes += Math.max(elementBytes, key());
                    in.readBoolean();
                    traits |= CHANGES_A_LIST;
                }
                case Write.UNPLACE -> {
                    keyBytes += key();
                    traits = CHANGES_A_LIST;
                }
                default -> throw new MalformedException("unknown kind of write " + kind);
            }
            Part.checkWrittenKey(keyBytes, isReserved, kind == ChangeCursor.PUT, kind == ChangeCursor.DELETE);
            traits |= seals;
            return kind == ChangeCursor.ADD || kind == Write.APPEND ? traits : traits | OVERWRITES;
        }

        private int key() {
            int length = Key.readLength(in);
            in.skip(length);
            payloadBytes += length;
            return length;
        }

        private void fields(boolean emptyValuesAllowed) {
            int start = in.skipBytes();
            Fields.check(in.array(), start, in.position(), emptyValuesAllowed);
            payloadBytes += in.position() - start;
        }
    }
}
