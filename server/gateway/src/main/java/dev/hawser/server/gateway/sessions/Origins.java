package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits how fast an identity may bring new origins to a lane. A group keeps an outcome in a few bytes, but an origin in
 * a few hundred and for up to a day, and a working process needs a new one only after an unknown outcome.
 */
final class Origins {
    static final int FREE_PER_SESSION = 4;
    static final int BURST = 10_000;
    static final Problem TOO_MANY = new Problem(
            Problem.Code.OVERLOADED, "this identity brings ids of too many different origins; try again later");

    private static final long GAP_MICROS = Micros.ofMillis(500);
    private static final int REMEMBERED_PER_SESSION = 256;

    private final Loop loop;

    /** By owner, when its whole burst is available again. */
    private final Map<Integer, Long> restedAtMicros = new HashMap<>();

    Origins(Loop loop) {
        this.loop = loop;
    }

    OfSession newSession(int owner) {
        return new OfSession(owner);
    }

    void tick() {
        long nowMicros = loop.nowMicros();
        restedAtMicros.values().removeIf(rested -> rested <= nowMicros);
    }

    private boolean tryTake(int owner) {
        long nowMicros = loop.nowMicros();
        long rested = Math.max(nowMicros, restedAtMicros.getOrDefault(owner, nowMicros)) + GAP_MICROS;
        if (rested - nowMicros > BURST * GAP_MICROS) {
            return false;
        }
        restedAtMicros.put(owner, rested);
        return true;
    }

    /** The origins that one session has used. */
    final class OfSession {
        private final int owner;
        private final Set<Long> known = new LinkedHashSet<>();

        private OfSession(int owner) {
            this.owner = owner;
        }

        boolean admit(TxId id) {
            if (known.contains(id.origin())) {
                return true;
            }
            if (known.size() >= FREE_PER_SESSION && !tryTake(owner)) {
                return false;
            }
            known.add(id.origin());
            if (known.size() > REMEMBERED_PER_SESSION) {
                known.remove(known.iterator().next());
            }
            return true;
        }
    }
}
