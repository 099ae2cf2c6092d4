package dev.hawser.server.gateway.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AffinityTest {
    private static final int BERTHS = 40;
    private static final int YARDS = 360;

    private record Station(int firstYard, int yards, int berth) {
        int[] shares(int shift) {
            return yards == YARDS
                    ? IntStream.range(0, BERTHS + YARDS).toArray()
                    : IntStream.concat(
                                    IntStream.of(berth),
                                    IntStream.range(0, yards).map(i -> BERTHS + (firstYard + shift + i) % YARDS))
                            .toArray();
        }
    }

    private final Random random = new Random(2);
    private final List<Station> started = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"20, 0", "20, 5000", "60, 5000"})
    void inAPortMostGatewaysNeverCopyMoreThanAThirdOfTheShares(int machines, int skewMillis) {
        var fleet = new Fleet(20, BERTHS + YARDS);

        startPort(fleet, machines, skewMillis);
        browse(fleet, 20);

        assertThat(median(fleet.copied.stream().map(Set::size).toList())).isLessThan((BERTHS + YARDS) / 3);
        assertThat(median(fleet.held())).isLessThan(60);
        assertNoneIsOverloaded(fleet, 1.28);
    }

    @Test
    void processesThatStartInTheWorstOrderSortThemselvesAndThenRest() {
        var fleet = new Fleet(20, BERTHS + YARDS);
        startPort(fleet, 1, 0);
        browse(fleet, 140);
        int moves = fleet.moves;

        browse(fleet, 120);

        assertThat(median(fleet.held())).isLessThan(50);
        assertNoneIsOverloaded(fleet, 1.28);
        assertThat(fleet.moves - moves).isLessThan(fleet.processes.size() / 100);
    }

    @Test
    void aGatewayThatFailsBurdensOnlyItsNeighboursAndGetsItsProcessesBack() {
        var fleet = new Fleet(20, BERTHS + YARDS);
        startPort(fleet, 20, 0);
        browse(fleet, 70);
        List<Integer> before = fleet.loads();

        fleet.fail(10);
        assertThat(IntStream.range(0, 20)
                        .filter(server -> !fleet.loads().get(server).equals(before.get(server))))
                .containsExactly(9, 10, 11);
        browse(fleet, 20);
        assertNoneIsOverloaded(fleet, 1.35);

        fleet.down.clear();
        browse(fleet, 90);
        assertThat(fleet.loads().get(10)).isGreaterThan(before.get(10) * 3 / 4);
        assertThat(median(fleet.held())).isLessThan(55);
    }

    @Test
    void processesWithScatteredSharesAreSpreadEvenlyAndHardlyMove() {
        var fleet = new Fleet(20, 400);
        for (int i = 0; i < 3_000; i++) {
            fleet.connect(random.ints(0, 400).distinct().limit(8).toArray());
            fleet.passMillis(10);
        }

        fleet.passMillis(20_000);

        assertNoneIsOverloaded(fleet, 1.25);
        assertThat(fleet.moves).isLessThan(300);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 400", "20, 1", "20, 400"})
    void processesThatAllOpenOneShareAtOnceDoNotPileOntoOneGateway(int gateways, int shares) {
        var fleet = new Fleet(gateways, shares);
        for (int i = 0; i < 2_000; i++) {
            fleet.connect(0);
            fleet.passMillis(i % 20 == 0 ? 10 : 0);
        }
        // They came faster than heartbeats could tell of them.
        assertNoneIsOverloaded(fleet, 1.6);

        fleet.passMillis(20_000);
        assertNoneIsOverloaded(fleet, 1.3);
        fleet.passMillis(70_000);
        int moves = fleet.moves;
        fleet.passMillis(120_000);
        assertThat(fleet.moves).isEqualTo(moves);
    }

    @Test
    void storesServeProcessesOnlyWhileNoOtherGatewayDoes() {
        var fleet = new Fleet(5, 400);
        fleet.stores.addAll(List.of(0, 1, 2));
        fleet.down.addAll(List.of(3, 4));
        fleet.passMillis(1_000);
        IntStream.range(0, 100).forEach(i -> fleet.connect(4 * i));
        assertThat(fleet.loads().subList(0, 3)).doesNotContain(0);

        fleet.down.clear();
        fleet.passMillis(25_000);
        IntStream.range(0, 100).forEach(i -> fleet.connect(4 * i));

        assertThat(fleet.loads().subList(0, 3)).containsOnly(0);
    }

    /** Each machine starts the processes of one stretch of the yard, one after another, within 15 s. */
    private void startPort(Fleet fleet, int machines, int skewMillis) {
        List<Station> port = port();
        int each = (port.size() + machines - 1) / machines;
        int[] lateMillis = random.ints(machines, 0, skewMillis + 1).toArray();
        for (int millis = 0; millis < 15_000 + skewMillis; millis += 10) {
            for (int i = 0; i < port.size(); i++) {
                if ((lateMillis[i / each] + 15_000 * (i % each) / each) / 10 == millis / 10) {
                    started.add(port.get(i));
                    fleet.connect(port.get(i).shares(0));
                }
            }
            fleet.passMillis(10);
        }
    }

    /** Each process shifts its shares by one, or back, about once a minute. */
    private void browse(Fleet fleet, int seconds) {
        for (int second = 0; second < seconds; second++) {
            fleet.passMillis(1_000);
            for (int i = 0; i < started.size(); i++) {
                if (random.nextInt(30) == 0) {
                    fleet.processes.get(i).hold(started.get(i).shares(random.nextInt(2)));
                }
            }
        }
    }

    private static void assertNoneIsOverloaded(Fleet fleet, double timesTheMean) {
        List<Integer> loads = fleet.loads();
        double mean = loads.stream().mapToInt(Integer::intValue).average().orElseThrow();
        assertThat(Collections.max(loads)).as("%s", loads).isLessThanOrEqualTo((int) (mean * timesTheMean));
    }

    private static int median(List<Integer> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }

    private static List<Station> port() {
        List<Station> stations = new ArrayList<>();
        for (int i = 0; i < 3_000; i++) {
            stations.add(new Station(i * YARDS / 3_000, 4, i % 25 < 3 ? 0 : 1 + i * (BERTHS - 1) / 3_000));
        }
        for (int i = 0; i < 148; i++) {
            stations.add(new Station(i * YARDS / 148, 16, i % 4 == 0 ? 0 : 1 + i * (BERTHS - 1) / 148));
        }
        stations.add(new Station(0, YARDS, 0));
        stations.add(new Station(YARDS / 2, YARDS, 0));
        stations.sort(Comparator.comparingInt(Station::firstYard));
        return stations;
    }
}
