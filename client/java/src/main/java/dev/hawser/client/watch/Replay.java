package dev.hawser.client.watch;

import dev.hawser.client.raw.Difference;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Works out the objects before and after each commit of a trail. No view holds those between two commits of one frame,
 * so a share's entries are applied again to the view at the trail's start, when a watcher first asks about that share.
 */
final class Replay {
    private final View start;
    private final Trail trail;
    private final Map<String, Map<Written, Difference>> byShare = new HashMap<>();

    Replay(View start, Trail trail) {
        this.start = start;
        this.trail = trail;
    }

    synchronized Difference differenceAt(TxId commit, String share, Key key) {
        return Objects.requireNonNull(
                byShare.computeIfAbsent(share, this::replay).get(new Written(commit, key)));
    }

    private Map<Written, Difference> replay(String share) {
        Map<Written, Difference> differences = new HashMap<>();
        Map<Key, Difference> latest = new HashMap<>();
        for (Trail.Stretch stretch : trail.stretches()) {
            if (stretch.share().equals(share)) {
                stretch.forEachEntry(entry -> entry.forEachChange(change -> {
                    Key key = change.key();
                    Difference last = latest.get(key);
                    byte[] before = last == null ? start.peek(share, key) : last.after();
                    var step = new Difference(key, before, change.applyTo(before));
                    latest.put(key, step);
                    // One commit may write a key several times.
                    differences.merge(
                            new Written(entry.id(), key),
                            step,
                            (first, next) -> new Difference(key, first.before(), next.after()));
                }));
            }
        }
        return differences;
    }

    private record Written(TxId commit, Key key) {}
}
