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

        Pass(int owner) {
            this.owner = owner;
        }

        boolean tryTake(long nowMicros) {
            isTaken = isTaken || take(owner, nowMicros);
            return isTaken;
        }

        void giveBack(long heldMicros, long nowMicros) {
            if (isTaken) {
                free(owner, heldMicros, nowMicros);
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
