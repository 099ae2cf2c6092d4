package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.cli.backup.LargeShares.Placed;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.admin.HistoryStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.ReadOnlyStatus;
import dev.hawser.server.directory.Provenance.Phase;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.memory.Heap;
import dev.hawser.testkit.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeSharesTest {
    @Test
    void sharesThatFilledTwoStoresEvenlyAreSpreadEvenlyAgain() {
        ClusterStatus status;
        try (var cluster = TestCluster.start(ClusterPlan.servers(2).replicas(1).groups(2))) {
            status = Json.read(cluster.connect().admin("status", "{}"), ClusterStatus.class);
        }
        List<Placed> allInOne = List.of(share("a", 3), share("b", 3), share("c", 2), share("d", 2), share("e", 2));

        long moved = LargeShares.moves(status, allInOne).stream()
                .mapToLong(Placed::bytes)
                .sum();

        assertThat(moved).isEqualTo(6L << 20);
    }

    @Test
    void thePlanIsAsGoodAsTheBestOfAllPlans() {
        var random = new Random(1);
        for (int trial = 0; trial < 20; trial++) {
            List<Integer> ids = new ArrayList<>(List.of(1, 2, 3, 4));
            List<List<Integer>> groups = new ArrayList<>();
            for (int group = 0; group < 4; group++) {
                Collections.shuffle(ids, random);
                groups.add(List.copyOf(ids.subList(0, 1 + trial % 2)));
            }
            ClusterStatus cluster = cluster(random.longs(4, 2, 4).toArray(), groups);
            List<Placed> shares = IntStream.range(0, 6)
                    .mapToObj(i -> share("yard/" + i, 10 + random.nextInt(30)))
                    .toList();

            assertThat(fullest(cluster, afterMoves(cluster, shares)))
                    .as("%s in %s", shares, groups)
                    .isLessThan(1.003 * bestOfAllPlans(cluster, new ArrayList<>(shares), 0));
        }
    }

    @Test
    void theWorstCaseForPlacingTheLargestFirstIsSpreadEvenly() {
        ClusterStatus cluster = storesWithOwnGroups(1, 1, 1, 1, 1, 1);
        long[] megabytes = {11, 11, 10, 10, 9, 9, 8, 8, 7, 7, 6, 6, 6};
        List<Placed> shares = IntStream.range(0, megabytes.length)
                .mapToObj(i -> share("yard/" + i, megabytes[i]))
                .toList();

        assertThat(fullest(cluster, afterMoves(cluster, shares))).isEqualTo(18 << 20);
    }

    @Test
    void aSecondRunWorksTowardsTheSamePlacesAsTheFirst() {
        ClusterStatus cluster = storesWithOwnGroups(1, 1, 1);
        List<Placed> shares =
                IntStream.range(0, 9).mapToObj(i -> share("yard/" + i, 10 + i)).toList();
        List<Placed> moves = LargeShares.moves(cluster, shares);
        Placed last = moves.get(moves.size() - 1);

        assertThat(afterMoves(cluster, with(shares, List.of(last)))).isEqualTo(with(shares, moves));
        assertThat(LargeShares.moves(cluster, with(shares, moves))).isEmpty();
    }

    @Test
    void manySmallSharesAreSpreadByTheHeapsOfUnequalStores() {
        ClusterStatus cluster = storesWithOwnGroups(1, 3);
        List<Placed> dealtInTurn = IntStream.range(0, 200)
                .mapToObj(i -> new Placed("call/" + i, 1 << 20, 1 + i % 2))
                .toList();

        assertThat(fullest(cluster, afterMoves(cluster, dealtInTurn))).isLessThan(55 << 20);
    }

    @Test
    void nearlyFullStoresAreEvenedOutForAnyGain() {
        ClusterStatus cluster = storesWithOwnGroups(1, 1);
        List<Placed> shares =
                List.of(share("a", 202), share("b", 202), new Placed("c", 200 << 20, 2), new Placed("d", 200 << 20, 2));

        assertThat(fullest(cluster, afterMoves(cluster, shares))).isEqualTo(402 << 20);
    }

    @Test
    void sharesThatFilledThirtyStoresExactlyFitIntoThemAgain() {
        var random = new Random(1);
        ClusterStatus cluster =
                storesWithOwnGroups(LongStream.generate(() -> 1).limit(30).toArray());
        List<Placed> shares = new ArrayList<>();
        for (int store = 0; store < 30; store++) {
            long[] two = random.longs(2, 125 << 20, 138 << 20).toArray();
            for (long bytes : List.of(two[0], two[1], (400 << 20) - two[0] - two[1])) {
                shares.add(new Placed("yard/" + shares.size(), bytes, 1));
            }
        }

        assertThat(fullest(cluster, afterMoves(cluster, shares)))
                .isLessThan(1.011 * (400 << 20))
                .isLessThan((400.0 * (1 << 20)) * Heap.RESTORE_PERCENT / Heap.FULL_PERCENT);
    }

    private static double bestOfAllPlans(ClusterStatus cluster, List<Placed> shares, int next) {
        if (next == shares.size()) {
            return fullest(cluster, shares);
        }
        double best = Double.MAX_VALUE;
        for (GroupStatus group : cluster.groups()) {
            shares.set(
                    next, new Placed(shares.get(next).name(), shares.get(next).bytes(), group.group()));
            best = Math.min(best, bestOfAllPlans(cluster, shares, next + 1));
        }
        return best;
    }

    /** Returns the most bytes that a server has for each gigabyte of its heap. */
    private static double fullest(ClusterStatus cluster, List<Placed> shares) {
        double fullest = 0;
        for (ServerStatus server : cluster.servers()) {
            double bytes = 0;
            for (Placed share : shares) {
                if (cluster.groups().get(share.group() - 1).wanted().contains(server.id())) {
                    bytes += share.bytes();
                }
            }
            fullest = Math.max(fullest, bytes / (server.heapBytes() >> 30));
        }
        return fullest;
    }

    private static List<Placed> afterMoves(ClusterStatus cluster, List<Placed> shares) {
        return with(shares, LargeShares.moves(cluster, shares));
    }

    private static List<Placed> with(List<Placed> shares, List<Placed> moves) {
        Map<String, Placed> byName = new LinkedHashMap<>();
        Stream.concat(shares.stream(), moves.stream()).forEach(share -> byName.put(share.name(), share));
        return List.copyOf(byName.values());
    }

    private static ClusterStatus storesWithOwnGroups(long... gigabytes) {
        return cluster(
                gigabytes,
                IntStream.rangeClosed(1, gigabytes.length).mapToObj(List::of).toList());
    }

    private static ClusterStatus cluster(long[] gigabytes, List<List<Integer>> serversOfGroups) {
        List<ServerStatus> servers = IntStream.range(0, gigabytes.length)
                .mapToObj(i -> new ServerStatus(
                        i + 1,
                        "",
                        List.of("store"),
                        "",
                        Standing.ACTIVE,
                        true,
                        true,
                        0,
                        0,
                        0,
                        0,
                        0,
                        gigabytes[i] << 30,
                        null))
                .toList();
        List<GroupStatus> groups = IntStream.range(0, serversOfGroups.size())
                .mapToObj(i -> new GroupStatus(
                        i + 1, 0, 0, 0, serversOfGroups.get(i), false, List.of(), 0, 0, 0, 0, List.of()))
                .toList();
        return new ClusterStatus(
                "",
                0,
                0,
                List.of(),
                1,
                0,
                Phase.RESTORING,
                0,
                new ReadOnlyStatus(ReadOnly.NEVER, List.of(), 0),
                List.of(),
                true,
                List.of(),
                List.of(),
                null,
                List.of(),
                List.of(),
                servers,
                groups,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new HistoryStatus(List.of(), List.of(), false));
    }

    private static Placed share(String name, long megabytes) {
        return new Placed(name, megabytes << 20, 1);
    }
}
