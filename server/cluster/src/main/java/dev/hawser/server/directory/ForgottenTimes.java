package dev.hawser.server.directory;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What a keeper that has restarted can conclude from the times that other keepers have shown it.
 *
 * @param heard the keepers that have shown their times
 * @param isProven tells which of those have caught up since their own start, and so have forgotten nothing
 * @param isBlank tells which of those have started on an empty disk
 */
public record ForgottenTimes(Layout layout, List<Integer> heard, IntPredicate isProven, IntPredicate isBlank) {
    /** Tells whether every majority of the keepers has one that has shown all that it was told. */
    public boolean areRuledOutAmong(List<Integer> keepers) {
        List<Integer> unproven =
                heard.stream().filter(store -> !isProven.test(store)).toList();
        // Any one disk may be bad, also in a cluster whose groups would not survive that.
        int forgetful = Math.max(mostForgetfulAmong(unproven), keepers.size() > 1 && !unproven.isEmpty() ? 1 : 0);
        return 2 * (keepers.size() - heard.size() + forgetful) <= keepers.size();
    }

    /**
     * Returns how many of the stores may have forgotten something. The blank ones have. An old disk looks like any other, but only a
     * minority of each group's replicas may be on bad disks, and that bounds their number.
     */
    private int mostForgetfulAmong(List<Integer> stores) {
        int badReplicasLeft = layout.groupsOn(heard).size() * ((layout.replicas() - 1) / 2);
        int count = 0;
        for (int store : stores.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(id -> !isBlank.test(id))
                        .thenComparing(layout::replicasOn))
                .toList()) {
            badReplicasLeft -= layout.replicasOn(store);
            count += isBlank.test(store) || badReplicasLeft >= 0 ? 1 : 0;
        }
        return count;
    }
}
