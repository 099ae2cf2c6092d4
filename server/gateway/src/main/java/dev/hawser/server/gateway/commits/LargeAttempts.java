package dev.hawser.server.gateway.commits;

import dev.hawser.server.peers.ToGroup;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The large attempts of one session. The links between servers and a group's log are queues, in which everybody waits behind them. So only
 * a <i>window</i> of bytes is let through, and the rest are held back here, where they delay only their own session.
 *
 * <p>The window grows by each attempt whose verdict is prompt, and shrinks by each other one. One attempt always fits.
 */
final class LargeAttempts {
    private static final int LEAST_WINDOW_BYTES = 256 << 10;

    private final long promptMicros;
    private final Map<InFlight, Runnable> heldBack = new LinkedHashMap<>();
    private final Map<InFlight, Long> letThroughAtMicros = new HashMap<>();
    private long letThroughBytes;

    /** The least time that an attempt of modest size has taken, which is due to distance and not to a queue. */
    private long quickestMicros;

    private long windowBytes = LEAST_WINDOW_BYTES;

    LargeAttempts(long promptMicros) {
        this.promptMicros = promptMicros;
    }

    /** Tells whether the attempt is large. For the others, the count of a {@link GroupLoad} is bound enough. */
    static boolean include(InFlight flight) {
        return flight.bytes > ToGroup.Bundle.MAX_ATTEMPT_BYTES;
    }

    /** Runs the task once the attempt fits, which may be now. */
    void add(InFlight flight, Runnable goOn, long nowMicros) {
        heldBack.put(flight, goOn);
        fillRoom(nowMicros);
    }

    /** Hears that an attempt has ended, and tells whether one that is held back may now fit. */
    boolean forgetAndHoldsBack(InFlight flight, long nowMicros) {
        heldBack.remove(flight);
        Long sinceMicros = letThroughAtMicros.remove(flight);
        if (sinceMicros != null) {
            letThroughBytes -= flight.bytes;
            long tookMicros = nowMicros - sinceMicros;
            if (flight.bytes <= LEAST_WINDOW_BYTES) {
                quickestMicros = quickestMicros == 0 ? tookMicros : Math.min(quickestMicros, tookMicros);
            }
            if (tookMicros - quickestMicros > promptMicros) {
                windowBytes = Math.max(LEAST_WINDOW_BYTES, windowBytes - flight.bytes);
            } else if (!heldBack.isEmpty()) {
                windowBytes += flight.bytes;
            }
        }
        return !heldBack.isEmpty();
    }

    void fillRoom(long nowMicros) {
        while (!heldBack.isEmpty()) {
            Map.Entry<InFlight, Runnable> oldest =
                    heldBack.entrySet().iterator().next();
            InFlight flight = oldest.getKey();
            Runnable goOn = oldest.getValue();
            if (letThroughBytes > 0 && letThroughBytes + flight.bytes > windowBytes) {
                return;
            }
            heldBack.remove(flight);
            letThroughAtMicros.put(flight, nowMicros);
            letThroughBytes += flight.bytes;
            goOn.run();
        }
    }
}
