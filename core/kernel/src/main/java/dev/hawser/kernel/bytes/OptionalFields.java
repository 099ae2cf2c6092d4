package dev.hawser.kernel.bytes;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields that stand before a message. A message that has none costs no byte for them.
 *
 * <pre>
 * 255 | length | for each field, in rising order of tag: tag | length | value
 * </pre>
 *
 * <p>A reader passes over the tags that it does not know, and gives a field that is missing its empty value.
 */
public final class OptionalFields {
    /** Stands where the message's kind would. */
    public static final int MARK = 255;

    public static final OptionalFields NONE = new OptionalFields(Slice.of(new byte[0]));

    private final Slice fields;

    private OptionalFields(Slice fields) {
        this.fields = fields;
    }

    /** Reads what follows the mark. The fields count as the items of a list. */
    public static OptionalFields read(ByteReader in) {
        Slice fields = in.readSlice();
        int lastTag = 0;
        for (ByteReader rest = fields.reader(); rest.hasMore(); rest.skipBytes()) {
            int tag = rest.readInt();
            ByteReader.require(tag > lastTag, "the tags of optional fields must rise");
            in.chargeItems(1);
            lastTag = tag;
        }
        return new OptionalFields(fields);
    }

    /** Returns a field's value, and charges the items of its lists to the message's reader. */
    public <T extends @Nullable Object> T get(int tag, ByteReader in, Function<ByteReader, T> read, T ifMissing) {
        for (ByteReader rest = fields.reader(); rest.hasMore(); rest.skipBytes()) {
            if (rest.readInt() == tag) {
                long allowed = Math.min(in.itemsAllowed(), Integer.MAX_VALUE);
                ByteReader field = rest.readSlice().reader().limitItems((int) allowed);
                T value = read.apply(field);
                field.expectEnd();
                in.chargeItems(allowed - field.itemsAllowed());
                return value;
            }
        }
        return ifMissing;
    }

    /** Adds a field to those that have been gathered, if any have. Their tags must rise. */
    public static ByteWriter add(@Nullable ByteWriter gathered, int tag, Consumer<ByteWriter> write) {
        var value = new ByteWriter();
        write.accept(value);
        return (gathered == null ? new ByteWriter() : gathered).writeVarint(tag).writeSlice(value.toSlice());
    }

    public static void write(@Nullable ByteWriter gathered, ByteWriter out) {
        if (gathered != null) {
            out.writeByte(MARK).writeSlice(gathered.toSlice());
        }
    }
}
