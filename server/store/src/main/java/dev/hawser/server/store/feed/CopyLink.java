package dev.hawser.server.store.feed;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the chunks for hubs from piling up on a replica's own link, where votes would wait behind them. As much may be on its way as the
 * link has lately carried in half a second. So on a wide link, however long, the bound soon grows out of the way.
 *
 * <p>The narrow links may be those of some hubs. A chunk that a much quicker one has overtaken proves that, and counts no longer.
 */
final class CopyLink {
    private static final int LEAST_BYTES = 512 << 10;
    private static final long MEASURED_MICROS = 250_000;
    private static final int MUCH_QUICKER = 4;
    private static final long LAPSE_MICROS = 8_000_000;
    private static final long NARROW_MICROS = 2_000_000;

    private static final class Chunk {
        final Mailbox to;
        final long copy;
        final int bytes;
        final boolean isLast;
        final long sentAtMicros;
        boolean isAnswered;
        long arrivedAtMicros;

        Chunk(Mailbox to, long copy, int bytes, boolean isLast, long sentAtMicros) {
            this.to = to;
            this.copy = copy;
            this.bytes = bytes;
            this.isLast = isLast;
            this.sentAtMicros = sentAtMicros;
        }

        /** Chunks that share a link arrive together, so each counts only for what was carried of it in the time that is measured. */
        long creditedBytes() {
            return bytes * MEASURED_MICROS / Math.max(MEASURED_MICROS, arrivedAtMicros - sentAtMicros);
        }

        /** Returns a time before which a chunk that is still on its way has been much slower than this one. */
        long slowerBeforeMicros() {
            return arrivedAtMicros - MUCH_QUICKER * (arrivedAtMicros - sentAtMicros);
        }
    }

    private final Predicate<Mailbox> isCarrying;
    private final List<Chunk> onTheWay = new ArrayList<>();
    private final Deque<Chunk> arrived = new ArrayDeque<>();

    /** The hubs that have been sent a chunk since the link became narrow. */
    private final Set<Integer> tried = new HashSet<>();

    private long arrivedBytes;
    private long narrowUntilMicros = Long.MIN_VALUE;
    private long nextTrialMicros = Long.MIN_VALUE;

    /** Takes what tells whether a large message is on its way to a hub that is alive. */
    CopyLink(Predicate<Mailbox> isCarrying) {
        this.isCarrying = isCarrying;
    }

    void onSent(Mailbox to, long copy, int bytes, boolean isLast, long nowMicros) {
        if (bytes < Mesh.LARGE_MESSAGE_BYTES) {
            return;
        }
        onTheWay.add(new Chunk(to, copy, bytes, isLast, nowMicros));
        if (!isNarrow(nowMicros)) {
            tried.clear();
        } else if (tried.add(to.server())) {
            nextTrialMicros = nowMicros + NARROW_MICROS;
        }
    }

    /**
     * Hears that a hub asks for a copy's next chunk, or for its first, as it does when another has ended. The mesh cannot tell of a chunk's
     * arrival while it carries more to the same hub.
     */
    void onAsked(Mailbox from, long copy, boolean isFirst) {
        onTheWay.stream()
                .filter(chunk ->
                        !chunk.isAnswered && (isFirst ? chunk.isLast && chunk.to.equals(from) : chunk.copy == copy))
                .findFirst()
                .ifPresent(chunk -> chunk.isAnswered = true);
    }

    /** Tells whether another chunk may begin beside so many bytes that are being cut. */
    boolean hasRoom(long cuttingBytes, long nowMicros) {
        noteArrivals(nowMicros);
        long mostBytes = Math.max(LEAST_BYTES, 2 * arrivedBytes);
        if (countedBytes(mostBytes / 2) + cuttingBytes < mostBytes) {
            return true;
        }
        if (!onTheWay.isEmpty() && nowMicros - onTheWay.get(0).sentAtMicros > MEASURED_MICROS / 2) {
            narrowUntilMicros = nowMicros + NARROW_MICROS;
        }
        return false;
    }

    /** Tells whether chunks have lately had to wait for a link that is slow to take them. */
    boolean isNarrow(long nowMicros) {
        return nowMicros < narrowUntilMicros;
    }

    /** Tells whether a hub should get a chunk out of turn, to find out whether its link is wider than those of the hubs ahead of it. */
    boolean isDueForTrial(Mailbox hub, long nowMicros) {
        return nowMicros >= nextTrialMicros && !tried.contains(hub.server());
    }

    /** No hub counts for all of the bound, so one that is slow or has just frozen holds nobody up. */
    private long countedBytes(long mostOfAHub) {
        Map<Integer, Long> byHub = new HashMap<>();
        onTheWay.forEach(chunk -> byHub.merge(chunk.to.server(), (long) chunk.bytes, Long::sum));
        return byHub.values().stream()
                .mapToLong(bytes -> Math.min(bytes, mostOfAHub))
                .sum();
    }

    private void noteArrivals(long nowMicros) {
        long excusedBeforeMicros = nowMicros - LAPSE_MICROS;
        for (Chunk chunk : List.copyOf(onTheWay)) {
            if (chunk.isAnswered || !isCarrying.test(chunk.to)) {
                onTheWay.remove(chunk);
                chunk.arrivedAtMicros = nowMicros;
                arrived.add(chunk);
                arrivedBytes += chunk.creditedBytes();
                excusedBeforeMicros = Math.max(excusedBeforeMicros, chunk.slowerBeforeMicros());
            }
        }
        while (!onTheWay.isEmpty() && onTheWay.get(0).sentAtMicros < excusedBeforeMicros) {
            onTheWay.remove(0);
        }
        while (!arrived.isEmpty() && nowMicros - arrived.element().arrivedAtMicros > MEASURED_MICROS) {
            arrivedBytes -= arrived.remove().creditedBytes();
        }
    }
}
