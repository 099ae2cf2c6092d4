package dev.hawser.server.peers;

import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.ServerEntry;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the stores to ask for a group's history. */
public final class HistorySources {
    private HistorySources() {}

    /** Returns the stores in reach: the group's followers, then its leader, and then the others, which may once have held it. */
    public static List<Integer> of(int group, @Nullable Layout layout, Paths paths) {
        if (layout == null) {
            return List.of();
        }
        List<Integer> holders = holdersOf(group, layout);
        Leaders.Leader leader = paths.leaders().leaderOf(group);
        return layout.members().stream()
                .filter(server -> server.member().store())
                .map(ServerEntry::id)
                .filter(store -> paths.liveness().isUp(store) || paths.hasWayRoundTo(store))
                .sorted(Comparator.<Integer, Boolean>comparing(store -> !holders.contains(store))
                        .thenComparing(store -> leader != null && leader.server() == store)
                        .thenComparing(store -> store < paths.self()))
                .toList();
    }

    /** Returns the stores whose part it is to keep the group's history. */
    public static List<Integer> holdersOf(int group, Layout layout) {
        return group <= layout.highestGroup() ? keeperOf(group, layout).holders() : List.of();
    }

    /** Returns the stores from which the group's only replica is moving away. No other has their history. */
    public static List<Integer> givingUpSoleReplica(int group, @Nullable Layout layout) {
        if (layout == null || layout.replicas() > 1) {
            return List.of();
        }
        return holdersOf(group, layout).stream()
                .filter(store -> !keeperOf(group, layout).wanted().contains(store))
                .toList();
    }

    /** Returns the group whose replicas keep a group's history. */
    public static GroupEntry keeperOf(int group, Layout layout) {
        return layout.group(layout.isRetired(group) ? Merges.SURVIVOR : group);
    }
}
