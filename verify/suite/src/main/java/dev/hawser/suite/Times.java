package dev.hawser.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How many seconds the slower tests take. These times only order and divide the work, so wrong or missing ones make a
 * run longer, and never leave a test out.
 */
final class Times {
    /** Quicker tests are not written down, and a test that is not written down counts as taking half of this. */
    private static final double LEAST_SECONDS = 2;

    private static final String HEAD = "# Seconds, module and test. './test --record' writes this file.";

    private final Map<String, Double> seconds = new TreeMap<>();

    static Times read(Path file) throws IOException {
        var times = new Times();
        for (String line : Files.readAllLines(file)) {
            if (!line.startsWith("#")) {
                String[] fields = line.split(" ", 2);
                times.seconds.put(fields[1], Double.parseDouble(fields[0]));
            }
        }
        return times;
    }

    synchronized void write(Path file) throws IOException {
        Stream<String> lines = seconds.entrySet().stream()
                .filter(entry -> entry.getValue() >= LEAST_SECONDS)
                .map(entry -> Math.round(entry.getValue()) + " " + entry.getKey());
        Files.write(file, Stream.concat(Stream.of(HEAD), lines).toList());
    }

    synchronized double of(String module, String method) {
        return seconds.getOrDefault(module + " " + shortName(method), LEAST_SECONDS / 2);
    }

    synchronized void add(String module, String method, double more) {
        seconds.merge(module + " " + shortName(method), more, Double::sum);
    }

    static String shortName(String test) {
        return test.replaceFirst("\\(.*", "").replaceFirst("^.*\\.", "");
    }
}
