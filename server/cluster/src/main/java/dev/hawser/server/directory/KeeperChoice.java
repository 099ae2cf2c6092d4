package dev.hawser.server.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses the {@link Keepers}. They should run, should not be on their way out, and should be spread so that the loss of a zone, or else of
 * one group's stores, takes as few of them as it can. The present ones stay unless others would be better.
 */
public record KeeperChoice(Layout layout, IntPredicate isUp) {
    /** Returns the keepers for a set with these members, in rising order. */
    public List<Integer> among(List<Integer> members) {
        Keepers keepers = layout.storeSet().keepers();
        if (members.size() <= keepers.wanted()) {
            return members;
        }
        List<Integer> staying = layout.wantedStores();
        List<Integer> candidates = new ArrayList<>(members);
        List<Integer> chosen = new ArrayList<>();
        while (chosen.size() < keepers.wanted()) {
            Integer best = Collections.min(
                    candidates,
                    Comparator.<Integer, Boolean>comparing(store -> !isUp.test(store))
                            .thenComparing(store -> !staying.contains(store))
                            .thenComparingInt(store -> layout.zoneMates(store, chosen))
                            .thenComparingInt(store -> groupMates(store, chosen))
                            .thenComparing(store -> !keepers.present().contains(store))
                            .thenComparingInt(layout::leadersOn));
            candidates.remove(best);
            chosen.add(best);
        }
        Collections.sort(chosen);
        Comparator<List<Integer>> byRisk = Comparator.<List<Integer>>comparingLong(
                        some -> some.stream().filter(store -> !isUp.test(store)).count())
                .thenComparingLong(some ->
                        some.stream().filter(store -> !staying.contains(store)).count())
                .thenComparingInt(some -> some.stream()
                        .mapToInt(store -> layout.zoneMates(store, some))
                        .sum())
                .thenComparingInt(some ->
                        some.stream().mapToInt(store -> groupMates(store, some)).sum());
        boolean mayStay = keepers.present().size() == keepers.wanted() && members.containsAll(keepers.present());
        return mayStay && byRisk.compare(keepers.present(), chosen) <= 0 ? keepers.present() : List.copyOf(chosen);
    }

    /** Returns the most of the others, the store itself aside, that have replicas of one of its groups. */
    private int groupMates(int store, List<Integer> others) {
        int most = 0;
        for (int group : layout.dataGroups()) {
            List<Integer> replicas = layout.group(group).wanted();
            if (replicas.contains(store)) {
                long mates = others.stream()
                        .filter(other -> other != store && replicas.contains(other))
                        .count();
                most = Math.max(most, (int) mates);
            }
        }
        return most;
    }
}
