package dev.hawser.client.watch;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Difference;
import dev.hawser.client.raw.DoubtfulKeys;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
        ShareCopy copy = start.find(share);
        var pass = new Pass(copy == null ? ShareCopy.of(share, 0, Pages.EMPTY) : copy);
        for (Trail.Stretch stretch : trail.stretches()) {
            if (stretch.share().equals(share)) {
                stretch.forEachEntry(pass::apply);
            }
        }
        return pass.differences;
    }

    /** Goes through one share's entries. Only the doubts at the start count, as one that begins on an unbroken trail also ends on it, unseen. */
    private static final class Pass {
        final Map<Written, Difference> differences = new HashMap<>();
        private final Map<Key, byte @Nullable []> latest = new HashMap<>();
        private final ShareCopy start;
        private final List<Doubt> doubts;
        private DoubtfulKeys doubtful;

        Pass(ShareCopy start) {
            this.start = start;
            doubts = new ArrayList<>(start.doubts());
            doubtful = start.doubtfulKeys();
        }

        void apply(LogEntry entry) {
            DoubtfulKeys doubtfulBefore = doubtful;
            // One commit may write a key several times.
            Map<Key, byte @Nullable []> replaced = new HashMap<>();
            entry.forEachChange(change -> {
                Key key = change.key();
                byte[] before = latest.containsKey(key)
                        ? latest.get(key)
                        : start.contents().get(key);
                if (!replaced.containsKey(key)) {
                    replaced.put(key, before);
                }
                latest.put(key, change.applyTo(before));
                if (change instanceof Change.Delete && Doubt.KEYS.contains(key)) {
                    endDoubtAt(key);
                }
            });
            replaced.forEach((key, before) -> differences.put(
                    new Written(entry.id(), key),
                    new Difference(
                            key, before, latest.get(key), doubtfulBefore.contains(key), doubtful.contains(key))));
        }

        private void endDoubtAt(Key key) {
            byte[] doubt = start.contents().get(key);
            if (doubt != null) {
                doubts.remove(Doubt.fromObject(doubt));
                doubtful = new DoubtfulKeys(doubts);
            }
        }
    }

    private record Written(TxId commit, Key key) {}
}
