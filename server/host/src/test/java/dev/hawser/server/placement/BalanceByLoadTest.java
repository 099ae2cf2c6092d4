package dev.hawser.server.placement;

import static dev.hawser.server.placement.Workloads.evenly;
import static dev.hawser.server.placement.Workloads.mix;
import static dev.hawser.server.placement.Workloads.port;
import static dev.hawser.server.placement.Workloads.zipf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.placement.ModelCluster.Use;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the planner makes of loads of different shapes. Loads are given as multiples of the mean. */
class BalanceByLoadTest {
    private static final int YARDS = 360;
    private static final int BERTH = YARDS;

    /** The first shares of a cluster are dealt out in turn, so the ring is in runs only from here. */
    private static final int FIRST_IN_RUNS = 32;

    @Test
    void aHotShareGetsItsGroupToItselfWithinAMinuteAndTheRingStaysInRuns() {
        var cluster = new ModelCluster(6, 6, 400, port(YARDS, BERTH));
        double acrossBefore = cluster.fractionAcrossGroups();
        cluster.runSeconds(42);
        cluster.hotShares.add(BERTH);

        cluster.runSeconds(45);

        assertThat(companyOf(cluster, BERTH, 400)).isLessThanOrEqualTo(2);
        assertThat(cluster.groupLoads()).allMatch(load -> load < 1.25);
        assertThat(cluster.runs(FIRST_IN_RUNS, YARDS)).isLessThan(20);
        assertThat(cluster.fractionAcrossGroups()).isLessThan(acrossBefore);
        assertThat(cluster.steps).anyMatch(step -> step.endsWith("because the hot share 's/360' needs room"));
    }

    @Test
    void aHotSharesGroupIsEmptiedOnlyAsFarAsTheOthersCanBear() {
        var cluster = new ModelCluster(3, 3, 60, mix(evenly(1, 60), 0.05, evenly(0, 1)));
        cluster.hotShares.add(0);

        cluster.runSeconds(90);

        assertThat(Collections.max(cluster.groupLoads())).isBetween(1.15, 1.33);
        assertThat(cluster.groupLoads().get(cluster.groupOf(0) - 1)).isLessThan(1);
    }

    @Test
    void leadersThatAreHalfBusyTakeNothingFromAHotGroupAndGiveItNothing() {
        var cluster = new ModelCluster(6, 6, 400, port(YARDS, BERTH));
        cluster.operationsPerThread = 110_000;
        cluster.hotShares.add(BERTH);

        assertThat(cluster.runSeconds(150)).isZero();
    }

    @Test
    void afterAHotGroupIsEmptiedTheRingIsLeftInPeace() {
        var cluster = new ModelCluster(6, 6, 400, port(YARDS, BERTH));
        cluster.hotShares.add(BERTH);
        cluster.runSeconds(105);

        assertThat(cluster.runSeconds(240)).isZero();
    }

    @Test
    void whenTheHeatPassesToAnotherShareThatOneMovesToTheEmptyGroup() {
        var cluster = new ModelCluster(6, 6, 60, mix(evenly(0, 60), 0.04, evenly(0, 1)));
        cluster.hotShares.add(0);
        cluster.runSeconds(105);
        int quietGroup = cluster.groupOf(0);
        int next = 1;
        cluster.sharesMoved = 0;

        cluster.hotShares.clear();
        cluster.hotShares.add(next);
        cluster.setWorkload(mix(evenly(0, 60), 0.04, evenly(next, next + 1)));
        cluster.runSeconds(30);

        assertThat(cluster.groupOf(next)).isEqualTo(quietGroup);
        assertThat(cluster.sharesMoved).isLessThanOrEqualTo(2);
    }

