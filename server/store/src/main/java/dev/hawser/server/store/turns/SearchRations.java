package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.safety.Effort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that a leader spends on comparing one identity's claims with turns. A search that has used up its identity's ration
 * breaks off, and finds nothing more. Turns are only advice, so that costs fairness and nothing else.
 *
 * <p>Steps are counted as they are taken. An estimate would strike long queues for one key, in which a search takes only a few. And a short
 * search is free, so such queues go on though their identity has used up its ration elsewhere.
 */
final class SearchRations {
    /** A step takes up to about 16 nanoseconds, so this is a quarter of a second. */
    private static final long BURST_STEPS = 16_000_000;

    /** This is about an eighth of the thread. */
    private static final int STEPS_PER_MICRO = 8;

    private static final int FREE_STEPS = 128;

    private static final int STEPS_PER_CLAIM = 4;
    private static final int FEW_CLAIMS = 16;

    private final LongSupplier clockMicros;
    private final Map<Long, Ration> byOwner = new HashMap<>();
    private long rationedSteps;

    SearchRations(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Begins to look up the claims of one ticket or attempt. */
    Search begin(long owner) {
        return new Search(owner);
    }

    /** Returns how many steps all searches have taken beyond their free ones. */
    long rationedSteps() {
        return rationedSteps;
    }

    void dropRested() {
        byOwner.values().removeIf(ration -> ration.refill().steps == BURST_STEPS);
    }

    private final class Ration {
        private long steps = BURST_STEPS;
        private long filledAtMicros = clockMicros.getAsLong();

        Ration refill() {
            long nowMicros = clockMicros.getAsLong();
            steps = Math.min(BURST_STEPS, steps + STEPS_PER_MICRO * (nowMicros - filledAtMicros));
            filledAtMicros = nowMicros;
            return this;
        }
    }

    /** The steps of one search. */
    final class Search implements ClaimTable.Allowance {
        private final long owner;
        private int freeSteps = FREE_STEPS;
        private @Nullable Ration ration;
        private boolean brokeOff;

        private Search(long owner) {
            this.owner = owner;
        }

        @Override
        public boolean take(int steps) {
            if (freeSteps >= steps) {
                freeSteps -= steps;
                return true;
            }
            if (ration == null) {
                ration = byOwner.computeIfAbsent(owner, unused -> new Ration()).refill();
            }
            brokeOff |= ration.steps < steps;
            if (!brokeOff) {
                ration.steps -= steps;
                rationedSteps += steps;
            }
            return !brokeOff;
        }

        /** Pays for comparing so many claims, and tells whether it could. */
        boolean takeFor(int claims) {
            return take(STEPS_PER_CLAIM * claims);
        }

        /** Pays for looking up the claims, and returns them. If the table has grown too large for that, it returns none. */
        List<Claim> toLookUp(List<Claim> claims, ClaimTable<?> table) {
            if (table.isEmpty()) {
                return List.of();
            }
            if (takeFor(claims.size()) && (claims.size() <= FEW_CLAIMS || Effort.canSearch(table, claims))) {
                return claims;
            }
            brokeOff = true;
            return List.of();
        }

        boolean brokeOff() {
            return brokeOff;
        }
    }
}
