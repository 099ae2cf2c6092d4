package dev.hawser.simulation.workload;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.simulation.world.Violation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the commits of a feed add up to. Each change must begin with the value that the last has left. */
final class FeedMirror {
    private record Cell(String share, String collection, FeedChange.Kind kind, String key) {}

    /** If not, it starts behind a gap in the history, and knows only the cells that have changed since. */
    final boolean isFromTheStart;

    /** A cell that has been deleted has null. */
    private final Map<Cell, @Nullable String> cells = new LinkedHashMap<>();

    FeedMirror(boolean isFromTheStart) {
        this.isFromTheStart = isFromTheStart;
    }

    void apply(FeedCommit commit) {
        for (FeedChange change : commit.changes()) {
            var cell = new Cell(change.share(), change.collection(), change.kind(), change.key());
            String last = cells.get(cell);
            String held = last == null && change.kind() == FeedChange.Kind.COUNTER ? "0" : last;
            Violation.require(
                    Objects.equals(held, change.beforeJson()) || (!isFromTheStart && !cells.containsKey(cell)),
                    () -> commit + " changes " + change + ", but the feed had left " + held);
            cells.put(cell, change.afterJson());
        }
        commit.deletedShares().forEach(share -> cells.keySet().removeIf(cell -> cell.share.equals(share)));
    }

    /** Returns the shares in which it holds anything. */
    List<String> shares() {
        return cells.entrySet().stream()
                .filter(cell -> cell.getValue() != null)
                .map(cell -> cell.getKey().share)
                .distinct()
                .toList();
    }

    void compare(Share share, Snapshot snapshot) {
        Set<String> known = new TreeSet<>();
        Set<String> mirrored = new TreeSet<>();
        cells.forEach((cell, json) -> {
            if (cell.share.equals(share.name()) && cell.kind != FeedChange.Kind.LIST_ORDER) {
                known.add(cell.collection + "/" + cell.key);
                if (json != null) {
                    mirrored.add(cell.collection + "/" + cell.key + "=" + json);
                }
            }
        });
        Set<String> held = new TreeSet<>();
        for (String collection : share.inspector().collections(snapshot)) {
            share.inspector().items(snapshot, collection).forEach(item -> {
                if (isFromTheStart || known.contains(collection + "/" + item.key())) {
                    held.add(collection + "/" + item.key() + "=" + item.json());
                }
            });
        }
        Violation.require(
                held.equals(mirrored), () -> share.name() + " holds " + held + ", but its feed adds up to " + mirrored);
    }
}