    @Test
    void aShareThatIsHotOnlyNowAndThenKeepsItsRoomButGivesItUpAtLast() {
        var cluster = new ModelCluster(6, 6, 120, evenly(0, 120));
        cluster.hotShares.add(0);
        cluster.runSeconds(105);

        cluster.hotShares.clear();
        assertThat(cluster.runSeconds(120)).isZero();

        cluster.runSeconds(120);
        assertThat(cluster.groupLoads()).allMatch(load -> Math.abs(load - 1) < 0.15);
    }

    @Test
    void theLeaderOfAHotShareLeadsNothingElseIfSomeStoreCanLeadOnlyOne() {
        var cluster = new ModelCluster(4, 6, 120, mix(evenly(0, 120), 0.04, evenly(0, 1)));
        assertThat(cluster.layout().leadersOn(leaderOf(cluster, 0))).isEqualTo(2);
        cluster.hotShares.add(0);

        cluster.runSeconds(105);

        assertThat(cluster.layout().leadersOn(leaderOf(cluster, 0))).isEqualTo(1);
        assertThat(cluster.storeLoads().get(leaderOf(cluster, 0) - 1)).isLessThan(0.8);
    }

    @Test
    void busyNeighboursAreSpreadOutAndThenNothingMoves() {
        var cluster = new ModelCluster(6, 6, 400, zipf(400, 0.9, 0.3, 100));
        assertThat(Collections.max(cluster.groupLoads())).isGreaterThan(3);

        cluster.runSeconds(90);

        assertThat(cluster.groupLoads()).allMatch(load -> Math.abs(load - 1) < 0.15);
        assertThat(cluster.runSeconds(180)).isZero();
    }

    @Test
    void chanceTiesMoveNothingWhereSharesHaveNoNeighbours() {
        var cluster = new ModelCluster(3, 6, 120, zipf(120, 0, 1, 0));
        cluster.runSeconds(60);

        assertThat(cluster.runSeconds(150)).isZero();
    }

    @Test
    void sharesThatCommitTogetherAreBroughtTogether() {
        var cluster = new ModelCluster(3, 3, 30, random -> {
            int pair = random.nextInt(15);
            return new Use(List.of(2 * pair, 2 * pair + 1), 4);
        });
        assertThat(cluster.fractionAcrossGroups()).isEqualTo(1);

        cluster.runSeconds(150);

        assertThat(cluster.fractionAcrossGroups()).isZero();
        assertThat(cluster.groupLoads()).allMatch(load -> Math.abs(load - 1) < 0.25);
    }

    @Test
    void aShareThatIsMoreThanAGroupsPartIsLeftAloneInItsGroup() {
        var cluster = new ModelCluster(6, 6, 120, mix(evenly(0, 120), 0.4, evenly(50, 51)));
        int group = cluster.groupOf(50);

        cluster.runSeconds(120);

        assertThat(cluster.groupOf(50)).isEqualTo(group);
        assertThat(companyOf(cluster, 50, 120)).isZero();
        assertThat(cluster.runSeconds(120)).isZero();
    }

    @Test
    void twoHeavyGroupsAreGivenDifferentLeaders() {
        var cluster = new ModelCluster(3, 6, 6, mix(evenly(0, 6), 0.7, mix(evenly(0, 1), 0.5, evenly(3, 4))));
        assertThat(leaderOf(cluster, 0)).isEqualTo(leaderOf(cluster, 3));

        cluster.runSeconds(60);

        assertThat(leaderOf(cluster, 0)).isNotEqualTo(leaderOf(cluster, 3));
        assertThat(cluster.runSeconds(120)).isZero();
    }

    @Test
    void twoHeavyGroupsAreGivenDifferentFollowers() {
        var cluster = new ModelCluster(6, 6, 6, evenly(0, 6));
        List<Integer> first = cluster.layout().group(1).wanted();
        int second = IntStream.range(1, 6)
                .filter(share -> first.stream()
                                .filter(cluster.layout().group(share + 1).wanted()::contains)
                                .count()
                        >= 2)
                .findFirst()
                .orElseThrow();
        cluster.setWorkload(mix(evenly(0, 6), 0.8, mix(evenly(0, 1), 0.5, evenly(second, second + 1))));

        cluster.runSeconds(90);

        assertThat(cluster.layout().group(1).wanted())
                .doesNotContainAnyElementsOf(cluster.layout().group(second + 1).wanted());
    }

