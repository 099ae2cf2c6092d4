package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the packets of one session for a process. It counts their bytes for receipts, and puts together what came in parts. */
public final class PacketReader {
    private long bytesRead;
    private @Nullable ByteWriter fragments;
    private @Nullable ByteWriter packetParts;

    /** Returns the packet's messages. A fragment or a packet's part among them only shows progress, as its bytes come again once they are whole. */
    public List<ToProcess> read(byte[] packet) {
        bytesRead += packet.length;
        List<ToProcess> messages = new ArrayList<>();
        for (var in = new ByteReader(packet); in.hasMore(); ) {
            ToProcess message = ToProcess.read(in);
            messages.add(whole(message));
            if (message instanceof ToProcess.PacketPart part) {
                take(part, messages);
            }
        }
        return messages;
    }

    private void take(ToProcess.PacketPart part, List<ToProcess> messages) {
        ByteWriter joined = append(packetParts == null ? new ByteWriter() : packetParts, part.data());
        packetParts = part.isLast() ? null : joined;
        if (part.isLast()) {
            for (ByteReader in = joined.toSlice().reader(); in.hasMore(); ) {
                messages.add(whole(ToProcess.read(in)));
            }
        }
    }

    /** Returns the receipt for all the packets so far. */
    public ToGateway.Receipt receipt() {
        return new ToGateway.Receipt(bytesRead);
    }

    private ToProcess whole(ToProcess message) {
        if (message instanceof ToProcess.Fragment fragment) {
            fragments = append(fragments == null ? new ByteWriter() : fragments, fragment.data());
        } else if (message instanceof ToProcess.FramePart part && fragments != null) {
            Section last = part.section();
            Slice data = append(fragments, last.data()).toSlice();
            fragments = null;
            return new ToProcess.FramePart(new Section(last.share(), last.kind(), data));
        }
        return message;
    }

    private static ByteWriter append(ByteWriter out, Slice data) {
        return out.writeRaw(data.array(), data.offset(), data.length());
    }
}
