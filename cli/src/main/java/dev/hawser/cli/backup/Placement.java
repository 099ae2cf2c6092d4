package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.backup.LargeShares.Placed;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ShareListing;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.NamePatterns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates the shares of a backup in the groups that have room for them, before any is filled. */
final class Placement {
    /** A smaller share weighs too little to be placed by its size. */
    private static final long SMALL_SHARE_BYTES = 4 << 10;

    /** An empty share moves in a moment. One that has not is filled all the same, as its move is safe at any time. */
    private static final Duration PATIENCE_WITH_MOVES = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** In a plan, this stands before the name of a colocation. No share's name has it. */
    private static final String COLOCATION = "*";

    private final Hawser hawser;
    private final Manifest manifest;
    private final List<String> hidden;
    private final long[] sizes;
    private final ToLongBiFunction<String, Object> step;
    private final List<PinnedShares> pinned;

    /**
     * Takes, for each of the manifest's shares, the name by which the restore asks for it, and its bytes.
     *
     * @param step gives a command with its arguments, and returns the version of the directory that knows of it
     */
    Placement(
            Hawser hawser,
            Manifest manifest,
            List<String> hidden,
            long[] sizes,
            ToLongBiFunction<String, Object> step) {
        this.hawser = hawser;
        this.manifest = manifest;
        this.hidden = hidden;
        this.sizes = sizes;
        this.step = step;
        pinned = PinnedShares.in(manifest);
    }

    /** A unique index settles in the group that has its shares. So one share of each is placed now, with the weight of all. */
    void beforeIndexes(long directoryVersion) {
        long[] weights = sizes.clone();
        Set<Integer> following = new HashSet<>();
        for (PinnedShares together : pinned) {
            following.addAll(together.shares());
            following.remove(together.anchors().get(0));
            weights[together.anchors().get(0)] =
                    together.shares().stream().mapToLong(share -> sizes[share]).sum();
        }
        Set<Integer> anchors =
                pinned.stream().flatMap(together -> together.anchors().stream()).collect(Collectors.toSet());
        Colocations colocations =
                manifest.colocations().all().isEmpty() ? Colocations.NONE : Copies.placedColocationsIn(hawser);
        // The shares of a colocation are created once its group is settled.
        IntPredicate isPlacedAlone = share -> !following.contains(share) && colocations.of(nameOf(share)) == null;
        createLargestFirst(
                weights,
                share -> anchors.contains(share) || (weights[share] >= SMALL_SHARE_BYTES && isPlacedAlone.test(share)));
        boolean isLarge = Arrays.stream(sizes).sum() >= LargeShares.LEAST_BYTES;
        if (!isLarge && pinned.isEmpty()) {
            return;
        }
        ClusterStatus cluster = statusAfterMoves(directoryVersion);
        boolean fillingHasBegun = cluster.groups().stream().anyMatch(group -> group.objects() > 0);
        boolean hasSoleDataGroup = cluster.groups().size() <= 2;
        if (hasSoleDataGroup || fillingHasBegun || !cluster.movingShares().isEmpty()) {
            return;
        }
        Map<String, Integer> groups = new HashMap<>();
        ShareListing.fetch("", arguments -> hawser.admin("shares", arguments))
                .shares()
                .forEach(share -> groups.put(share.name(), share.group()));
        List<Placed> units = IntStream.range(0, sizes.length)
                .filter(share -> groups.containsKey(nameOf(share)) && isPlacedAlone.test(share))
                .mapToObj(share -> new Placed(nameOf(share), weights[share], groups.getOrDefault(nameOf(share), 0)))
                .collect(Collectors.toCollection(ArrayList::new));
        Map<Colocation, Long> bytesByColocation = new LinkedHashMap<>();
        for (int share = 0; share < sizes.length; share++) {
            Colocation owner = colocations.of(nameOf(share));
            if (owner != null && !following.contains(share)) {
                bytesByColocation.merge(owner, weights[share], Long::sum);
            }
        }
        bytesByColocation.forEach(
                (each, bytes) -> units.add(new Placed(COLOCATION + each.name(), bytes, each.group())));
        // Equal numbers do not even out a few very large shares, and groups have servers in common.
        move(isLarge ? LargeShares.moves(cluster, units) : List.of(), groups, colocations);
    }

    /** The pinned shares must all have their group before an index is dropped. */
    void afterIndexes() {
        Set<Integer> all =
                pinned.stream().flatMap(together -> together.shares().stream()).collect(Collectors.toSet());
        createLargestFirst(sizes, all::contains);
    }

    private void move(List<Placed> plan, Map<String, Integer> groups, Colocations colocations) {
        // An earlier run may have ordered indexes, which it did after its moves.
        List<IndexDefinition> unique = Copies.indexesIn(hawser).stream()
                .filter(IndexDefinition::unique)
                .toList();
        Map<String, Integer> planned = plan.stream().collect(Collectors.toMap(Placed::name, Placed::group));
        long version = 0;
        Map<Colocation, Integer> homes = new HashMap<>();
        for (Colocation each : colocations.all()) {
            int home = unique.isEmpty() ? planned.getOrDefault(COLOCATION + each.name(), each.group()) : each.group();
            homes.put(each, home);
            if (home != each.group()) {
                version = step.applyAsLong("colocate", each.in(home));
            }
        }
        Map<String, Integer> wanted = new TreeMap<>(groups);
        wanted.replaceAll((name, group) -> homes.getOrDefault(colocations.of(name), planned.getOrDefault(name, group)));
        for (PinnedShares together : pinned) {
            int home = wanted.getOrDefault(nameOf(together.anchors().get(0)), Merges.SURVIVOR);
            together.shares().forEach(share -> wanted.replace(nameOf(share), home));
        }
        for (Map.Entry<String, Integer> place : wanted.entrySet()) {
            String name = place.getKey();
            if (!place.getValue().equals(groups.get(name))
                    && unique.stream().noneMatch(index -> NamePatterns.matches(index.pattern(), name))) {
                version = step.applyAsLong("move", Order.forMove(name, place.getValue()));
            }
        }
        statusAfterMoves(version);
    }

    private String nameOf(int share) {
        return manifest.shares().get(share);
    }

    /** The cluster evens out only the number of shares in each group. That evens out their data too if shares of one size come together. */
    private void createLargestFirst(long[] weights, IntPredicate isDue) {
        Map<Long, List<Integer>> bySize = new TreeMap<>(Comparator.reverseOrder());
        for (int share = 0; share < sizes.length; share++) {
            if (isDue.test(share)) {
                bySize.computeIfAbsent(Long.highestOneBit(weights[share]), unused -> new ArrayList<>())
                        .add(share);
            }
        }
        for (List<Integer> alike : bySize.values()) {
            // An earlier run may have filled them.
            long[] theirSizes = alike.stream().mapToLong(share -> sizes[share]).toArray();
            for (int from = 0, to; from < alike.size(); from = to) {
                to = BulkWriter.endOfBatch(theirSizes, from);
                hawser.create(alike.subList(from, to).stream().map(hidden::get).toList())
                        .forEach(Share::close);
            }
        }
    }

    private ClusterStatus statusAfterMoves(long directoryVersion) {
        long start = System.nanoTime();
        while (true) {
            ClusterStatus status = Copies.statusOf(hawser);
            boolean ended = status.directoryVersion() >= directoryVersion
                    && status.movingShares().isEmpty();
            if (ended || System.nanoTime() - start > PATIENCE_WITH_MOVES.toNanos()) {
                return status;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
