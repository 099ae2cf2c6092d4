package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/** What a commit did to one key. Share logs and frames are made of these. */
public sealed interface Change extends Write {
    /** Returns the key's object after the change, given the one before. Null stands for absent. */
    byte @Nullable [] applyTo(byte @Nullable [] before);

    /** Replaces the object. */
    record Put(Key key, byte[] object) implements Change {
        @Override
        public byte[] applyTo(byte @Nullable [] before) {
            return object;
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(1));
            out.writeBytes(object);
        }
    }

    /** Removes the object. */
    record Delete(Key key) implements Change {
        @Override
        public byte @Nullable [] applyTo(byte @Nullable [] before) {
            return null;
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(2));
        }
    }

    /** Sets some fields and keeps the rest. An absent object is created. */
    record Patch(Key key, byte[] fields) implements Change {
        @Override
        public byte[] applyTo(byte @Nullable [] before) {
            return Fields.merge(before == null ? Fields.NONE : before, fields);
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(3));
            out.writeBytes(fields);
        }
    }

    /** Adds to a {@link Counter}. It is logged as a difference, so that adds may be applied in any order. */
    record Add(Key key, long delta) implements Change {
        @Override
        public byte[] applyTo(byte @Nullable [] before) {
            return Counter.holding(Counter.valueOf(before) + delta);
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(4));
            out.writeSigned(delta);
        }
    }

    /** Passes over an encoded change without copying anything, and returns its key. */
    static Slice skim(ByteReader in) {
        int kind = in.readByte();
        Slice key = in.readSlice();
        ByteReader.require(key.length() <= Key.MAX_DERIVED_BYTES, "a key is too long");
        switch (kind) {
            case 1, 3 -> in.skipBytes();
            case 2 -> {}
            case 4 -> in.readSigned();
            default -> throw new MalformedException("a write stands where only a change may");
        }
        return key;
    }

    /** Tells whether an encoded change is a patch or an add, whose result depends on the object before. */
    static boolean isPartial(Slice change) {
        return change.array()[change.offset()] >= 3;
    }

    static Change read(ByteReader in) {
        if (Write.read(in) instanceof Change change) {
            return change;
        }
        throw new MalformedException("a write stands where only a change may");
    }
}
