package dev.hawser.client.watch;

import dev.hawser.Changes;
import dev.hawser.Commit;
import dev.hawser.Snapshot;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Difference;
import dev.hawser.client.raw.DoubtfulKeys;
import dev.hawser.client.raw.RawChanges;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.View;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The difference between two views, worked out only when it is asked for. */
final class CatchUp implements Changes, RawChanges {
    private final View before;
    private final View after;
    private final Map<String, ShareCopy> lastSeen;

    /** Takes, by name, the copies that the watcher last saw of the shares that were unavailable before. */
    CatchUp(View before, View after, Map<String, ShareCopy> lastSeen) {
        this.lastSeen = lastSeen;
        this.before = before;
        this.after = after;
    }

    @Override
    public boolean isCatchUp() {
        return true;
    }

    /** Gives none: the entries that did come may be only parts of their commits. */
    @Override
    public List<Commit> commits() {
        return List.of();
    }

    @Override
    public Snapshot before() {
        return before;
    }

    @Override
    public RawSnapshot after() {
        return after;
    }

    @Override
    public List<String> deletedShares() {
        return before.sharesDeletedBy(after);
    }

    @Override
    public Difference differenceAt(String share, Key key) {
        return Difference.at(key, oldCopyOf(share), after.find(share));
    }

    @Override
    public boolean changesDoubts(String share, KeyRange range) {
        return !doubtsIn(oldCopyOf(share))
                .differingFrom(doubtsIn(after.find(share)), range)
                .isEmpty();
    }

    @Override
    public Set<String> shares() {
        Set<String> changed = new LinkedHashSet<>();
        for (String share : after.shares()) {
            visit(share, KeyRange.ORDINARY, key -> !changed.add(share));
            if (changesDoubts(share, KeyRange.ORDINARY)) {
                changed.add(share);
            }
        }
        return changed;
    }

    @Override
    public void forEachKey(String share, KeyRange range, Consumer<Key> visitor) {
        visit(share, range, key -> {
            visitor.accept(key);
            return true;
        });
        visitDoubts(share, range, visitor);
    }

    /** Visits the keys that have gone into doubt or come out of it. */
    private void visitDoubts(String share, KeyRange range, Consumer<Key> visitor) {
        ShareCopy newCopy = after.find(share);
        if (newCopy == null) {
            return;
        }
        DoubtfulKeys old = doubtsIn(oldCopyOf(share));
        DoubtfulKeys now = newCopy.doubtfulKeys();
        for (Span span : old.differingFrom(now, range)) {
            for (Key key : DoubtfulKeys.hiddenBy(span, newCopy::pages)) {
                if (range.contains(key) && old.contains(key) != now.contains(key)) {
                    visitor.accept(key);
                }
            }
        }
    }

    private static DoubtfulKeys doubtsIn(@Nullable ShareCopy copy) {
        return copy == null ? DoubtfulKeys.NONE : copy.doubtfulKeys();
    }

    private @Nullable ShareCopy oldCopyOf(String share) {
        ShareCopy now = after.find(share);
        ShareCopy old = now != null && lastSeen.containsKey(share) ? lastSeen.get(share) : before.find(share);
        return now != null && old != null && old.generation() != now.generation() ? null : old;
    }

    private void visit(String share, KeyRange range, Predicate<Key> visitor) {
        ShareCopy newCopy = after.find(share);
        if (newCopy == null) {
            return;
        }
        ShareCopy oldCopy = oldCopyOf(share);
        Pages old = oldCopy == null ? Pages.EMPTY : oldCopy.pages();
        old.diff(newCopy.pages(), range, key -> key.isReserved() || visitor.test(key));
    }
}
