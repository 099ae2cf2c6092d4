package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToProcess;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a session's link. All that one turn of the loop has for the process leaves as one message.
 *
 * <p>Frames wait for a congested link, but replies cannot. So once enough of those have piled up the outlet stops
 * reading requests, and what is queued stays bounded.
 */
public final class Outlet {
    private static final int FIRST_BYTES = 256;
    private static final int FULL_MESSAGE_BYTES = 1 << 20;
    private static final int MAX_BYTES_WHILE_CONGESTED = 256 << 10;

    private final Loop loop;
    private final Link link;
    private final Counts counts;
    private final Runnable beforeFlush;
    private final Runnable postedFlush = this::runPostedFlush;
    private @Nullable ByteWriter pending;
    private boolean flushPosted;
    private long bytesWhileCongested;
    private boolean closed;

    /** Makes an outlet that runs the task before each flush, as the last chance to add to the message. */
    public Outlet(Loop loop, Link link, Counts counts, Runnable beforeFlush) {
        this.loop = loop;
        this.link = link;
        this.counts = counts;
        this.beforeFlush = beforeFlush;
    }

    public void send(ToProcess message) {
        if (!closed) {
            ByteWriter out = writer(FIRST_BYTES);
            message.write(out);
            if (out.size() >= FULL_MESSAGE_BYTES) {
                flush();
            }
        }
    }

    /** Returns the message under way, which is given room for so many bytes if it is new. */
    public ByteWriter writer(int expectedBytes) {
        if (pending == null) {
            pending = new ByteWriter(expectedBytes);
            flushSoon();
        }
        return pending;
    }

    public void flushSoon() {
        if (!flushPosted) {
            flushPosted = true;
            loop.execute(postedFlush);
        }
    }

    public boolean isCongested() {
        return link.isCongested();
    }

    public void drained() {
        if (bytesWhileCongested > MAX_BYTES_WHILE_CONGESTED) {
            link.setReading(true);
        }
        bytesWhileCongested = 0;
    }

    /** Sends what is pending, and closes the link. */
    public void close() {
        flush();
        closed = true;
        link.close();
    }

    private void runPostedFlush() {
        if (!closed) {
            beforeFlush.run();
            flush();
        }
        flushPosted = false;
    }

    private void flush() {
        ByteWriter message = pending;
        pending = null;
        if (message == null || message.size() == 0) {
            return;
        }
        if (link.isCongested()) {
            bytesWhileCongested += message.size();
            if (bytesWhileCongested > MAX_BYTES_WHILE_CONGESTED) {
                link.setReading(false);
            }
        }
        counts.bytesSent += message.size();
        link.send(message.toArray());
    }
}
