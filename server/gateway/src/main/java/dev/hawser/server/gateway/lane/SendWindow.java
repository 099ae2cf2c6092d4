package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Silence;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits how much of a session's frames may be on the way, to about what its link carries in a round trip and 150 ms.
 *
 * <p>The socket cannot tell us that. The kernel, a proxy and a modem each take minutes' worth of a slow link before they push back,
 * and a verdict would wait behind all of it. So the process sends receipts for the bytes that it has read, with each probe and
 * whenever it is asked. It is asked only while half of the window is in use, so a session that keeps up costs no extra packets.
 *
 * <p>The window follows the rate at which the link has just delivered. It at most doubles in a round trip, and falls only once
 * packets are seen to queue. The time for which a receipt may have waited for a busy lane counts as part of the round trip, and not as a queue.
 *
 * <p>A way that has got longer looks like a queue that no smaller window ends. So while the link seems slow, it is now and then left to
 * drain, and its round trip is measured anew.
 */
final class SendWindow {
    /** A session starts with this. It is a second of a link of 64 kbit/s, and doubles with each round trip on a fast one. */
    private static final int LEAST_BYTES = 8 << 10;
    /** The window is sent in so many parts, and a receipt is asked for each. */
    private static final int PARTS = 4;
    /** Later packets count as part of the last one, so a process that gives no receipts costs bounded memory. */
    private static final int MAX_PACKETS = 256;
    /** Each measurement leaves the link idle for a round trip, so they get rarer, up to one in so many times {@link #slowAfterMicros}. */
    private static final int LONGEST_GAP_FACTOR = 16;

    /** How far a new measurement of the round trip has got. Its two steps each end with the receipt for a tiny packet. */
    private enum Measuring {
        NOT,
        DRAINING,
        TIMING
    }

    /** A packet on its way: where it ends in the stream, when it left, and how much had been received by then. */
    private record Packet(long end, long sentMicros, long receivedBefore) {}

    /** How long a packet may queue. It is well above the pauses of a healthy process, and well below any sign of silence. */
    private final long allowedMicros;
    /** A link is called slow once packets have queued on it for this long, while it went on delivering them. */
    private final long slowAfterMicros;

    private final Lateness lateness;
    private final Deque<Packet> packets = new ArrayDeque<>();
    private long limitBytes = LEAST_BYTES;
    private long sent;
    private long received;
    private long askedThrough;
    private long roundTripMicros = Long.MAX_VALUE / 2;
    private long progressAtMicros;
    private long queuedForMicros;
    private Measuring measuring = Measuring.NOT;
    private long sentBeforeStep;
    private long stepAtMicros;

    /** How long the link must seem slow before the next measurement. */
    private long gapMicros;

    SendWindow(Silence silence, Lateness lateness) {
        this.lateness = lateness;
        allowedMicros = silence.tickMicros() * 3 / 2;
        slowAfterMicros = silence.microsOf(10);
    }

    /** Tells whether frames must wait, with so many more bytes about to be sent. One that a turn waits for may take a second window. */
    boolean isFull(int pendingBytes, boolean isForTurn) {
        long allowedBytes = switch (measuring) {
            case NOT -> limitBytes;
            case DRAINING -> 0;
            // On an empty link, all that is sent at once queues.
            case TIMING -> limitBytes / 2;
        };
        return sent + pendingBytes - received >= allowedBytes + (isForTurn ? limitBytes : 0);
    }

    long partBytes() {
        return limitBytes / PARTS;
    }

    /** Returns how many parts should leave in one pass of the loop. One for each of a busy lane's long passes would never fill the window. */
    int partsPerPass() {
        return lateness.micros() > allowedMicros / (2 * PARTS) ? PARTS : 1;
    }

    /** Tells whether the link, or the process behind it, has for a while been carrying all that it can. */
    boolean isSlow() {
        return queuedForMicros >= slowAfterMicros;
    }

    /** Tells whether a packet has been on its way for far longer than the lane's own lateness would explain. */
    boolean isStuck(long nowMicros) {
        Packet oldest = packets.peek();
        return oldest != null && nowMicros - oldest.sentMicros > slowAfterMicros + 2 * lateness.micros();
    }

