package dev.hawser.client.view;

import dev.hawser.client.raw.DoubtfulKeys;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Judges whether a watcher that follows only a trail's commits learns all that doubts hide and reveal on the way.
 *
 * <p>A doubt of the first view must end with a commit that writes all that it hid. A doubt that begins on the way must also end on it,
 * and its commit must be on time in some share. It is then told in its true place, before whatever followed from it.
 */
final class DoubtsOnTrail {
    private final Set<TxId> begun = new HashSet<>();
    private final Set<TxId> onTime = new HashSet<>();
    private boolean unexplained;

    private DoubtsOnTrail() {}

    static boolean areExplainedByCommits(View before, Trail trail, View after) {
        var doubts = new DoubtsOnTrail();
        for (Trail.Stretch stretch : trail.stretches()) {
            ShareCopy old = before.find(stretch.share());
            ShareCopy now = after.find(stretch.share());
            if (old != null && now != null) {
                stretch.forEachEntry(entry -> doubts.take(entry, old, now));
            }
        }
        return !doubts.unexplained && doubts.onTime.containsAll(doubts.begun);
    }

    private void take(LogEntry entry, ShareCopy old, ShareCopy now) {
        NavigableSet<Key> written = new TreeSet<>();
        entry.forEachChange(change -> written.add(change.key()));
        Set<Key> doubtKeys = written.subSet(Doubt.KEYS.from(), Doubt.KEYS.to());
        if (doubtKeys.isEmpty()) {
            onTime.add(entry.id());
        }
        for (Key key : doubtKeys) {
            byte[] ended = old.contents().get(key);
            if (ended == null) {
                begun.add(entry.id());
                unexplained |= now.contents().get(key) != null;
            } else {
                unexplained |= !Doubt.fromObject(ended).spans().stream()
                        .allMatch(span -> covers(written, span, old) && covers(written, span, now));
            }
        }
    }

    private static boolean covers(NavigableSet<Key> written, Span span, ShareCopy copy) {
        Key first = written.ceiling(span.from());
        return first != null && span.contains(first) && written.containsAll(DoubtfulKeys.hiddenBy(span, copy::pages));
    }
}
