package dev.hawser.audit.judge;

import dev.hawser.audit.record.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Looks for a cycle in what must come before what: a commit before those that began after it was confirmed, and before
 * those that conflict with it and claim a later time. Without one, a single serial order explains both.
 */
final class RealTime {
    /** Uses of one kind commute, except for writes. */
    private enum Use {
        READ,
        ADD,
        WRITE
    }

    /** The latest run of commuting uses of an object. Each comes after the node {@code entry} and before {@code exit}. */
    private record Phase(Use use, int entry, int exit) {}

    private final List<Work> commits;
    private final Model model;
    private final List<List<Integer>> successors = new ArrayList<>();
    private final List<List<Integer>> predecessors = new ArrayList<>();

    private RealTime(List<Work> commits, Model model) {
        this.model = model;
        this.commits = commits;
        commits.forEach(work -> newNode());
    }

    static void judge(History history, Model model, Verdict verdict) {
        RealTime graph = new RealTime(history.commits, model);
        graph.addConflicts();
        graph.addClock();
        history.commits.forEach(work -> verdict.count(work.writes() ? Promise.STRICT : Promise.READ_ONLY));
        List<Work> cycle = graph.findCycle();
        Promise blamed = cycle.stream().allMatch(Work::writes) ? Promise.STRICT : Promise.READ_ONLY;
        verdict.require(
                blamed,
                cycle.isEmpty(),
                () -> "a cycle of " + cycle.size() + ": "
                        + cycle.stream().limit(8).toList());
    }

    private void addConflicts() {
        Map<String, Phase> phases = new HashMap<>();
        for (int node = 0; node < commits.size(); node++) {
            for (var use : uses(commits.get(node)).entrySet()) {
                Phase phase = phases.get(use.getKey());
                if (phase == null || phase.use != use.getValue() || phase.use == Use.WRITE) {
                    phase = new Phase(use.getValue(), phase == null ? newNode() : phase.exit, newNode());
                    phases.put(use.getKey(), phase);
                }
                edge(phase.entry, node);
                edge(node, phase.exit);
            }
        }
    }

    private Map<String, Use> uses(Work work) {
        Map<String, Use> uses = new HashMap<>();
        BiConsumer<String, Use> note = (object, use) -> uses.merge(object, use, (a, b) -> a == b ? a : Use.WRITE);
        for (Step step : work.lastRun().steps()) {
            String object = Model.objectOf(step);
            switch (step.verb()) {
                case SCAN -> scanned(step).forEach(slot -> note.accept(step.share() + "/" + slot, Use.READ));
                case ADD -> note.accept(object, Use.ADD);
                // Taking the head of a queue commutes with appending to it, unless it is empty.
                case POLL ->
                    note.accept(step.writes() ? object + "/head" : object, step.writes() ? Use.WRITE : Use.READ);
                case QUEUE -> List.of(object, object + "/head").forEach(end -> note.accept(end, Use.READ));
                // A write that changed nothing, such as the move of an element that is gone, commutes with reads.
                default ->
                    note.accept(object, step.writes() && model.changesAt(object, work.time()) ? Use.WRITE : Use.READ);
            }
        }
        return uses;
    }

    private static List<String> scanned(Step scan) {
        List<Integer> range =
                Step.items(scan.key()).stream().map(Integer::valueOf).toList();
        List<String> found = Step.items(scan.text());
        int end = range.get(1);
        if (found.size() == range.get(2)) {
            String last = found.get(found.size() - 1);
            end = Integer.parseInt(last.substring(1, last.indexOf('='))) + 1;
        }
        return IntStream.range(range.get(0), end).mapToObj(Step::slot).toList();
    }

    /** Chains a node for each confirmation, which keeps the number of edges linear. */
    private void addClock() {
        TreeMap<Long, Integer> moments = new TreeMap<>();
        for (int node = 0; node < commits.size(); node++) {
            edge(node, moments.computeIfAbsent(commits.get(node).confirmedNanos(), nanos -> newNode()));
        }
        List<Integer> chain = List.copyOf(moments.values());
        for (int i = 1; i < chain.size(); i++) {
            edge(chain.get(i - 1), chain.get(i));
        }
        for (int node = 0; node < commits.size(); node++) {
            Map.Entry<Long, Integer> before =
                    moments.lowerEntry(commits.get(node).began.nanos());
            if (before != null) {
                edge(before.getValue(), node);
            }
        }
    }

    private List<Work> findCycle() {
        int[] waiting = predecessors.stream().mapToInt(List::size).toArray();
        Deque<Integer> free = new ArrayDeque<>(IntStream.range(0, waiting.length)
                .filter(n -> waiting[n] == 0)
                .boxed()
                .toList());
        while (!free.isEmpty()) {
            for (int next : successors.get(free.remove())) {
                if (--waiting[next] == 0) {
                    free.add(next);
                }
            }
        }
        // Whatever still waits does so for another that waits, so walking backwards must come round.
        int node = IntStream.range(0, waiting.length)
                .filter(n -> waiting[n] > 0)
                .findFirst()
                .orElse(-1);
        Set<Integer> path = new LinkedHashSet<>();
        while (node >= 0 && path.add(node)) {
            node = predecessors.get(node).stream()
                    .filter(n -> waiting[n] > 0)
                    .findFirst()
                    .orElseThrow();
        }
        int start = node;
        return path.stream()
                .dropWhile(n -> n != start)
                .filter(n -> n < commits.size())
                .map(commits::get)
                .toList();
    }

    private int newNode() {
        successors.add(new ArrayList<>(2));
        predecessors.add(new ArrayList<>(2));
        return successors.size() - 1;
    }

    private void edge(int from, int to) {
        successors.get(from).add(to);
        predecessors.get(to).add(from);
    }
}