    /** Tells whether the next packet, which has so many bytes, should ask for a receipt. If so, it must. */
    boolean claimAsk(int packetBytes) {
        long end = sent + packetBytes;
        boolean asks = end - received >= limitBytes / 2 && end - askedThrough >= partBytes();
        askedThrough = asks ? end : askedThrough;
        return asks;
    }

    void onSent(int packetBytes, long nowMicros) {
        sent += packetBytes;
        if (packets.size() == MAX_PACKETS) {
            packets.removeLast();
        }
        packets.add(new Packet(sent, nowMicros, received));
    }

    /** Takes the process's count of the bytes in all the packets that it has read. */
    void onReceipt(long bytes, long nowMicros) {
        ByteReader.require(bytes >= received && bytes <= sent, "a receipt is for bytes that were not on their way");
        boolean wasHalfUsed = sent - received >= limitBytes / 2;
        long newBytes = bytes - received;
        received = bytes;
        Packet arrived = null;
        while (!packets.isEmpty() && packets.element().end <= bytes) {
            arrived = packets.remove();
            roundTripMicros = Math.min(roundTripMicros, nowMicros - arrived.sentMicros);
        }

        if (measuring != Measuring.NOT) {
            return;
        }

        // A receipt that comes with a probe may be late. So it proves a queue only by the oldest packet that it lacks.
        Packet oldest = packets.peek();
        long queueingMicros = oldest == null ? 0 : Math.max(0, nowMicros - oldest.sentMicros - receiptMicros());
        // The rate since a packet that went into the emptied link would count the time for which that stood idle.
        if (oldest != null && queueingMicros > allowedMicros && oldest.end > sentBeforeStep) {
            limitBytes = Math.max(LEAST_BYTES, Math.min(limitBytes, limitAtRateSince(oldest, nowMicros)));
        } else if (arrived != null && wasHalfUsed) {
            // On a long way the rate alone would hardly raise the window, as the allowed queue is small beside the
            // round trip.
            boolean hasMetNoQueue = nowMicros - arrived.sentMicros <= roundTripMicros + allowedMicros / PARTS;
            limitBytes = Math.max(
                    limitBytes + (hasMetNoQueue ? newBytes / 2 : 0),
                    Math.min(limitBytes + newBytes, limitAtRateSince(arrived, nowMicros)));
        }
        if (newBytes > 0) {
            noteProgress(queueingMicros > 0 && wasHalfUsed, nowMicros);
        }
    }

    /** Goes on with measuring, after a receipt. Tells whether a packet must follow at once that only asks for another. */
    boolean advanceMeasuring(long nowMicros) {
        if (measuring == Measuring.NOT && !isSlow()) {
            stepAtMicros = nowMicros;
            gapMicros = slowAfterMicros;
        }
        if (measuring == Measuring.NOT ? nowMicros - stepAtMicros < gapMicros : received <= sentBeforeStep) {
            return false;
        }
        switch (measuring) {
            case NOT -> measuring = Measuring.DRAINING;
            case DRAINING -> measuring = Measuring.TIMING;
            case TIMING -> {
                measuring = Measuring.NOT;
                roundTripMicros = nowMicros - stepAtMicros;
                gapMicros = Math.min(4 * gapMicros, LONGEST_GAP_FACTOR * slowAfterMicros);
            }
        }
        sentBeforeStep = sent;
        stepAtMicros = nowMicros;
        return measuring != Measuring.NOT;
    }

    private long limitAtRateSince(Packet packet, long nowMicros) {
        double bytesPerMicro = (double) (received - packet.receivedBefore) / Math.max(1, nowMicros - packet.sentMicros);
        return (long) (bytesPerMicro * (receiptMicros() + allowedMicros));
    }

    /** Returns how long a receipt takes over an empty link. The lane can delay both the packet's leaving and the reading of its receipt. */
    private long receiptMicros() {
        return roundTripMicros + 2 * lateness.micros();
    }

    /** A gap between receipts counts only in part, or a process that was merely paused would seem to have a slow link. */
    private void noteProgress(boolean queued, long nowMicros) {
        long gapMicros = Math.min(Math.max(0, nowMicros - progressAtMicros), allowedMicros);
        progressAtMicros = nowMicros;
        queuedForMicros =
                Math.max(0, Math.min(queuedForMicros + (queued ? gapMicros : -gapMicros), 2 * slowAfterMicros));
    }
}
