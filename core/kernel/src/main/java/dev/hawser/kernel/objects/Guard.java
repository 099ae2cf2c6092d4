package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.values.KeyForm;
import org.jspecify.annotations.Nullable;

/**
 * A condition that the leader checks against an object as it is just before the commit. Unlike a read, it does not
 * mind that the object has changed since the snapshot.
 */
public sealed interface Guard {
    int PRESENCE = 1;
    int MATCHES = 2;
    int BETWEEN = 3;
    int MATCHES_STRICTLY = 4;
    int KEYS_OF_FORM = 173;
    int FLOAT_FIELD = 174;
    int SAMPLED_TYPES = 231;
    int ONLY_KNOWN_FIELDS = 232;
    int FOLLOWS = 233;

    Key key();

    boolean holdsFor(byte @Nullable [] object);

    void write(ByteWriter out);

    /** Returns the size of its key and fields. */
    default int payloadBytes() {
        return key().length();
    }

    /** The object is present, or is absent. */
    record Presence(Key key, boolean present) implements Guard {
        @Override
        public boolean holdsFor(byte @Nullable [] object) {
            return (object != null) == present;
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(PRESENCE));
            out.writeBoolean(present);
        }
    }

    /**
     * The object is present, and {@link Fields#matches} the fields.
     *
     * @param nullIsMissing whether a stored null passes for a missing field. A program may read the one as null, and the other as a default
     */
    record Matches(Key key, byte[] fields, boolean nullIsMissing) implements Guard {
        public Matches(Key key, byte[] fields) {
            this(key, fields, true);
        }

        @Override
        public int payloadBytes() {
            return key.length() + fields.length;
        }

        @Override
        public boolean holdsFor(byte @Nullable [] object) {
            return object != null && Fields.matches(object, fields, nullIsMissing);
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(nullIsMissing ? MATCHES : MATCHES_STRICTLY));
            out.writeBytes(fields);
        }
    }

    /** The {@link Counter} is within the bounds, both included. Adds that cannot break it do not conflict with it. */
    record Between(Key key, long min, long max) implements Guard {
        @Override
        public boolean holdsFor(byte @Nullable [] object) {
            long value = Counter.valueOf(object);
            return min <= value && value <= max;
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(BETWEEN));
            out.writeSigned(min).writeSigned(max);
        }
    }

    /**
     * Says with which types a program has written a collection, whose prefix is its key. No object breaks it. A leader denies the attempt as a
     * conflict if a write since the snapshot is at odds with it.
     */
    sealed interface Declaration extends Guard {
        @Override
        default boolean holdsFor(byte @Nullable [] object) {
            return true;
        }
    }

    /** The program's keys have this form. */
    record KeysOfForm(KeyForm form) implements Declaration {
        @Override
        public Key key() {
            return form.prefix();
        }

        @Override
        public int payloadBytes() {
            return key().length() + Integer.BYTES * form.parts().size();
        }

        @Override
        public void write(ByteWriter out) {
            form.write(out.writeByte(KEYS_OF_FORM));
        }
    }

    /** The program reads the field as floats of 32 bits. A whole one is stored as any integer is. */
    record FloatField(Key key, String name) implements Declaration {
        @Override
        public int payloadBytes() {
            return key.length() + name.length();
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(FLOAT_FIELD));
            out.writeString(name);
        }
    }

    /**
     * The program has no types of its own, and has taken those of the first entry in the range.
     *
     * @param types those fields of that entry which lead to values that JSON cannot hold, with only the tags of such values
     */
    record SampledTypes(Key key, KeyRange range, byte[] types) implements Declaration {
        @Override
        public int payloadBytes() {
            return key.length() + range.from().length() + range.to().length() + types.length;
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(SAMPLED_TYPES));
            range.write(out);
            out.writeBytes(types);
        }
    }

    /**
     * The program removes from the collection's objects no field outside this tree of names. A put or delete removes all of an object's fields,
     * and a patch those that it names.
     *
     * @param tree encoded {@link dev.hawser.kernel.values.KnownFields}
     */
    record OnlyKnownFields(Key key, byte[] tree) implements Declaration {
        public static final int SINCE_VERSION = 11;

        @Override
        public int payloadBytes() {
            return key.length() + tree.length;
        }

        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(ONLY_KNOWN_FIELDS));
            out.writeBytes(tree);
        }
    }

    /**
     * The attempt is a link of a <i>chain</i>, which commits in its order. It passes only if the link that it names has committed. That one has
     * the same owner, and has such a guard in the same share. No object breaks it, and a leader that is in any doubt denies it as abandoned.
     *
     * @param attempt the number of that attempt, or 0 if the chain begins here
     */
    record Follows(long origin, long birth, int attempt) implements Guard {
        public static final int SINCE_VERSION = 12;
        public static final int MAX_BYTES = 32;
        public static final Follows NOTHING = new Follows(0, 0, 0);

        public Follows(TxId id, int attempt) {
            this(id.origin(), id.birth(), attempt);
        }

        @Override
        public Key key() {
            return Key.EMPTY;
        }

        @Override
        public boolean holdsFor(byte @Nullable [] object) {
            return true;
        }

        @Override
        public void write(ByteWriter out) {
            key().write(out.writeByte(FOLLOWS));
            out.writeLong(origin).writeVarint(birth).writeVarint(attempt);
        }
    }

    static Guard read(ByteReader in) {
        return read(in.readByte(), in);
    }

    static Guard read(int kind, ByteReader in) {
        Key key = Key.read(in);
        return switch (kind) {
            case PRESENCE -> new Presence(key, in.readBoolean());
            case MATCHES, MATCHES_STRICTLY -> new Matches(key, in.readBytes(), kind == MATCHES);
            case BETWEEN -> new Between(key, in.readSigned(), in.readSigned());
            case KEYS_OF_FORM -> new KeysOfForm(KeyForm.read(key, in));
            case FLOAT_FIELD -> new FloatField(key, in.readString());
            case SAMPLED_TYPES -> new SampledTypes(key, KeyRange.read(in), in.readBytes());
            case ONLY_KNOWN_FIELDS -> new OnlyKnownFields(key, in.readBytes());
            case FOLLOWS -> {
                ByteReader.require(key.length() == 0, "a link of a chain has a key");
                yield new Follows(in.readLong(), in.readVarint(), in.readInt());
            }
            default -> throw new MalformedException("unknown kind of guard " + kind);
        };
    }
}
