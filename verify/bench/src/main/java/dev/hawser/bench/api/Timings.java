package dev.hawser.bench.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The time of each call in microseconds, for each number of objects. */
final class Timings {
    /** So many objects may be taken from a collection while one call is timed. */
    static final int MOST_REPEATS = 500;

    private static final long PATIENCE_NANOS = 1_000_000_000;

    final Map<String, Map<Integer, Double>> micros = new LinkedHashMap<>();

    /** Keeps the compiler from dropping a call. */
    @Nullable
    Object result;

    /** Notes the median of a call that is repeated for a second at most. The call is told the number of its turn. */
    void time(String name, int objects, int repeats, IntFunction<@Nullable Object> call) {
        List<Long> nanos = new ArrayList<>();
        for (long endNanos = System.nanoTime() + PATIENCE_NANOS;
                nanos.size() < repeats && System.nanoTime() - endNanos < 0; ) {
            long startNanos = System.nanoTime();
            result = call.apply(nanos.size());
            nanos.add(System.nanoTime() - startNanos);
        }
        Collections.sort(nanos);
        micros.computeIfAbsent(name, unused -> new LinkedHashMap<>()).put(objects, nanos.get(nanos.size() / 2) / 1e3);
    }

    String table(List<Integer> sizes) {
        var text = new StringBuilder("%-42s".formatted("Microseconds, by objects"));
        sizes.forEach(size -> text.append("%,15d".formatted(size)));
        micros.forEach((name, times) -> {
            text.append("%n%-42s".formatted(name));
            times.values().forEach(time -> text.append("%,15.1f".formatted(time)));
        });
        return text.toString();
    }
}
