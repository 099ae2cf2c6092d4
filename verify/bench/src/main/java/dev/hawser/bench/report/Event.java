package dev.hawser.bench.report;

import java.util.List;

/** Something that was done to a run from outside, such as a fault or its repair. */
public record Event(double epochSeconds, String name) {
    /** Reads lines such as {@code 1767225600.25 the leader loses power}. */
    public static List<Event> parse(List<String> lines) {
        return lines.stream()
                .filter(line -> !line.isBlank())
                .map(line -> line.strip().split(" ", 2))
                .map(words -> new Event(Double.parseDouble(words[0]), words.length > 1 ? words[1] : ""))
                .toList();
    }
}
