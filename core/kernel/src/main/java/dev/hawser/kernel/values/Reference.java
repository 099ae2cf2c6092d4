package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a stored reference holds. */
public record Reference(String share, long generation, Key key) {
    /** No client reads values that are nested more deeply. */
    private static final int MAX_DEPTH = 200;

    public static Reference decode(Slice value) {
        ByteReader in = Tag.REF.payload(value).reader();
        String share = in.readString();
        Key key = Key.read(in);
        return new Reference(share, in.hasMore() ? in.readSlice().reader().readVarint() : 0, key);
    }

    public byte[] encode() {
        List<byte[]> parts = new ArrayList<>(List.of(Values.utf8(share), key.bytes()));
        if (generation != 0) {
            parts.add(new ByteWriter().writeVarint(generation).toArray());
        }
        return Values.ofParts(Tag.REF, parts);
    }

    /** Returns the object with each of its references replaced. What is malformed stays as it is. */
    public static byte[] replaceAll(byte[] object, UnaryOperator<Reference> replacement) {
        byte[] replaced = replaceIn(Slice.of(Tag.RECORD.with(object)), replacement, 0);
        return replaced == null ? object : Arrays.copyOfRange(replaced, 1, replaced.length);
    }

    /** Returns null if nothing changes. */
    private static byte @Nullable [] replaceIn(Slice value, UnaryOperator<Reference> replacement, int depth) {
        try {
            Tag tag = Tag.of(value);
            return switch (tag) {
                case REF -> replacement.apply(decode(value)).encode();
                case LIST, SET, MAP, RECORD ->
                    depth < MAX_DEPTH ? replaceInParts(tag, value, replacement, depth) : null;
                default -> null;
            };
        } catch (MalformedException unreadable) {
            return null;
        }
    }

    private static byte @Nullable [] replaceInParts(
            Tag tag, Slice value, UnaryOperator<Reference> replacement, int depth) {
        Slice payload = tag.payload(value);
        ByteWriter changed = null;
        int count = 0;
        for (ByteReader in = payload.reader(); in.hasMore(); count++) {
            int bytesBefore = payload.length() - in.remaining();
            Slice part = in.readSlice();
            boolean isFieldName = tag == Tag.RECORD && count % 2 == 0;
            byte[] replaced = isFieldName ? null : replaceIn(part, replacement, depth + 1);
            if (changed == null && replaced != null) {
                changed = tag.start(payload.length()).writeRaw(payload.array(), payload.offset(), bytesBefore);
            }
            if (changed != null) {
                changed.writeSlice(replaced == null ? part : Slice.of(replaced));
            }
        }
        if (changed == null || tag == Tag.LIST) {
            return changed == null ? null : changed.toArray();
        }
        ByteReader.require(tag == Tag.SET || count % 2 == 0, "half of a pair is missing");
        List<byte[]> parts = new ArrayList<>(count);
        for (ByteReader in = tag.payload(changed.toSlice()).reader(); in.hasMore(); ) {
            parts.add(in.readBytes());
        }
        return Values.ofUnsortedParts(tag, parts);
    }
}
