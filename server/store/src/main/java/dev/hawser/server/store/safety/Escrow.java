package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.store.claims.Stakes;
import dev.hawser.server.store.log.Obstacle;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * One counter, and the prepared attempts that add to it or bound it (after O'Neil's escrow method).
 *
 * <p>They share a mark, so any subset of them may commit, in any order. Every bound must therefore hold from the
 * counter with all the negative adds applied, up to the counter with all the positive ones.
 */
final class Escrow {
    private final int share;
    private final Key key;
    private final CounterStakes prepared;
    private final long lowest;
    private final long highest;

    /** What the counter may be after those of the newcomer's writes that have been followed. */
    private long ownLowest;

    private long ownHighest;

    Escrow(GroupView state, int share, Key key) {
        this.share = share;
        this.key = key;
        prepared = state.undecided.stakesIn(share, key);
        long value = Counter.valueOf(state.share(share).objectAt(key));
        lowest = plus(value, prepared.fall());
        highest = plus(value, prepared.rise());
        ownLowest = lowest;
        ownHighest = highest;
    }

    /** Checks a newcomer's own bounds. */
    @Nullable
    Obstacle checkOwn(Guard.Between bounds) {
        if (highest < bounds.min() || lowest > bounds.max() || bounds.min() > bounds.max()) {
            return Obstacle.lasting(Denial.Reason.OUT_OF_BOUNDS, share, key);
        }
        return bounds.min() <= lowest && highest <= bounds.max() ? null : Obstacle.passing(share, key);
    }

    /** Takes the newcomer's next write to the counter, and checks that it cannot wrap around. */
    @Nullable
    Obstacle follow(Write write) {
        if (write instanceof Change.Add add) {
            boolean lowWraps = wraps(ownLowest, add.delta());
            boolean highWraps = wraps(ownHighest, add.delta());
            if (lowWraps && highWraps) {
                return Obstacle.lasting(Denial.Reason.OUT_OF_BOUNDS, share, key);
            } else if (lowWraps || highWraps) {
                return Obstacle.passing(share, key);
            }
            ownLowest += add.delta();
            ownHighest += add.delta();
        } else if (write instanceof Change.Put || write instanceof Change.Delete) {
            ownLowest = Counter.valueOf(((Change) write).applyTo(null));
            ownHighest = ownLowest;
        }
        return null;
    }

    /** Tells whether a newcomer's adds leave the bounds of all the prepared attempts safe. */
    boolean admits(Stakes newcomer) {
        if (!prepared.hasBounds()) {
            return true;
        }
        BigInteger delta = newcomer.in(share, key).delta();
        long low = plus(lowest, delta.min(BigInteger.ZERO));
        long high = plus(highest, delta.max(BigInteger.ZERO));
        return low != Long.MIN_VALUE && high != Long.MAX_VALUE && prepared.allow(low, high);
    }

    /** Adds, stopping at the ends of the range. */
    private static long plus(long value, BigInteger delta) {
        BigInteger sum = delta.add(BigInteger.valueOf(value));
        if (sum.bitLength() < Long.SIZE) {
            return sum.longValue();
        }
        return sum.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    private static boolean wraps(long value, long delta) {
        long sum = value + delta;
        return ((value ^ sum) & (delta ^ sum)) < 0;
    }
}
