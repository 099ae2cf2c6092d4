package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.bytes.SpareWriters;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToProcess;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a session's link. All that one pass of the loop has for the process leaves as one packet, which goes in
 * parts if its replies are long for the link.
 *
 * <p>Frames wait for room in the {@link SendWindow} and for a congested link, but replies cannot. So once enough of those have piled up the outlet stops
 * reading requests. Those that it has read may still have large replies, which count as {@link UnreadReplies}.
 */
public final class Outlet {
    /** The most of a frame that goes into one packet, however fast the link. */
    public static final int MAX_PART_BYTES = 128 << 10;

    private static final int FIRST_BYTES = 256;
    private static final int FULL_PACKET_BYTES = 1 << 20;
    private static final int WORTH_A_PACKET_BYTES = 1024;
    private static final int LEAST_PACKET_PART_BYTES = 4 << 10;
    private static final int MAX_BYTES_WHILE_CONGESTED = 256 << 10;

    private final Loop loop;
    private final Link link;
    private final SpareWriters writers;
    private final Counts counts;
    private final Runnable beforeFlush;

    private final Runnable postedFlush = this::runPostedFlush;
    private @Nullable ByteWriter pending;
    private boolean isPendingSpare;
    private boolean flushPosted;
    private @Nullable SendWindow window;
    private long bytesWhileCongested;
    private @Nullable UnreadReplies unread;
    private int pendingReplyBytes;
    private long saidUnavailableAtMicros = Long.MIN_VALUE;
    private int version;
    private boolean isForTurn;
    private boolean closed;

    /** Makes an outlet that runs the task before each flush, as the last chance to add to the packet. */
    public Outlet(Loop loop, Link link, SpareWriters writers, Counts counts, Runnable beforeFlush) {
        this.writers = writers;
        this.loop = loop;
        this.link = link;
        this.counts = counts;
        this.beforeFlush = beforeFlush;
    }

    /** Says which version the process has been told of. */
    public void speak(int agreed) {
        version = agreed;
    }

    /** See {@link Link#isInner}. */
    public boolean isInner() {
        return link.isInner();
    }

    public boolean speaks(int wanted) {
        return version >= wanted;
    }

    public void send(ToProcess message) {
        if (message instanceof ToProcess.Failed failed && failed.problem().code() == Problem.Code.UNAVAILABLE) {
            saidUnavailableAtMicros = loop.nowMicros();
        }
        if (!closed) {
            ByteWriter out = writer();
            int start = out.size();
            message.writeFor(version, out);
            pendingReplyBytes += message instanceof ToProcess.FramePart ? 0 : out.size() - start;
            if (out.size() >= FULL_PACKET_BYTES) {
                flush();
            }
        }
    }

    /** Tells whether a request has lately failed for want of a group. */
    public boolean hasSaidUnavailableWithin(long micros) {
        return saidUnavailableAtMicros > loop.nowMicros() - micros;
    }

    /** Says about how much is to be sent next, which spares the packet's growing. */
    public void expect(int bytes) {
        writer().reserve(bytes);
    }

    /** Adds the message to whatever is sent next, without causing a packet of its own. */
    public void sendWithNext(ToProcess message) {
        if (pending == null) {
            // It may wait for a whole beat, so it gets none of the spare writers, which can be large.
            pending = new ByteWriter(FIRST_BYTES);
        }
        message.writeFor(version, pending);
        if (pending.size() >= WORTH_A_PACKET_BYTES) {
            flushSoon();
        }
    }

    /** Sends what has been waiting for company. */
    public void release() {
        if (pending != null) {
            flushSoon();
        }
    }

    private ByteWriter writer() {
        if (pending == null) {
            pending = writers.take();
        } else if (!isPendingSpare) {
            pending = writers.take().writeRaw(pending.array(), 0, pending.size());
        }
        isPendingSpare = true;
        flushSoon();
        return pending;
    }

    public void flushSoon() {
        if (!flushPosted) {
            flushPosted = true;
            loop.execute(postedFlush);
        }
    }

    /** Runs the work, and sends its packet at once, while that is in the processor's cache. A flush that is already due takes it along. */
    public void flushAfter(Runnable work) {
        boolean isDue = flushPosted;
        flushPosted = true;
        work.run();
        if (!isDue) {
            runPostedFlush();
        }
    }

