package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The types of key, each with an encoding whose bytes sort as the keys do. */
public enum KeyType {
    STRING {
        @Override
        public byte[] encode(Object key) {
            return Values.utf8((String) key);
        }

        @Override
        public Object decode(Slice bytes) {
            return Values.text(bytes);
        }
    },

    /** A header byte that gives sign and length, then the shortest two's complement without its sign bytes. */
    INTEGER {
        @Override
        public byte[] encode(Object key) {
            return encodeAfter(Key.EMPTY.bytes(), key);
        }

        @Override
        public byte[] encodeAfter(byte[] prefix, Object key) {
            long number = ((Number) key).longValue();
            int bits = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
            int length = (bits + Byte.SIZE - 1) / Byte.SIZE;
            byte[] bytes = Arrays.copyOf(prefix, prefix.length + 1 + length);
            bytes[prefix.length] = (byte) (number < 0 ? ZERO - 1 - length : ZERO + length);
            for (int i = 0; i < length; i++) {
                bytes[bytes.length - 1 - i] = (byte) (number >> (i * Byte.SIZE));
            }
            return bytes;
        }

        @Override
        public Object decode(Slice bytes) {
            ByteReader in = bytes.reader();
            long number = in.readByte() < ZERO ? -1 : 0;
            while (in.hasMore()) {
                number = number << Byte.SIZE | in.readByte();
            }
            return number;
        }
    },

    UUID {
        @Override
        public byte[] encode(Object key) {
            java.util.UUID id = (java.util.UUID) key;
            return new ByteWriter(2 * Long.BYTES)
                    .writeLong(id.getMostSignificantBits())
                    .writeLong(id.getLeastSignificantBits())
                    .toArray();
        }

        @Override
        public Object decode(Slice bytes) {
            ByteReader in = bytes.reader();
            return new java.util.UUID(in.readLong(), in.readLong());
        }
    },

    /**
     * A list of keys of the other types, which sorts by its first part, then its second, and so on. An integer's header
     * already tells it from the other two, and gives its length.
     */
    TUPLE {
        @Override
        public byte[] encode(Object key) {
            ByteWriter out = new ByteWriter();
            for (Object part : (List<?>) key) {
                if (part instanceof String) {
                    out.writeByte(STRING_PART);
                    for (byte unit : STRING.encode(part)) {
                        // A zero ends the string, so one inside it becomes 01 01, and a 01 becomes 01 02.
                        if (unit == END || unit == ESCAPE) {
                            out.writeByte(ESCAPE).writeByte(unit + 1);
                        } else {
                            out.writeByte(unit);
                        }
                    }
                    out.writeByte(END);
                } else if (part instanceof java.util.UUID) {
                    out.writeByte(UUID_PART).writeRaw(UUID.encode(part));
                } else {
                    out.writeRaw(INTEGER.encode(part));
                }
            }
            return out.toArray();
        }

        @Override
        public Object decode(Slice bytes) {
            List<Object> parts = new ArrayList<>();
            for (ByteReader in = bytes.reader(); in.hasMore(); ) {
                int header = in.readByte();
                ByteWriter part = new ByteWriter();
                if (header == STRING_PART) {
                    for (int unit = in.readByte(); unit != END; unit = in.readByte()) {
                        part.writeByte(unit == ESCAPE ? in.readByte() - 1 : unit);
                    }
                    parts.add(STRING.decode(Slice.of(part.toArray())));
                } else if (header == UUID_PART) {
                    parts.add(new java.util.UUID(in.readLong(), in.readLong()));
                } else {
                    part.writeByte(header);
                    for (int left = header < ZERO ? ZERO - 1 - header : header - ZERO; left > 0; left--) {
                        part.writeByte(in.readByte());
                    }
                    parts.add(INTEGER.decode(Slice.of(part.toArray())));
                }
            }
            return List.copyOf(parts);
        }
    };

    private static final int ZERO = 0x80;
    static final int END = 0;
    private static final int ESCAPE = 1;
    static final int STRING_PART = 2;
    private static final int UUID_PART = 3;

    public abstract byte[] encode(Object key);

    public byte[] encodeAfter(byte[] prefix, Object key) {
        return Key.wrap(prefix).plus(encode(key)).bytes();
    }

    /** Returns a {@code String}, a {@code Long}, a {@code UUID}, or a list of those. */
    public abstract Object decode(Slice bytes);

    /**
     * Returns the key whose {@code toString} is the text.
     *
     * @throws IllegalArgumentException if there is none
     */
    public Object parse(String text) {
        return switch (this) {
            case STRING -> text;
            case INTEGER -> Long.parseLong(text);
            case UUID -> java.util.UUID.fromString(text);
            case TUPLE -> throw new IllegalArgumentException("The text of a tuple does not say where its strings end.");
        };
    }
}
