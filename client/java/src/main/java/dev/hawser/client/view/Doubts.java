package dev.hawser.client.view;

import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.TxId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the commits that some open share has in doubt. Groups learn of a decision at different times, so one share may
 * get such a commit while another still shows the doubt. No view is published in between.
 */
final class Doubts {
    private Set<TxId> ids = Set.of();
    private final Set<TxId> arrivedInPart = new HashSet<>();

    /** The doubts that were open during a catch-up, which may have hidden their arrival in another share. */
    private final Set<TxId> perhapsArrived = new HashSet<>();

    Set<TxId> ids() {
        return ids;
    }

    boolean holdBackTheView(Map<Integer, LiveShare> shares) {
        if (!arrivedInPart.isEmpty()) {
            return true;
        }
        return !perhapsArrived.isEmpty()
                && shares.values().stream()
                        .flatMap(share -> share.doubts().stream())
                        .anyMatch(doubt -> perhapsArrived.contains(doubt.id()) && mayBeInAnother(doubt, shares));
    }

    /**
     * A catch-up names no commits, so an open share that the commit writes must count as having it, unless it has the
     * doubt too. If it lacks both, its group will soon park the attempt or deny it.
     */
    private static boolean mayBeInAnother(Doubt doubt, Map<Integer, LiveShare> shares) {
        return doubt.otherShares().stream()
                .map(shares::get)
                .anyMatch(other -> other != null && !other.hasInDoubt(doubt.id()));
    }

    /** Takes stock, and tells whether a commit has settled that watchers can no longer be given whole. */
    boolean recount(Collection<LiveShare> shares) {
        Set<TxId> current = new HashSet<>();
        shares.forEach(share -> share.doubts().forEach(doubt -> current.add(doubt.id())));
        ids = current;
        arrivedInPart.retainAll(current);
        return perhapsArrived.retainAll(current);
    }

    void onFrame(List<Trail.Stretch> stretches, boolean catchUp) {
        if (ids.isEmpty()) {
            return;
        }
        if (catchUp) {
            perhapsArrived.addAll(ids);
        }
        for (Trail.Stretch stretch : stretches) {
            stretch.forEachEntry(entry -> {
                if (ids.contains(entry.id())) {
                    entry.forEachChange(change -> noteArrival(entry.id(), change));
                }
            });
        }
    }

    private void noteArrival(TxId id, Change change) {
        if (!change.key().isReserved()) {
            arrivedInPart.add(id);
        }
    }
}
