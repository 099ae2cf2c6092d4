package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.store.claims.Stakes;
import dev.hawser.server.store.claims.Stakes.Stake;
import dev.hawser.server.store.log.Obstacle;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
    private final List<Stake> prepared = new ArrayList<>();
    private long lowest;
    private long highest;

    /** What the counter may be after those of the newcomer's writes that have been followed. */
    private long ownLowest;

    private long ownHighest;

    Escrow(GroupState state, int share, Key key) {
        this.share = share;
        this.key = key;
        Set<Prepared> holders = new LinkedHashSet<>();
        state.undecided
                .marks()
                .forEachOverlapping(new Claim(share, key, Claim.Mode.COMMUTE), held -> holders.add(held.holder()));
        for (Prepared holder : holders) {
            prepared.add(holder.stakes().in(share, key));
        }
        lowest = Counter.valueOf(state.share(share).objectAt(key));
        highest = lowest;
        for (Stake stake : prepared) {
            lowest = plus(lowest, fall(stake.delta()));
            highest = plus(highest, rise(stake.delta()));
        }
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
        if (prepared.isEmpty()) {
            return true;
        }
        BigInteger delta = newcomer.in(share, key).delta();
        for (Stake stake : prepared) {
            Guard.Between bounds = stake.bounds();
            if (bounds != null && !holdsBeside(bounds, stake.delta(), delta)) {
                return false;
            }
        }
        return true;
    }

    /** Bounds concern the value before their own attempt's add, so that add is taken out again. */
    private boolean holdsBeside(Guard.Between bounds, BigInteger heldDelta, BigInteger newDelta) {
        long low = plus(lowest, fall(newDelta));
        long high = plus(highest, rise(newDelta));
        if (low == Long.MIN_VALUE || high == Long.MAX_VALUE) {
            return false;
        }
        return bounds.min() <= plus(low, fall(heldDelta).negate())
                && plus(high, rise(heldDelta).negate()) <= bounds.max();
    }

    private static BigInteger fall(BigInteger delta) {
        return delta.min(BigInteger.ZERO);
    }

    private static BigInteger rise(BigInteger delta) {
        return delta.max(BigInteger.ZERO);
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