    /** Has frames keep to a {@link SendWindow}. It must be called before anything is sent. */
    public void paceByReceipts(Silence silence, Lateness lateness) {
        window = new SendWindow(silence, lateness);
    }

    /** From now on, the outlet sends nothing more once there is no room for the replies that the process has not read. */
    public void count(UnreadReplies unread) {
        this.unread = unread;
    }

    public void onReceipt(long bytes) {
        if (window != null) {
            window.onReceipt(bytes, loop.nowMicros());
            if (window.advanceMeasuring(loop.nowMicros()) && !closed) {
                transmit(Slice.of(new ToProcess.AskReceipt().encode()));
            }
        }
    }

    /** Says whether a turn waits for the next frame. Others then wait too, so the frame should not wait for a receipt. */
    public void setForTurn(boolean isForTurn) {
        this.isForTurn = isForTurn;
    }

    /** Tells whether frames must wait. */
    public boolean isCongested() {
        return link.isCongested() || (window != null && window.isFull(pending == null ? 0 : pending.size(), isForTurn));
    }

    /** See {@link SendWindow#isSlow}. */
    public boolean isSlow() {
        return window != null && window.isSlow();
    }

    /** Tells whether the link, or the process behind it, would not take frames any faster if the lane had more time. */
    public boolean isTheBottleneck() {
        return isSlow() || link.isCongested() || (window != null && window.isStuck(loop.nowMicros()));
    }

    /** Returns how much of a frame should go into one packet. */
    public int partBytes() {
        return window == null ? MAX_PART_BYTES : (int) Math.min(MAX_PART_BYTES, window.partBytes());
    }

    /** See {@link SendWindow#partsPerPass}. */
    public int partsPerPass() {
        return window == null ? 1 : window.partsPerPass();
    }

    /** Must be called before each part of a frame, so that two parts in one pass of the loop do not make one long packet. */
    public void beginPart() {
        if (pending != null && pending.size() >= partBytes()) {
            flush();
        }
    }

    public void drained() {
        if (bytesWhileCongested > MAX_BYTES_WHILE_CONGESTED) {
            link.setReading(true);
        }
        bytesWhileCongested = 0;
        forgetUnread();
    }

    /** Sends what is pending, and closes the link. */
    public void close() {
        flush();
        closed = true;
        link.close();
        forgetUnread();
    }

    private void forgetUnread() {
        if (unread != null) {
            unread.clear();
        }
    }

    private void runPostedFlush() {
        if (!closed) {
            beforeFlush.run();
            flush();
        }
        flushPosted = false;
    }

    /** Sends what is pending, without waiting for the end of this pass of the loop. */
    public void flush() {
        if (pending == null) {
            return;
        }
        if (window != null && pending.size() > 0 && window.claimAsk(pending.size())) {
            new ToProcess.AskReceipt().write(pending);
        }
        ByteWriter full = pending;
        boolean isSpare = isPendingSpare;
        pending = null;
        isPendingSpare = false;
        if (full.size() > 0 && !closed) {
            sendPacket(full.toSlice());
        }
        if (isSpare) {
            writers.giveBack(full);
        }
    }

    private void sendPacket(Slice packet) {
        if (link.isCongested()) {
            bytesWhileCongested += packet.length();
            if (bytesWhileCongested > MAX_BYTES_WHILE_CONGESTED) {
                link.setReading(false);
            }
        }
        int replyBytes = pendingReplyBytes;
        pendingReplyBytes = 0;
        int partBytes = Math.max(LEAST_PACKET_PART_BYTES, partBytes());
        if (window != null && replyBytes > 2 * partBytes) {
            transmitInParts(packet, partBytes);
        } else {
            transmit(packet);
        }
        if (unread != null && link.isCongested() && !unread.tryAdd(replyBytes)) {
            closed = true;
        }
    }

    /** A process hears nothing of a packet until it is whole. The parts all leave at once, so no message overtakes another. */
    private void transmitInParts(Slice packet, int partBytes) {
        for (int start = 0; start < packet.length(); start += partBytes) {
            int length = Math.min(partBytes, packet.length() - start);
            var part = new Slice(packet.array(), start, length);
            transmit(Slice.of(new ToProcess.PacketPart(start + length == packet.length(), part).encode()));
        }
    }

    private void transmit(Slice packet) {
        if (window != null) {
            window.onSent(packet.length(), loop.nowMicros());
        }
        counts.bytesSent += packet.length();
        link.sendLent(packet);
    }
}
