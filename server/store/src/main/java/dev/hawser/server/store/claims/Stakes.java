package dev.hawser.server.store.claims;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt does to each counter, for checking bounds on counters. A large attempt is indexed when it is first asked, as
 * searching it for each of its adds would take the square of its size.
 */
public final class Stakes {
    private static final int FEW_ITEMS = 64;

    private final Attempt attempt;
    private @Nullable Map<Place, Stake> index;

    private record Place(int share, Key key) {}

    /** The sum of the adds to a counter, and what all the bounds on it allow, if there are any. Adds that each fit the counter may have a sum that is beyond a long. */
    public record Stake(BigInteger delta, Guard.@Nullable Between bounds) {
        static final Stake NONE = new Stake(BigInteger.ZERO, null);

        Stake with(Write write) {
            return write instanceof Change.Add add
                    ? new Stake(delta.add(BigInteger.valueOf(add.delta())), bounds)
                    : this;
        }

        Stake with(Guard guard) {
            if (!(guard instanceof Guard.Between more)) {
                return this;
            }
            return new Stake(
                    delta,
                    bounds == null
                            ? more
                            : new Guard.Between(
                                    more.key(),
                                    /* min= */ Math.max(bounds.min(), more.min()),
                                    /* max= */ Math.min(bounds.max(), more.max())));
        }
    }

    public Stakes(Attempt attempt) {
        this.attempt = attempt;
    }

    public Stake in(int share, Key key) {
        if (index == null && attempt.itemCount() > FEW_ITEMS) {
            index = buildIndex();
        }
        return index == null ? search(share, key) : index.getOrDefault(new Place(share, key), Stake.NONE);
    }

    private Stake search(int share, Key key) {
        Stake stake = Stake.NONE;
        for (Part part : attempt.parts()) {
            if (part.share() == share) {
                for (Write write : part.writes()) {
                    stake = write.key().equals(key) ? stake.with(write) : stake;
                }
                for (Guard guard : part.guards()) {
                    stake = guard.key().equals(key) ? stake.with(guard) : stake;
                }
            }
        }
        return stake;
    }

    /** It is a tree, because a writer could choose keys that all hash alike. */
    private Map<Place, Stake> buildIndex() {
        Map<Place, Stake> stakes =
                new TreeMap<>(Comparator.comparingInt(Place::share).thenComparing(Place::key));
        for (Part part : attempt.parts()) {
            for (Write write : part.writes()) {
                if (write instanceof Change.Add) {
                    stakes.compute(
                            new Place(part.share(), write.key()),
                            (place, stake) -> orNone(stake).with(write));
                }
            }
            for (Guard guard : part.guards()) {
                stakes.compute(
                        new Place(part.share(), guard.key()),
                        (place, stake) -> orNone(stake).with(guard));
            }
        }
        return stakes;
    }

    private static Stake orNone(@Nullable Stake stake) {
        return stake == null ? Stake.NONE : stake;
    }
}
