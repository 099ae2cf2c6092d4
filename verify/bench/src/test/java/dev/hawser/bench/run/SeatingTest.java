package dev.hawser.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.bench.run.Seating.Seat;
import dev.hawser.bench.workload.Workload;
import dev.hawser.bench.workload.peak.Peak;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatingTest {
    private final Workload port = new Peak(1, 400);

    @ParameterizedTest
    @ValueSource(ints = {973, 900, 151})
    void everyProcessRunsOnceHoweverManyMachinesCome(int machines) {
        List<Seat> seats = Seating.of(port, smallMachines(machines));

        assertThat(seats).extracting(Seat::machine).doesNotHaveDuplicates().hasSize(machines);
        assertThat(seats.stream().flatMap(seat -> seat.processes().stream()).sorted())
                .isEqualTo(IntStream.range(0, 3_150).boxed().toList());
    }

    @Test
    void noMachineHasMoreThanFourConsolesOrOneServiceAndEachProcessHasAWatcherBesideIt() {
        for (Seat seat : Seating.of(port, smallMachines(973))) {
            List<Integer> processes = seat.processes();
            assertThat(processes).hasSizeBetween(2, processes.stream().allMatch(port::isConsole) ? 4 : 2);
            for (int writer : processes) {
                assertThat(processes)
                        .as("a watcher of process %s", writer)
                        .anyMatch(other -> other != writer
                                && port.lastingSharesOf(other).stream().anyMatch(port.sharesOf(writer)::contains));
            }
        }
    }

    @Test
    void theServicesThatOpenEverythingGetTheLargestMachines() {
        Map<String, Integer> machines = smallMachines(973);
        machines.putAll(Map.of("load-500", 4, "load-900", 4));

        assertThat(Seating.of(port, machines))
                .filteredOn(seat -> port.sharesOf(seat.processes().get(0)).size() == 400)
                .extracting(Seat::machine)
                .containsExactly("load-500", "load-900");
    }

    @Test
    void theHotServicesGetTheNextLargest() {
        Map<String, Integer> machines = smallMachines(973);
        IntStream.range(900, 942).forEach(number -> machines.put("load-" + number, 2));

        assertThat(Seating.of(port, machines))
                .filteredOn(seat -> machines.getOrDefault(seat.machine(), 0) == 2)
                .hasSize(42)
                .allMatch(seat -> port.sharesOf(seat.processes().get(0))
                        .contains(port.hotShare().orElseThrow()));
    }

    @Test
    void theProcessesOfMachinesThatFailWhileStartingGoToThoseWithRoom() {
        List<Seat> first = Seating.of(port, smallMachines(973));
        List<Integer> absent = List.of(10, 100, 500, 501, 973);

        List<Seat> seats = Seating.without(absent, first, port);

        assertThat(seats).extracting(Seat::part).doesNotContainAnyElementsOf(absent);
        assertThat(seats.stream().flatMap(seat -> seat.processes().stream()).sorted())
                .isEqualTo(IntStream.range(0, 3_150).boxed().toList());
        assertThat(seats)
                .allSatisfy(seat -> assertThat(seat.processes())
                        .hasSizeLessThanOrEqualTo(4)
                        .startsWith(first.get(seat.part() - 1).processes().toArray(Integer[]::new)));
    }

    @Test
    void tooFewMachinesAreExplained() {
        assertThatThrownBy(() -> Seating.of(port, smallMachines(150))).hasMessageContaining("Only 150 machines");
    }

    private static Map<String, Integer> smallMachines(int count) {
        Map<String, Integer> machines = new HashMap<>();
        IntStream.range(0, count).forEach(number -> machines.put("load-" + number, 1));
        return machines;
    }
}
