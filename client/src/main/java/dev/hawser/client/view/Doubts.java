package dev.hawser.client.view;

import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.TxId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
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

    boolean holdBackTheView() {
        return !arrivedInPart.isEmpty();
    }

    /** Takes stock, and tells whether a commit has settled that watchers can no longer be given whole. */
    boolean recount(Collection<LiveShare> shares) {
        Set<TxId> current = new HashSet<>();
        shares.forEach(share -> current.addAll(share.doubts()));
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
