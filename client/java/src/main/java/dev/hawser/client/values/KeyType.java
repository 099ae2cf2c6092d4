package dev.hawser.client.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.nio.charset.StandardCharsets;

/** The types of key, each with an encoding whose bytes sort as the keys do. */
public enum KeyType {
    STRING {
        @Override
        public byte[] encode(Object key) {
            String text = (String) key;
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            // The encoder turns half a surrogate pair into a question mark, which would make two keys one.
            for (byte unit : bytes) {
                if (unit == '?' && !text.equals(new String(bytes, StandardCharsets.UTF_8))) {
                    throw new IllegalArgumentException("The key '" + text + "' is not well-formed Unicode.");
                }
            }
            return bytes;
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
            long number = ((Number) key).longValue();
            int bits = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
            int length = (bits + Byte.SIZE - 1) / Byte.SIZE;
            ByteWriter out = new ByteWriter(1 + length).writeByte(number < 0 ? ZERO - 1 - length : ZERO + length);
            for (int i = length - 1; i >= 0; i--) {
                out.writeByte((int) (number >> (i * Byte.SIZE)));
            }
            return out.toArray();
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
    };

    private static final int ZERO = 0x80;

    public abstract byte[] encode(Object key);

    /** Returns a {@code String}, a {@code Long} or a {@code UUID}. */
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
        };
    }
}
