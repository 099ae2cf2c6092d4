package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.gateway.access.Identity;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits how fast an identity may bring new origins to a lane. A group keeps an outcome in a few bytes, but an origin in
 * a few hundred and for up to a day, and a working process needs a new one only after an unknown outcome.
 */
final class Origins {
    static final int FREE_PER_SESSION = 4;
    static final int BURST = 10_000;
    static final Problem TOO_MANY = new Problem(
            Problem.Code.OVERLOADED, "this identity brings ids of too many different origins; try again later");

    private static final Problem TOO_MANY_FENCES = new Problem(
            Problem.Code.OVERLOADED,
            "this identity has asked about too many ids for its rights, or for the memory that is left; try again later");

    /** The library takes a new origin at most half as often, so it never depends on the ration, however many processes share that. */
    private static final long FREE_GAP_MICROS = Micros.ofSeconds(5);

    private static final int REMEMBERED_PER_SESSION = 256;

    private final Loop loop;
    private final Ration newOrigins = new Ration(BURST, Micros.ofMillis(500));
    private final Ration fences = new Ration(256, Micros.ofSeconds(10));

    Origins(Loop loop) {
        this.loop = loop;
    }

    OfSession newSession(long owner) {
        return new OfSession(owner);
    }

    /** Returns why the identity may not resolve or adopt one more id at that {@linkplain FullHeaps#priceOfFence price}, or null. */
    @Nullable
    Problem chargeFence(Identity identity, int price) {
        return price == 0 || fences.tryTake(identity.owner(), price) ? null : TOO_MANY_FENCES;
    }

    void tick() {
        newOrigins.tick();
        fences.tick();
    }

    /** Allows each owner a burst, and then one in each gap. */
    private final class Ration {
        private final int burst;
        private final long gapMicros;

        /** By owner, when its whole burst is available again. */
        private final Map<Long, Long> restedAtMicros = new HashMap<>();

        Ration(int burst, long gapMicros) {
            this.burst = burst;
            this.gapMicros = gapMicros;
        }

        void tick() {
            long nowMicros = loop.nowMicros();
            restedAtMicros.values().removeIf(rested -> rested <= nowMicros);
        }

        boolean tryTake(long owner, int count) {
            long nowMicros = loop.nowMicros();
            long rested = Math.max(nowMicros, restedAtMicros.getOrDefault(owner, nowMicros)) + count * gapMicros;
            if (rested - nowMicros > burst * gapMicros) {
                return false;
            }
            restedAtMicros.put(owner, rested);
            return true;
        }
    }

    /** The origins that one session has used. */
    final class OfSession {
        private final long owner;
        private final Set<Long> known = new LinkedHashSet<>();
        private long freeAtMicros = loop.nowMicros() + FREE_GAP_MICROS;

        private OfSession(long owner) {
            this.owner = owner;
        }

        boolean admit(TxId id) {
            if (known.contains(id.origin())) {
                return true;
            }
            if (loop.nowMicros() >= freeAtMicros) {
                freeAtMicros = loop.nowMicros() + FREE_GAP_MICROS;
            } else if (known.size() >= FREE_PER_SESSION && !newOrigins.tryTake(owner, 1)) {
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
