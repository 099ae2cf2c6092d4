package dev.hawser.server.gateway.turns;

import java.util.HashMap;
import java.util.Map;

/**
 * Rations old ranks among turns on shares that their identity may only read. A rank is only the process's word, and
 * readers that always went first would keep all writers out. So on the whole gateway an identity has one such turn at a
 * time, with a long pause after each. Its other turns still queue, but in the order in which they come. Any thread may use it.
 */
public final class SeniorReaders {
    private static final int PAUSE_FACTOR = 19;
    private static final long TAKEN = Long.MAX_VALUE;

    private final Map<Integer, Long> freeAtMicros = new HashMap<>();

    /** One turn's leave to have an old rank, which it may or may not get. It belongs to the turn's thread. */
    final class Pass {
        private final int owner;
        private boolean isTaken;
        private long takenAtMicros;

        Pass(int owner) {
            this.owner = owner;
        }

        boolean tryTake(long nowMicros) {
            if (!isTaken && take(owner, nowMicros)) {
                isTaken = true;
                takenAtMicros = nowMicros;
            }
            return isTaken;
        }

        /** Pays for the time since it was taken, up to the most that the turn can have cost the writers. */
        void giveBack(long mostMicros, long nowMicros) {
            if (isTaken) {
                free(owner, Math.min(nowMicros - takenAtMicros, mostMicros), nowMicros);
            }
        }
    }

    private synchronized boolean take(int owner, long nowMicros) {
        boolean free = freeAtMicros.getOrDefault(owner, nowMicros) <= nowMicros;
        if (free) {
            freeAtMicros.put(owner, TAKEN);
        }
        return free;
    }

    private synchronized void free(int owner, long heldMicros, long nowMicros) {
        freeAtMicros.put(owner, nowMicros + PAUSE_FACTOR * heldMicros);
    }

    synchronized void forgetRested(long nowMicros) {
        freeAtMicros.values().removeIf(freeAt -> freeAt <= nowMicros);
    }
}
