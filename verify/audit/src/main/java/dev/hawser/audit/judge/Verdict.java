package dev.hawser.audit.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** How often each promise was put to the test, and how often it was broken. */
public final class Verdict {
    private static final int EXAMPLES = 4;

    private final Map<Promise, Long> exercised = new EnumMap<>(Promise.class);
    private final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
    private final List<String> examples = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    /** Counts one exercise, and a breach unless the promise was kept. */
    void check(Promise promise, boolean kept, Supplier<String> evidence) {
        count(promise);
        require(promise, kept, evidence);
    }

    void count(Promise promise) {
        exercised.merge(promise, 1L, Long::sum);
    }

    void require(Promise promise, boolean kept, Supplier<String> evidence) {
        if (!kept && broken.merge(promise, 1L, Long::sum) <= EXAMPLES) {
            examples.add(promise + ": " + evidence.get());
        }
    }

    void note(String text) {
        notes.add(text);
    }

    public Set<Promise> broken() {
        return broken.keySet();
    }

    public long exercised(Promise promise) {
        return exercised.getOrDefault(promise, 0L);
    }

    /** Returns a Markdown table with a row for each promise, and then the evidence. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder("| Promise | Attack | Exercised | Result |\n|---|---|---|---|\n");
        for (Promise promise : Promise.values()) {
            String kept = exercised(promise) == 0 ? "not exercised" : "kept";
            String result = broken.containsKey(promise) ? "BROKEN " + broken.get(promise) + " times" : kept;
            text.append(String.format(
                    "| %s | %s | %,d %s | %s |%n",
                    promise.text, promise.attack, exercised(promise), promise.unit, result));
        }
        Stream.concat(notes.stream(), examples.stream())
                .forEach(line -> text.append('\n').append(line));
        return text.append('\n').toString();
    }
}
