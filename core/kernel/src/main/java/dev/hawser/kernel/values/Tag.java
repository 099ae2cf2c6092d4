package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;

/** The first byte of a value. The order is part of the format. */
public enum Tag {
    NULL,
    FALSE,
    TRUE,
    INTEGER,
    FLOAT,
    STRING,
    BYTES,
    LIST,
    SET,
    MAP,
    RECORD,
    UUID,
    INSTANT,
    DURATION,
    DECIMAL,
    REF;

    private static final Tag[] BY_CODE = values();

    /** Returns the tag of an encoded value. */
    public static Tag of(Slice value) {
        ByteReader.require(value.length() > 0, "a value is empty");
        int code = value.array()[value.offset()] & 0xFF;
        ByteReader.require(code < BY_CODE.length, "a value is of a kind that this version does not know");
        return BY_CODE[code];
    }

    /** Returns whether the encoded value has this tag. */
    public boolean marks(Slice value) {
        return value.length() > 0 && value.array()[value.offset()] == ordinal();
    }

    /** Starts a value with this tag. */
    public ByteWriter start(int payloadCapacity) {
        return new ByteWriter(1 + payloadCapacity).writeEnum(this);
    }

    /** Returns the value that has this tag and payload. */
    public byte[] with(byte[] payload) {
        byte[] value = new byte[1 + payload.length];
        value[0] = (byte) ordinal();
        System.arraycopy(payload, 0, value, 1, payload.length);
        return value;
    }

    /** Returns what follows the tag, which must be this one. */
    public Slice payload(Slice value) {
        if (!marks(value)) {
            throw new MalformedException("found " + of(value) + " where " + this + " belongs");
        }
        return new Slice(value.array(), value.offset() + 1, value.length() - 1);
    }
}
