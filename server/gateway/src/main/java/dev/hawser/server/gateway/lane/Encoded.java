package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.wire.Message;

/** A message that is kept for repeating. As bytes it takes a fraction of the memory, and just what was budgeted. */
public record Encoded(Slice bytes) implements Message {
    public static Encoded of(Message message, int expectedBytes) {
        var out = new ByteWriter(expectedBytes);
        message.write(out);
        return new Encoded(out.size() < expectedBytes / 2 ? Slice.of(out.toArray()) : out.toSlice());
    }

    @Override
    public void write(ByteWriter out) {
        out.writeRaw(bytes.array(), bytes.offset(), bytes.length());
    }
}
