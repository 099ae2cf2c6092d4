package dev.hawser.server.placement;

import dev.hawser.server.store.ShareUse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cut through a group's shares that would relieve the group.
 *
 * @param leavers the ids of the shares beyond it, in rising order
 * @param crossing the part of the load that would cross it
 */
record Boundary(List<Integer> leavers, double crossing) {
    /** Another group costs every commit something, so a smaller gain is none. */
    private static final double MOST_BURDEN = 0.8;

    /**
     * Looks for one in the first half of a sample, and judges it by the second. A thin sample of random pairs has a clean cut by chance, and
     * so has a load that wanders. {@link Bisection} explains the arguments.
     */
    static Optional<Boundary> find(
            List<Integer> ids, IntPredicate isPinned, List<ShareUse> sample, @Nullable Map<Integer, Long> bytesById) {
        if (ids.size() < 2) {
            return Optional.empty();
        }
        List<ShareUse> earlier = sample.subList(0, sample.size() / 2);
        List<ShareUse> later = sample.subList(earlier.size(), sample.size());
        Set<Integer> beyond = new Bisection(ids, earlier, bytesById).findLeavers(isPinned);
        Set<Integer> inUse = earlier.stream()
                .flatMap(use -> use.shares().stream())
                .filter(beyond::contains)
                .collect(Collectors.toSet());
        // Idle shares need not move, unless the load is spread so thinly that the sample has missed much of it.
        for (Set<Integer> leavers : bytesById == null ? List.of(inUse, beyond) : List.of(beyond)) {
            Bisection.Worth worth = new Bisection(ids, later, bytesById).judge(leavers);
            if (worth.burden() <= MOST_BURDEN) {
                return Optional.of(new Boundary(leavers.stream().sorted().toList(), worth.crossing()));
            }
        }
        return Optional.empty();
    }
}
