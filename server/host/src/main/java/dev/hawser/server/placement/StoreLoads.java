package dev.hawser.server.placement;

import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What each store has to do for the groups that it is meant to hold and to lead. */
final class StoreLoads {
    /** Under {@code peak}, a leader's thread was about half busy, and a follower's a fifth. */
    private static final double LEADER_OVER_FOLLOWER = 2.5;

    private final GroupLoads groups;
    private final Map<Integer, Double> loads = new TreeMap<>();
    private final Map<Integer, Double> hotRooms = new TreeMap<>();
    private final List<Integer> stores;
    private final double mean;

    StoreLoads(Layout layout, GroupLoads groups) {
        this.groups = groups;
        for (GroupEntry group : layout.groups().subList(1, layout.groups().size())) {
            group.wanted().forEach(store -> loads.merge(store, ofFollowing(group.number()), Double::sum));
            loads.merge(group.preferredLeader(), ofLeading(group.number()), Double::sum);
            if (groups.isHot(group.number())) {
                double room = ofLeading(group.number()) - (LEADER_OVER_FOLLOWER - 1) * ofFollowing(group.number());
                hotRooms.merge(group.preferredLeader(), room, Double::sum);
            }
        }
        stores = layout.activeStores();
        mean = stores.stream().mapToDouble(this::of).average().orElse(0);
    }

    double ofFollowing(int group) {
        return groups.loadOf(group);
    }

    /** Returns what leading adds to following. A hot group counts as two busy ones, which keeps other work away from its leader. */
    double ofLeading(int group) {
        double load = groups.loadOf(group);
        return LEADER_OVER_FOLLOWER * (groups.isHot(group) ? Math.max(load, 2 * groups.level()) : load) - load;
    }

    /** Returns how far from the mean the furthest store's work is, as a fraction. One that leads a hot group may well do less. */
    double unevenness() {
        double meanWork = stores.stream().mapToDouble(this::workOf).average().orElse(0);
        double furthest = 0;
        for (int store : stores) {
            double excess = workOf(store) / meanWork - 1;
            furthest = Math.max(furthest, hotRooms.containsKey(store) ? excess : Math.abs(excess));
        }
        return furthest;
    }

    private double workOf(int store) {
        return of(store) - hotRooms.getOrDefault(store, 0.0);
    }

    double of(int store) {
        return loads.getOrDefault(store, 0.0);
    }

    double mean() {
        return mean;
    }
}
