package dev.hawser.bench.check;

import java.util.ArrayList;
import java.util.List;

/** Counts broken promises, and keeps the first few. Any thread may use it. */
public final class Violations {
    private static final int MAX_EXAMPLES = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void report(String what) {
        count++;
        keep(what);
    }

    public synchronized void add(Violations other) {
        count += other.count();
        other.examples().forEach(this::keep);
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    private void keep(String what) {
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(what);
        }
    }
}
