package dev.hawser.kernel.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Workpiece;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a commit did in one group, or a part of that, in the bytes that both the disk and the wire have. They are a length (4 bytes), the
 * position, the time of day, the identity, the label, and then the changes.
 *
 * <p>A change is its share, the {@link Change}, and the object before, after its length plus one, or 0 for none. The object after follows
 * from those, which nearly halves a patch. A delete with no object before says that the whole share has been deleted.
 */
public record HistoryRecord(HistoryPosition position, Slice bytes, int stampStart, int changesStart) {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    /** What the servers have noted of a commit. */
    public record Stamp(long timeOfDayMicros, String identity, String label) {}

    /** Starts a record. Its changes follow, and then {@link #finish}. */
    public static void begin(ByteWriter out, HistoryPosition position, Stamp stamp) {
        begin(
                out,
                position,
                stamp.timeOfDayMicros,
                new ByteWriter()
                        .writeString(stamp.identity)
                        .writeString(stamp.label)
                        .toSlice());
    }

    /** Does the same with an identity and a label that are encoded already. */
    public static void begin(ByteWriter out, HistoryPosition position, long timeOfDayMicros, Slice author) {
        position.write(out.writeFixed32(0));
        out.writeSigned(timeOfDayMicros).writeRaw(author.array(), author.offset(), author.length());
    }

    public static void addChange(ByteWriter out, int share, Change change, byte @Nullable [] before) {
        change.write(out.writeVarint(share));
        // An add always has a counter before it, whose value a reader may have to correct in place.
        byte[] object = change instanceof Change.Add ? Counter.holding(Counter.valueOf(before)) : before;
        if (object == null) {
            out.writeVarint(0);
        } else {
            out.writeVarint(object.length + 1L).writeRaw(object);
        }
    }

    /** Does the same, and allocates nothing but for an add. */
    public static void addChange(ByteWriter out, int share, ChangeCursor change, Workpiece before) {
        if (change.isAdd()) {
            addChange(
                    out,
                    share,
                    change.decode(),
                    before.isPresent()
                            ? Arrays.copyOfRange(before.array(), before.start(), before.start() + before.length())
                            : null);
            return;
        }
        out.writeVarint(share).writeRaw(change.array(), change.start(), change.end() - change.start());
        if (before.isPresent()) {
            out.writeVarint(before.length() + 1L).writeRaw(before.array(), before.start(), before.length());
        } else {
            out.writeVarint(0);
        }
    }

    /** Ends the record that began when the writer had this size. */
    public static void finish(ByteWriter out, int start) {
        INTS.set(out.array(), start, out.size() - start - Integer.BYTES);
    }

    /** Splits records that stand one after another, and copies nothing. */
    public static List<HistoryRecord> readAll(Slice records) {
        List<HistoryRecord> all = new ArrayList<>();
        for (ByteReader in = records.reader(); in.hasMore(); ) {
            int start = in.position();
            int length = Integer.BYTES + in.readFixed32();
            HistoryPosition position = HistoryPosition.read(in);
            int stampStart = in.position();
            in.readSigned();
            in.skipBytes();
            in.skipBytes();
            all.add(new HistoryRecord(position, new Slice(records.array(), start, length), stampStart, in.position()));
            in.skip(start + length - in.position());
        }
        return all;
    }

    public Stamp stamp() {
        var in = new ByteReader(bytes.array(), stampStart, changesStart - stampStart);
        return new Stamp(in.readSigned(), in.readString(), in.readString());
    }

    public long timeOfDayMicros() {
        return new ByteReader(bytes.array(), stampStart, changesStart - stampStart).readSigned();
    }

    public Changes changes() {
        return new Changes(bytes.array(), changesStart, bytes.offset() + bytes.length());
    }

    /** Writes the record with only its changes to some shares, or nothing if it has none. */
    public void writeOnly(IntPredicate shares, ByteWriter out) {
        writeChanges(next -> shares.test(next.share), out);
    }

    /** Writes the record with only the changes that pass a test, or nothing if none does. */
    public void writeChanges(Predicate<Changes> test, ByteWriter out) {
        int start = out.size();
        for (Changes next = changes(); next.advance(); ) {
            if (test.test(next)) {
                if (out.size() == start) {
                    out.writeRaw(bytes.array(), bytes.offset(), changesStart - bytes.offset());
                }
                out.writeRaw(bytes.array(), next.start, next.in.position() - next.start);
            }
        }
        if (out.size() > start) {
            finish(out, start);
        }
    }

    /** Stands on one of a record's changes at a time. */
    public static final class Changes {
        private final ChangeCursor cursor = new ChangeCursor();
        private final byte[] array;
        private final int end;
        private final ByteReader in;
        private int start;
        private int share;
        private int lengthBefore;

        private Changes(byte[] array, int from, int end) {
            this.array = array;
            this.end = end;
            in = new ByteReader(array, from, end - from);
        }

        /** Moves to the next change, and tells whether there is one. */
        public boolean advance() {
            if (!in.hasMore()) {
                return false;
            }
            start = in.position();
            share = in.readInt();
            in.skip(cursor.moveTo(array, in.position(), end).end() - in.position());
            lengthBefore = in.readInt() - 1;
            in.skip(Math.max(0, lengthBefore));
            return true;
        }

        public int share() {
            return share;
        }

        public Key key() {
            return cursor.key();
        }

        public Change change() {
            return cursor.decode();
        }

        public boolean isAdd() {
            return cursor.isAdd();
        }

        public boolean deletesShare() {
            return lengthBefore < 0 && cursor.isDelete();
        }

        public byte @Nullable [] before() {
            return lengthBefore < 0 ? null : Arrays.copyOfRange(array, in.position() - lengthBefore, in.position());
        }

        /** Overwrites the value before an add, in bytes that the caller must own. */
        public void setCounterBefore(long value) {
            System.arraycopy(Counter.holding(value), 0, array, in.position() - lengthBefore, lengthBefore);
        }
    }
}
