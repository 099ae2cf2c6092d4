package dev.hawser.bench.run;

import dev.hawser.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides a workload's processes among the machines that have answered the roll call. Every machine works out the same. */
final class Seating {
    /** What one machine runs. Parts count from 1, since the chair is part 0. */
    record Seat(int part, String machine, List<Integer> processes) {
        private Seat with(int process) {
            return new Seat(
                    part,
                    machine,
                    Stream.concat(processes.stream(), Stream.of(process)).toList());
        }
    }

    private Seating() {}

    /**
     * Gives each service a machine, the larger ones to the busier, and with it the console that is next on the ring, so that
     * each watches the other's commits. The other machines get equal runs of neighbouring consoles.
     */
    static List<Seat> of(Workload workload, Map<String, Integer> coresByMachine) {
        List<String> machines = new ArrayList<>(coresByMachine.keySet());
        machines.sort(Comparator.<String, Integer>comparing(coresByMachine::get)
                .reversed()
                .thenComparing(String::length)
                .thenComparing(Comparator.naturalOrder()));
        List<Integer> services = new ArrayList<>();
        List<Integer> consoles = new ArrayList<>();
        IntStream.range(0, workload.processes())
                .forEach(process -> (workload.isConsole(process) ? consoles : services).add(process));
        if (machines.size() <= services.size()) {
            throw new RunFailedException("Only " + machines.size() + " machines have come. Each of the "
                    + services.size() + " services needs one, and the consoles need more.");
        }
        services.sort(Comparator.<Integer>comparingInt(
                        service -> -workload.sharesOf(service).size())
                .thenComparing(service -> workload.sharesOf(service).stream().noneMatch(workload::isHot)));

        List<Seat> seats = new ArrayList<>();
        for (int service : services) {
            int next = -Collections.binarySearch(consoles, service) - 1;
            List<Integer> processes =
                    consoles.isEmpty() ? List.of(service) : List.of(service, consoles.remove(next % consoles.size()));
            seats.add(new Seat(seats.size() + 1, machines.get(seats.size()), processes));
        }
        // Machines with like names tend to share a host, and to be struck together. They should not share a gateway
        // too.
        List<String> rest = machines.subList(services.size(), machines.size());
        Collections.shuffle(rest, new Random(0));
        for (int i = 0; i < rest.size(); i++) {
            List<Integer> run =
                    consoles.subList(i * consoles.size() / rest.size(), (i + 1) * consoles.size() / rest.size());
            seats.add(new Seat(seats.size() + 1, rest.get(i), List.copyOf(run)));
        }
        return seats;
    }

    /**
     * Returns the seats once those of some parts have been given up. Their processes go to the machines that have the fewest
     * consoles and nothing else. A service that only reads is left out, as it would not fit on such a machine.
     */
    static List<Seat> without(List<Integer> absentParts, List<Seat> seats, Workload workload) {
        List<Seat> left = new ArrayList<>(seats);
        left.removeIf(seat -> absentParts.contains(seat.part()));
        List<Integer> orphans = seats.stream()
                .filter(seat -> absentParts.contains(seat.part()))
                .flatMap(seat -> seat.processes().stream())
                .filter(process -> !workload.writableSharesOf(process).isEmpty())
                .sorted(Comparator.comparing(workload::isConsole))
                .toList();
        for (int orphan : orphans) {
            left.stream()
                    .filter(seat -> seat.processes().stream().allMatch(workload::isConsole))
                    .min(Comparator.comparingInt(seat -> seat.processes().size()))
                    .ifPresent(host -> left.set(left.indexOf(host), host.with(orphan)));
        }
        return left;
    }
}
