package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/** Puts all that is sent in one pass of the loop into one message of the link. */
public final class Outbox {
    private static final int FULL_BYTES = 64 << 10;

    private final Loop loop;
    private final Link link;
    private final List<byte[]> waiting = new ArrayList<>();
    private int waitingBytes;
    private boolean flushPosted;

    public Outbox(Loop loop, Link link) {
        this.loop = loop;
        this.link = link;
    }

    public void add(byte[] message) {
        if (waitingBytes + message.length > FULL_BYTES) {
            flush();
        }
        waiting.add(message);
        waitingBytes += message.length;
        if (waitingBytes > FULL_BYTES) {
            flush();
        } else if (!flushPosted) {
            flushPosted = true;
            loop.execute(() -> {
                flushPosted = false;
                flush();
            });
        }
    }

    public void flush() {
        if (waiting.size() == 1) {
            link.send(waiting.get(0));
        } else if (!waiting.isEmpty()) {
            var joined = new ByteWriter(waitingBytes);
            waiting.forEach(joined::writeRaw);
            link.send(joined.toArray());
        }
        waiting.clear();
        waitingBytes = 0;
    }
}
