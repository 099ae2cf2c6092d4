package dev.hawser.bench.workload.peak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.workload.peak.Port.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortTest {
    @Test
    void theFullPortHasItsTwoMillionContainersAndFourHundredHotWriters() {
        var port = new Port(1, 400);

        assertThat(port.stations).hasSize(3_150);
        assertThat(new Peak(1, 400).containers()).isEqualTo(2_000_000);
        assertThat(hot(port, Role.CONSOLE)).isEqualTo(360);
        assertThat(hot(port, Role.SERVICE)).isEqualTo(40);
    }

    @Test
    void atAQuarterOfTheSizeTheTurnaroundStaysWhole() {
        var port = new Port(0.25, 400);

        assertThat(port.stations).hasSize(788);
        assertThat(hot(port, Role.CONSOLE)).isEqualTo(390);
        assertThat(hot(port, Role.SERVICE)).isEqualTo(10);
    }

    @Test
    void fourPortsHaveOneTurnaroundAndEachReaderStillOpensFourHundredShares() {
        var port = new Port(4, 400);
        var peak = new Peak(4, 400);
        List<List<Integer>> read = IntStream.range(0, peak.processes())
                .filter(process -> port.stations.get(process).role() == Role.READER)
                .mapToObj(peak::sharesOf)
                .toList();

        assertThat(port.stations).hasSize(12_600);
        assertThat(peak.shares()).hasSize(1_600);
        assertThat(hot(port, Role.CONSOLE)).isEqualTo(360);
        assertThat(hot(port, Role.SERVICE)).isEqualTo(40);
        assertThat(read)
                .hasSize(8)
                .allSatisfy(shares -> assertThat(shares).hasSize(400).doesNotHaveDuplicates());
        assertThat(read.stream().flatMap(List::stream).distinct()).hasSize(1_600);
    }

    @Test
    void portsSideBySideHaveOnlyATwentiethOfTheirServicesInCommon() {
        var peak = new Peak(1, 400, 3);
        List<String> names = peak.shares();

        List<Integer> linking = IntStream.range(0, peak.processes())
                .filter(process -> peak.sharesOf(process).stream().anyMatch(share -> share / 400 != process / 3_150))
                .boxed()
                .toList();

        assertThat(peak.processes()).isEqualTo(3 * 3_150);
        assertThat(peak.containers()).isEqualTo(6_000_000);
        assertThat(IntStream.range(0, 1_200).filter(peak::isHot)).containsExactly(360, 760, 1_160);
        assertThat(names).hasSize(1_200).doesNotHaveDuplicates();
        assertThat(IntStream.range(0, 1_200))
                .allMatch(share ->
                        names.get(share).startsWith(peak.colocatedPrefixes().get(share / 400)));
        assertThat(linking).hasSize(3 * 7).allSatisfy(service -> {
            assertThat(peak.sharesOf(service)).hasSize(21).isEqualTo(peak.writableSharesOf(service));
            assertThat(peak.sharesOf(service).subList(17, 21))
                    .allMatch(share -> share / 400 == (service / 3_150 + 1) % 3 && share % 400 < 360);
        });
    }

    @Test
    void howeverManyPartsThereAreEachProcessRunsOnce() {
        for (int parts : List.of(1, 7, 200)) {
            var plan = new Plan("test", Plan.Kind.PEAK, 1, 400, 1, 0, 1, null, parts);
            assertThat(IntStream.range(0, parts)
                            .mapToObj(plan::processesOf)
                            .flatMap(List::stream)
                            .toList())
                    .isEqualTo(IntStream.range(0, 3_150).boxed().toList());
        }
    }

    @Test
    void onAThousandMachinesMostHotWritersStillHaveAWatcherBesideThem() {
        var port = new Port(1, 400);
        var plan = new Plan("test", Plan.Kind.PEAK, 1, 400, 1, 0, 1, null, 1_000);

        long watched = IntStream.range(0, plan.parts())
                .mapToLong(part -> plan.processesOf(part).stream()
                        .filter(process -> port.stations.get(process).berth() == port.hotBerth())
                        .count())
                .filter(hotWriters -> hotWriters > 1)
                .sum();
        assertThat(watched).isGreaterThan(200);
    }

    private static long hot(Port port, Role role) {
        return port.stations.stream()
                .filter(station -> station.role() == role && station.berth() == port.hotBerth())
                .count();
    }
}
