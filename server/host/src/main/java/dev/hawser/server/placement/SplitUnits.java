package dev.hawser.server.placement;

import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.store.ShareUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a split of a group can move: whole colocations, and the other shares one by one. A unit goes by the id of its first share. */
final class SplitUnits {
    private final Map<Integer, List<Integer>> sharesByUnit = new LinkedHashMap<>();
    private final Map<Integer, Integer> unitByShare = new HashMap<>();
    private final Set<Integer> pinned = new HashSet<>();

    SplitUnits(Directory directory, int group) {
        Map<Colocation, Integer> unitByColocation = new HashMap<>();
        for (ShareEntry share : directory.shares().inNaturalOrder()) {
            if (share.group() == group) {
                Colocation colocation = directory.colocations().of(share.name());
                int unit = colocation == null
                        ? share.id()
                        : unitByColocation.computeIfAbsent(colocation, unused -> share.id());
                unitByShare.put(share.id(), unit);
                sharesByUnit.computeIfAbsent(unit, unused -> new ArrayList<>()).add(share.id());
                if (!directory.mayLeaveInSplit(share)) {
                    pinned.add(unit);
                }
            }
        }
    }

    /** Looks for a boundary that runs through no unit. The arguments and the result are in shares, as for {@link Boundary#find}. */
    Optional<Boundary> findBoundary(
            List<ShareUse> sample, List<List<Integer>> opened, @Nullable Map<Integer, Long> bytesById) {
        Map<Integer, Long> bytesByUnit = new HashMap<>();
        if (bytesById != null) {
            unitByShare.forEach((share, unit) -> bytesByUnit.merge(unit, bytesById.getOrDefault(share, 0L), Long::sum));
        }
        return Boundary.find(
                        List.copyOf(sharesByUnit.keySet()),
                        pinned::contains,
                        sample.stream()
                                .map(use -> new ShareUse(unitsOf(use.shares()), use.isContended()))
                                .toList(),
                        opened.stream()
                                .map(this::unitsOf)
                                .filter(units -> !units.isEmpty())
                                .toList(),
                        bytesById == null ? null : bytesByUnit)
                .map(found -> new Boundary(
                        found.leavers().stream()
                                .flatMap(unit -> sharesByUnit.getOrDefault(unit, List.of()).stream())
                                .sorted()
                                .toList(),
                        found.crossing()));
    }

    private List<Integer> unitsOf(List<Integer> shares) {
        return shares.stream()
                .map(unitByShare::get)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }
}
