package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a transaction does to a share. A {@link Change} says outright what happens to a key. The others depend
 * on the state that they meet at commit, where {@link Effects} turns them into changes, so they need no read.
 */
public sealed interface Write
        permits Change, Write.PatchIfPresent, Write.Replace, Write.Compute, Write.Append, Write.Place, Write.Unplace {
    // These tags go on from those of the changes, which are in ChangeCursor.
    int PATCH_IF_PRESENT = 5;
    int APPEND = 6;
    int PLACE = 7;
    int UNPLACE = 8;
    int REPLACE = 9;
    int COMPUTE = 10;

    /** Returns the key written, or the prefix of the queue or list. */
    Key key();

    void write(ByteWriter out);

    /** Tells whether it takes or gives up a place in a queue or a list. */
    default boolean changesAnOrder() {
        return this instanceof Append || this instanceof Place || this instanceof Unplace;
    }

    default boolean isPatch() {
        return this instanceof Change.Patch
                || this instanceof PatchIfPresent
                || this instanceof Replace
                || this instanceof Compute;
    }

    /** Returns the size of the object or patch that it carries, or 0. */
    default int fieldBytes() {
        return carriedFields().length + (this instanceof Compute update ? update.program().length : 0);
    }

    /** Returns that object or patch, or no fields. */
    default byte[] carriedFields() {
        if (this instanceof Change.Put put) {
            return put.object();
        } else if (this instanceof Change.Patch patch) {
            return patch.fields();
        } else if (this instanceof PatchIfPresent patch) {
            return patch.fields();
        } else if (this instanceof Replace replace) {
            return replace.fields();
        } else if (this instanceof Compute update) {
            return update.fields();
        }
        return this instanceof Append append ? append.object() : Fields.NONE;
    }

    /** Patches an object, and does nothing if it is absent. */
    record PatchIfPresent(Key key, byte[] fields) implements Write {
        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(PATCH_IF_PRESENT));
            out.writeBytes(fields);
        }
    }

    /**
     * A patch that names every field which its writer knows. The leader denies it as a conflict if the object has any other, so a
     * blind writer neither destroys nor adopts a field that it has not seen.
     */
    record Replace(Key key, byte[] fields) implements Write {
        /** Tells whether the object is absent, or has only fields that the patch names. */
        public boolean covers(byte @Nullable [] object) {
            return object == null || Fields.namesAll(fields, object);
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(REPLACE));
            out.writeBytes(fields);
        }
    }

    /** Patches an object with what an encoded {@link Program} makes of it, and then with the fields. A leader logs only the resulting patch. */
    record Compute(Key key, byte[] fields, byte[] program) implements Write {
        public Change.Patch patchFor(Program.Result result) {
            return new Change.Patch(key, fields.length == 0 ? result.patch() : Fields.combine(result.patch(), fields));
        }

        /** Evaluates it on an object, or throws what {@link Program#run} does. */
        public Change.Patch patchOf(byte @Nullable [] object) {
            return patchFor(Program.decode(program).run(object));
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(COMPUTE));
            out.writeBytes(fields).writeBytes(program);
        }
    }

    /** Puts an object under the prefix, at a key made from the commit's time, and so after all earlier appends. */
    record Append(Key key, byte[] object) implements Write {
        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(APPEND));
            out.writeBytes(object);
        }
    }

    /**
     * Gives an element a place in a {@link ListOrder}.
     *
     * @param anchor the element that {@code BEFORE} and {@code AFTER} refer to
     * @param moveOnly if set, nothing happens when the element or the anchor is missing; if not, a missing element is
     *     added, and a missing anchor means the end of the list
     */
    record Place(Key key, Key element, Where where, Key anchor, boolean moveOnly) implements Write {
        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(PLACE));
            element.write(out);
            anchor.write(out.writeEnum(where));
            out.writeBoolean(moveOnly);
        }
    }

    /** Takes an element out of a {@link ListOrder}, if it is there. */
    record Unplace(Key key, Key element) implements Write {
        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(UNPLACE));
            element.write(out);
        }
    }

    /** Where in a list an element goes. */
    enum Where {
        FIRST,
        LAST,
        BEFORE,
        AFTER
    }

    static Write read(ByteReader in) {
        int kind = in.readByte();
        Key key = Key.read(in);
        return switch (kind) {
            case ChangeCursor.PUT -> new Change.Put(key, in.readBytes());
            case ChangeCursor.DELETE -> new Change.Delete(key);
            case ChangeCursor.PATCH -> new Change.Patch(key, in.readBytes());
            case ChangeCursor.ADD -> new Change.Add(key, in.readSigned());
            case PATCH_IF_PRESENT -> new PatchIfPresent(key, in.readBytes());
            case APPEND -> new Append(key, in.readBytes());
            case PLACE -> new Place(key, Key.read(in), in.readEnum(Where.values()), Key.read(in), in.readBoolean());
            case UNPLACE -> new Unplace(key, Key.read(in));
            case REPLACE -> new Replace(key, in.readBytes());
            case COMPUTE -> new Compute(key, in.readBytes(), in.readBytes());
            default -> throw new MalformedException("unknown kind of write " + kind);
        };
    }
}