    @Test
    void burstsThatPassFromGroupToGroupAreNotChased() {
        var cluster = new ModelCluster(6, 6, 200, evenly(0, 200));
        cluster.runSeconds(60);

        for (int burst = 0; burst < 12; burst++) {
            int group = 1 + burst % 6;
            int[] busy = IntStream.range(0, 200)
                    .filter(share -> cluster.groupOf(share) == group)
                    .toArray();
            cluster.setWorkload(mix(
                    evenly(0, 200), 0.5, random -> new Use(List.of(busy[random.nextInt(busy.length)]), 4)));
            assertThat(cluster.runSeconds(15)).isZero();
        }
    }

    @Test
    void nothingMovesWhileDataIsLoadedIntoOneShareAfterAnother() {
        var cluster = new ModelCluster(5, 6, 400, evenly(0, 8));

        for (int first = 0; first < 400; first += 8) {
            cluster.setWorkload(evenly(first, first + 8));
            assertThat(cluster.runSeconds(3)).isZero();
        }
    }

    @Test
    void leadersAreNotTakenToHaveTimeToSpareWhileTheLoadStillRises() {
        var cluster = new ModelCluster(6, 6, 400, port(YARDS, BERTH));
        cluster.operationsPerThread = 110_000;
        cluster.hotShares.add(BERTH);

        for (int period = 1; period <= 40; period++) {
            cluster.attemptsPerSecond = Math.min(60_000, 3_000 * period);
            assertThat(cluster.runSeconds(3)).isZero();
        }
    }

    @Test
    void loadsThatWaverByHalfSettle() {
        var cluster = new ModelCluster(6, 6, 120, zipf(120, 0.7, 0.3, 40));
        cluster.wavering = 0.5;
        cluster.runSeconds(150);

        assertThat(cluster.runSeconds(300)).isLessThanOrEqualTo(1);
    }

    @Test
    void storesThatAreAddedGetGroupsOfTheirOwnAndAnEvenLoad() {
        var cluster = new ModelCluster(3, 3, 200, evenly(0, 200));
        cluster.runSeconds(45);

        cluster.addStores(4);
        cluster.runSeconds(180);

        assertThat(cluster.layout().groupCount()).isEqualTo(7);
        assertThat(cluster.storeLoads()).hasSize(7).allMatch(load -> Math.abs(load - 1) < 0.15);
        assertThat(cluster.runSeconds(90)).isZero();
    }

    @Test
    void aQuietClusterIsLeftAsItIs() {
        var cluster = new ModelCluster(5, 6, 200, evenly(40, 60));
        cluster.attemptsPerSecond = 500;
        cluster.hotShares.add(40);

        assertThat(cluster.runSeconds(90)).isZero();
    }

    @Test
    void noShareGoesToAStoreThatIsShortOfMemory() {
        var cluster = new ModelCluster(3, 6, 200, evenly(40, 60));
        cluster.shortOfMemory.add(2);
        cluster.runSeconds(60);
        assertThat(cluster.sharesMoved).isZero();

        cluster.shortOfMemory.clear();
        cluster.runSeconds(3);
        assertThat(cluster.sharesMoved).isPositive();
    }

    private static int leaderOf(ModelCluster cluster, int share) {
        return cluster.layout().group(cluster.groupOf(share)).preferredLeader();
    }

    private static long companyOf(ModelCluster cluster, int share, int shares) {
        return IntStream.range(0, shares)
                .filter(other -> other != share && cluster.groupOf(other) == cluster.groupOf(share))
                .count();
    }
}
