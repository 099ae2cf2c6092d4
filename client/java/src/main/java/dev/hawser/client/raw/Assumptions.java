package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a run has taken for granted about keys that it has not fetched. A blind write assumes that it destroys nothing which its program
 * cannot see, and that its type of key is right. The body does not wait for that. All its assumptions are checked together before the run
 * is sent, and if one is wrong, the body runs again on the same snapshot with what has been learned. For one thread at a time.
 *
 * <p>A check is no read, and makes no conflict. It sees the key as it is at or after the snapshot. The leader watches over later writes.
 */
public final class Assumptions {
    public record Place(ShareIdentity share, Key key) {}

    /**
     * What a leader has at a place.
     *
     * @param sample a key that shows which type of key the place's collection has, or null if that is empty
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Finding(
            byte @Nullable [] object, @Nullable Key sample) {}

    /** The tests run on the loop, so they must call no code of the application. */
    public record Assumption(Place place, List<Predicate<Finding>> refutations) {
        public boolean isRefutedBy(Finding finding) {
            return refutations.stream().anyMatch(test -> test.test(finding));
        }
    }

    private final Map<Place, Supplier<Finding>> learned = new HashMap<>();
    private final Map<Place, List<Predicate<Finding>>> unchecked = new LinkedHashMap<>();

    /** Returns what an earlier run has learned of the place, or throws why it could not. Otherwise it notes the assumption, and returns null. */
    @Nullable
    Finding assume(Place place, Predicate<Finding> isRefutedBy) {
        Supplier<Finding> known = learned.get(place);
        if (known != null) {
            return known.get();
        }
        unchecked.computeIfAbsent(place, any -> new ArrayList<>(1)).add(isRefutedBy);
        return null;
    }

    /** Spares the check of a place that the run has fetched after all. */
    void onFetched(Place place, Supplier<Finding> finding) {
        unchecked.computeIfPresent(
                place, (same, tests) -> new Assumption(place, tests).isRefutedBy(finding.get()) ? tests : null);
    }

    public boolean areAllChecked() {
        return unchecked.isEmpty();
    }

    /** Returns those of the last run, and forgets them. */
    public List<Assumption> takeUnchecked() {
        List<Assumption> all = unchecked.entrySet().stream()
                .map(entry -> new Assumption(entry.getKey(), entry.getValue()))
                .toList();
        unchecked.clear();
        return all;
    }

    public void learn(Place place, Supplier<Finding> finding) {
        learned.put(place, finding);
    }
}
