package dev.hawser.server.placement;

import dev.hawser.server.store.ShareUse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** Looks for one that also keeps together what sessions have open together, and if none of those brings relief, for any. */
    static Optional<Boundary> find(
            List<Integer> ids,
            IntPredicate isPinned,
            List<ShareUse> sample,
            List<List<Integer>> opened,
            @Nullable Map<Integer, Long> bytesById) {
        return search(ids, isPinned, sample, opened, bytesById)
                .or(() -> opened.isEmpty() ? Optional.empty() : search(ids, isPinned, sample, List.of(), bytesById));
    }

    /**
     * Looks for one in the first half of a sample, and judges it by the second. A thin sample of random pairs has a clean cut by chance, and
     * so has a load that wanders. {@link Bisection} explains the arguments.
     */
    private static Optional<Boundary> search(
            List<Integer> ids,
            IntPredicate isPinned,
            List<ShareUse> sample,
            List<List<Integer>> opened,
            @Nullable Map<Integer, Long> bytesById) {
        if (ids.size() < 2) {
            return Optional.empty();
        }
        List<ShareUse> earlier = sample.subList(0, sample.size() / 2);
        List<ShareUse> later = sample.subList(earlier.size(), sample.size());
        Set<Integer> beyond = new Bisection(ids, earlier, opened, bytesById).findLeavers(isPinned);
        Set<Integer> inUse = Stream.concat(earlier.stream().map(ShareUse::shares), opened.stream())
                .flatMap(List::stream)
                .filter(beyond::contains)
                .collect(Collectors.toSet());
        // Idle shares need not move, unless the load is spread so thinly that the sample has missed much of it.
        for (Set<Integer> leavers : bytesById == null ? List.of(inUse, beyond) : List.of(beyond)) {
            Bisection.Worth worth = new Bisection(ids, later, List.of(), bytesById).judge(leavers);
            if (worth.burden() <= MOST_BURDEN) {
                return Optional.of(new Boundary(leavers.stream().sorted().toList(), worth.crossing()));
            }
        }
        return Optional.empty();
    }
}
