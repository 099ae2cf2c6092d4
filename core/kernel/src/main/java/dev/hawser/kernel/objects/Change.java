package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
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
            key.write(begin(out));
            out.writeBytes(object);
        }

        /** Begins a put, whose key and object must follow, each after its length. */
        public static ByteWriter begin(ByteWriter out) {
            return out.writeByte(ChangeCursor.PUT);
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
            key.write(out.writeByte(ChangeCursor.DELETE));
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
            key.write(out.writeByte(ChangeCursor.PATCH));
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
            key.write(out.writeByte(ChangeCursor.ADD));
            out.writeSigned(delta);
        }
    }

    static Change read(ByteReader in) {
        if (Write.read(in) instanceof Change change) {
            return change;
        }
        throw new MalformedException("a write stands where only a change may");
    }
}
