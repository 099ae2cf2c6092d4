package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.runtime.Micros;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Rations old ranks among turns on shares that their identity may only read. A rank is only the process's word, and
 * readers that always went first would keep all writers out. So on the whole gateway an identity has one such turn at a
 * time, with a long pause after each. Its other turns still queue, but in the order in which they come. Any thread may use it.
 *
 * <p>Sessions that have asked in vain twice stand in line, and the old rank is kept for the first. If it went to whoever asked first after the
 * pause, the same ones could miss it for ever.
 */
public final class SeniorReaders {
    private static final int PAUSE_FACTOR = 19;
    private static final long UNTIL_ITS_END = Long.MAX_VALUE;

    /** How long after its turn a session keeps its place. That is enough to lose, to rest and to ask again. */
    private static final long PLACE_KEPT_MICROS = Micros.ofSeconds(3);

    private final Map<Long, Ration> rations = new HashMap<>();

    /** One turn's leave to have an old rank, which it may or may not get. It belongs to the turn's thread. */
    final class Pass {
        private final long owner;
        private final TurnTaker session;
        private boolean isTaken;
        private boolean standsInLine;
        private long takenAtMicros;

        Pass(long owner, TurnTaker session) {
            this.owner = owner;
            this.session = session;
        }

        /** Asks for it as the turn begins. A session that has missed it only once may not need it again, and would keep the line waiting. */
        boolean tryTake(long nowMicros) {
            synchronized (SeniorReaders.this) {
                Ration ration = rationAt(nowMicros);
                boolean misses = !(ration.isNext(session) && takeIfFree(ration, nowMicros));
                standsInLine = misses && session.hasMissedOldRank;
                session.hasMissedOldRank = misses;
                if (standsInLine) {
                    ration.line.put(session, UNTIL_ITS_END);
                }
                return isTaken;
            }
        }

        /** Asks for it after a long wait. It may be too late to win with it then, so it is not taken from others who stand in line. */
        boolean tryTakeLate(long nowMicros) {
            synchronized (SeniorReaders.this) {
                Ration ration = rationAt(nowMicros);
                return isTaken || (ration.line.size() <= 1 && ration.isNext(session) && takeIfFree(ration, nowMicros));
            }
        }

        /** Pays for the time since it was taken, up to the most that the turn can have cost the writers. */
        void giveBack(long mostMicros, long nowMicros) {
            if (!isTaken && !standsInLine) {
                return;
            }
            synchronized (SeniorReaders.this) {
                Ration ration = rationAt(nowMicros);
                if (isTaken) {
                    ration.freeAtMicros = nowMicros + PAUSE_FACTOR * Math.min(nowMicros - takenAtMicros, mostMicros);
                } else {
                    ration.line.replace(session, nowMicros + PLACE_KEPT_MICROS);
                }
            }
        }

        private Ration rationAt(long nowMicros) {
            return rations.computeIfAbsent(owner, unused -> new Ration(nowMicros));
        }

        private boolean takeIfFree(Ration ration, long nowMicros) {
            if (ration.freeAtMicros <= nowMicros) {
                ration.freeAtMicros = UNTIL_ITS_END;
                ration.line.remove(session);
                isTaken = true;
                takenAtMicros = nowMicros;
            }
            return isTaken;
        }
    }

    /** One identity's old rank. */
    private static final class Ration {
        /** The sessions that wait for it, each with the time until which it keeps its place. */
        final Map<TurnTaker, Long> line = new LinkedHashMap<>();

        long freeAtMicros;

        Ration(long freeAtMicros) {
            this.freeAtMicros = freeAtMicros;
        }

        boolean isNext(TurnTaker session) {
            return line.isEmpty() || line.keySet().iterator().next() == session;
        }
    }

    synchronized void forgetRested(long nowMicros) {
        rations.values().forEach(ration -> ration.line.values().removeIf(keptUntil -> keptUntil <= nowMicros));
        rations.values().removeIf(ration -> ration.freeAtMicros <= nowMicros && ration.line.isEmpty());
    }
}
