package dev.hawser.client.view;

import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.TxId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the commits that some open share has in doubt. Groups learn of a decision at different times, so one share may
 * get such a commit while another still shows the doubt. No view that holds both is published in between.
 */
final class Doubts {
    private Set<TxId> ids = Set.of();

    /** For each commit that is still in doubt somewhere, the names of the shares that have it. */
    private final Map<TxId, Set<String>> arrivals = new HashMap<>();

    /** The doubts that were open during a catch-up, which may have hidden their arrival in another share. */
    private final Set<TxId> perhapsArrived = new HashSet<>();

    /** Returns the commits that some of the shares have in doubt. */
    Set<TxId> idsIn(Collection<LiveShare> shares) {
        return ids.isEmpty() ? ids : collectIds(shares);
    }

    /** Tells whether a view of just these shares might show a commit in one of them and its doubt in another. */
    boolean wouldTear(Map<Integer, LiveShare> shares) {
        if (ids.isEmpty() || (arrivals.isEmpty() && perhapsArrived.isEmpty())) {
            return false;
        }
        return shares.values().stream()
                .flatMap(share -> share.doubts().stream())
                .anyMatch(doubt -> isInAnother(doubt, shares)
                        || (perhapsArrived.contains(doubt.id()) && mayBeInAnother(doubt, shares)));
    }

    private boolean isInAnother(Doubt doubt, Map<Integer, LiveShare> shares) {
        Set<String> names = arrivals.get(doubt.id());
        return names != null && shares.values().stream().anyMatch(share -> names.contains(share.handle.name()));
    }

    /**
     * A catch-up names no commits, so an open share that the commit writes must count as having it, unless it has the
     * doubt too. If it lacks both, its group will soon park the attempt or deny it.
     */
    private static boolean mayBeInAnother(Doubt doubt, Map<Integer, LiveShare> shares) {
        return shares.entrySet().stream()
                .anyMatch(other ->
                        doubt.mayAlsoWrite(other.getKey()) && !other.getValue().hasInDoubt(doubt.id()));
    }

    /** Takes stock, and tells whether a commit has settled that watchers can no longer be given whole. */
    boolean recount(Collection<LiveShare> shares) {
        Set<TxId> current = collectIds(shares);
        ids = current;
        arrivals.keySet().retainAll(current);
        return perhapsArrived.retainAll(current);
    }

    /** Forgets what a closed share had. Its name may next be that of a new share, and if it is opened again, that is a catch-up. */
    void onClosed(String share) {
        arrivals.values().forEach(shares -> shares.remove(share));
    }

    private static Set<TxId> collectIds(Collection<LiveShare> shares) {
        Set<TxId> found = new HashSet<>();
        shares.forEach(share -> share.doubts().forEach(doubt -> found.add(doubt.id())));
        return found;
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
                    entry.forEachChange(change -> noteArrival(entry.id(), stretch.share(), change));
                }
            });
        }
    }

    private void noteArrival(TxId id, String share, Change change) {
        if (!change.key().isReserved()) {
            arrivals.computeIfAbsent(id, unused -> new HashSet<>()).add(share);
        }
    }
}
