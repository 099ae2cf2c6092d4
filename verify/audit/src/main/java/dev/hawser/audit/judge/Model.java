package dev.hawser.audit.judge;

import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The port as it should be at every time. An object is named {@code share/key}, and its value is a step's text. */
final class Model {
    /** A read that got the wrong answer, or a write whose guard or bound did not hold. */
    record Mismatch(Step step, String expected) {}

    private final Map<String, TreeMap<Long, String>> versions = new HashMap<>();

    String valueAt(String object, long time) {
        TreeMap<Long, String> values = versions.get(object);
        Map.Entry<Long, String> entry = values == null ? null : values.floorEntry(time);
        return entry == null ? "" : entry.getValue();
    }

    boolean changesAt(String object, long time) {
        return !valueAt(object, time).equals(valueAt(object, time - 1));
    }

    /** Applies a commit. Commits must come in the order of their times. */
    List<Mismatch> commit(List<Step> steps, long time) {
        Run run = new Run(time, steps);
        run.written.forEach((object, value) ->
                versions.computeIfAbsent(object, o -> new TreeMap<>()).put(time, value));
        return run.mismatches;
    }

    /** Checks reads at a time. Guards and bounds are left alone, as they are judged only when a commit is ordered. */
    List<Mismatch> read(List<Step> steps, long time) {
        return new Run(time, steps)
                .mismatches.stream().filter(m -> !isGuarded(m.step)).toList();
    }

    static boolean isGuarded(Step step) {
        return step.verb() == Step.Verb.RESTAMP || step.verb() == Step.Verb.ONLY_IF || step.verb() == Step.Verb.ADD;
    }

    static String objectOf(Step step) {
        return step.share() + "/"
                + switch (step.verb()) {
                    case QUEUE, POLL, APPEND -> "trucks";
                    case ORDER, INSERT_BEFORE, MOVE_AFTER, REMOVE -> "plan";
                    default -> step.key();
                };
    }

    /** Steps carried out on the state at one time, with their own writes on top. */
    private final class Run {
        private final long time;
        private final Map<String, String> written = new HashMap<>();
        private final List<Mismatch> mismatches = new ArrayList<>();

        Run(long time, List<Step> steps) {
            this.time = time;
            steps.forEach(this::take);
        }

        private String value(String object) {
            return written.getOrDefault(object, valueAt(object, time));
        }

        private void take(Step step) {
            String object = objectOf(step);
            String value = value(object);
            switch (step.verb()) {
                case GET, QUEUE, ORDER, ONLY_IF -> expect(step, value);
                case LOST -> {}
                case COUNT -> expect(step, value.isEmpty() ? "0" : value);
                case SCAN -> expect(step, scan(step));
                case PUT, DELETE -> written.put(object, step.text());
                case RESTAMP -> {
                    if (!value.startsWith(step.text().substring(0, step.text().indexOf('@') + 1))) {
                        mismatches.add(new Mismatch(step, value));
                    }
                    written.put(object, step.text());
                }
                case ADD -> {
                    long sum = (value.isEmpty() ? 0 : Long.parseLong(value)) + Long.parseLong(step.text());
                    if (!step.key().equals(Step.TALLY) && (sum < 0 || sum > Step.COUNTER_LIMIT)) {
                        mismatches.add(new Mismatch(step, "a sum within bounds, not " + sum));
                    }
                    written.put(object, String.valueOf(sum));
                }
                default -> written.put(object, String.join(",", rearrange(step, new ArrayList<>(Step.items(value)))));
            }
        }

        private List<String> rearrange(Step step, List<String> items) {
            switch (step.verb()) {
                case APPEND -> items.add(step.text());
                case POLL -> expect(step, items.isEmpty() ? "" : items.remove(0));
                case REMOVE -> items.remove(step.key());
                case INSERT_BEFORE -> {
                    items.remove(step.key());
                    items.add(items.contains(step.text()) ? items.indexOf(step.text()) : items.size(), step.key());
                }
                case MOVE_AFTER -> {
                    if (items.contains(step.text()) && items.remove(step.key())) {
                        items.add(items.indexOf(step.text()) + 1, step.key());
                    }
                }
                default -> throw new IllegalArgumentException(step.toString());
            }
            return items;
        }

        private String scan(Step step) {
            List<Integer> range =
                    Step.items(step.key()).stream().map(Integer::valueOf).toList();
            return IntStream.range(range.get(0), range.get(1))
                    .mapToObj(n -> Step.slot(n) + '=' + value(step.share() + "/" + Step.slot(n)))
                    .filter(entry -> !entry.endsWith("="))
                    .limit(range.get(2))
                    .collect(Collectors.joining(","));
        }

        private void expect(Step step, String expected) {
            if (!step.text().equals(expected)) {
                mismatches.add(new Mismatch(step, expected));
            }
        }
    }
}
