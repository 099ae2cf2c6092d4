package dev.hawser.torture;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentVector;
import clojure.lang.Keyword;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Reads an export with Clojure's own EDN reader, and holds it against what Elle's list-append checker documents of its
 * input. This is not Elle: it looks for no cycles.
 */
final class ElleHistory {
    private static final IFn READ_EDN = ednReader();
    private static final Keyword APPEND = Keyword.intern("append");
    private static final Keyword READ = Keyword.intern("r");

    private final Map<Long, List<List<?>>> invokedByProcess = new HashMap<>();
    private final Set<Long> crashedProcesses = new HashSet<>();
    private final Set<List<?>> appends = new HashSet<>();
    private final Set<List<?>> failedAppends = new HashSet<>();
    private final Map<Object, List<?>> longestReads = new HashMap<>();
    private long nextIndex;
    private long lastTime;

    private ElleHistory() {}

    static void assertWellFormed(Path file) throws IOException {
        var history = new ElleHistory();
        for (String line : Files.readAllLines(file)) {
            history.take((IPersistentMap) READ_EDN.invoke(line));
        }
        history.finish();
    }

    private void take(IPersistentMap operation) {
        assertThat(operation.count()).isEqualTo(6);
        assertThat(field(operation, "f")).isEqualTo(Keyword.intern("txn"));
        assertThat(field(operation, "index")).isEqualTo(nextIndex++);
        long time = (Long) field(operation, "time");
        assertThat(time).isGreaterThanOrEqualTo(lastTime);
        lastTime = time;

        long process = (Long) field(operation, "process");
        String type = ((Keyword) field(operation, "type")).getName();
        List<List<?>> steps = vector(field(operation, "value")).stream()
                .<List<?>>map(ElleHistory::vector)
                .toList();
        if (type.equals("invoke")) {
            onInvoke(process, steps);
        } else {
            onCompletion(process, type, steps);
        }
    }

    private void onInvoke(long process, List<List<?>> steps) {
        assertThat(crashedProcesses)
                .as("a process that ended unknown is not used again")
                .doesNotContain(process);
        assertThat(invokedByProcess.put(process, steps))
                .as("a process does one thing at a time")
                .isNull();
        for (List<?> step : steps) {
            assertThat(step).hasSize(3);
            if (APPEND.equals(step.get(0))) {
                assertThat(appends.add(List.of(step.get(1), (Long) step.get(2))))
                        .as("%s is unique", step)
                        .isTrue();
            } else {
                assertThat(step.get(0)).isEqualTo(READ);
                assertThat(step.get(2)).isNull();
            }
        }
    }

    private void onCompletion(long process, String type, List<List<?>> steps) {
        assertThat(type).isIn("ok", "fail", "info");
        List<List<?>> invoked = Objects.requireNonNull(invokedByProcess.remove(process), "no invocation came first");
        assertThat(steps).hasSameSizeAs(invoked);
        for (int i = 0; i < steps.size(); i++) {
            List<?> step = steps.get(i);
            if (type.equals("ok") && READ.equals(step.get(0))) {
                assertThat(step.subList(0, 2)).isEqualTo(invoked.get(i).subList(0, 2));
                onRead(step.get(1), vector(step.get(2)));
            } else {
                assertThat(step).isEqualTo(invoked.get(i));
            }
            if (type.equals("fail") && APPEND.equals(step.get(0))) {
                failedAppends.add(List.of(step.get(1), step.get(2)));
            }
        }
        if (type.equals("info")) {
            crashedProcesses.add(process);
        }
    }

    private void onRead(Object list, List<?> values) {
        List<?> longest = longestReads.getOrDefault(list, List.of());
        int shared = Math.min(longest.size(), values.size());
        assertThat(values.subList(0, shared)).as("reads of list %s agree", list).isEqualTo(longest.subList(0, shared));
        longestReads.put(list, values.size() > shared ? values : longest);
    }

    /** An export that dropped or mislabelled a writer would make Elle blame the cluster. */
    private void finish() {
        assertThat(invokedByProcess).isEmpty();
        List<List<?>> seen = new ArrayList<>();
        longestReads.forEach((list, values) -> values.forEach(value -> seen.add(List.of(list, value))));
        assertThat(seen)
                .isNotEmpty()
                .doesNotHaveDuplicates()
                .allMatch(appends::contains)
                .noneMatch(failedAppends::contains);
    }

    private static Object field(IPersistentMap operation, String name) {
        return Objects.requireNonNull(operation.valAt(Keyword.intern(name)), name);
    }

    private static List<?> vector(Object value) {
        assertThat(value).isInstanceOf(IPersistentVector.class);
        return (List<?>) value;
    }

    private static IFn ednReader() {
        Clojure.var("clojure.core", "require").invoke(Clojure.read("clojure.edn"));
        return Clojure.var("clojure.edn", "read-string");
    }
}
