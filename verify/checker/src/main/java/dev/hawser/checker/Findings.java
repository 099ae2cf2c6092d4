package dev.hawser.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Collects anomalies. One bug can cause millions, so only the first of each kind are explained. */
final class Findings {
    private static final int EXPLAINED_PER_KIND = 5;

    private final List<Anomaly> explained = new ArrayList<>();
    private final Map<Anomaly.Kind, Integer> counts = new EnumMap<>(Anomaly.Kind.class);

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only dependency.
    void add(Anomaly.Kind kind, String format, Object... values) {
        if (counts.merge(kind, 1, Integer::sum) <= EXPLAINED_PER_KIND) {
            explained.add(new Anomaly(kind, format.formatted(values)));
        }
    }

    List<Anomaly> explained() {
        return List.copyOf(explained);
    }

    long count() {
        return counts.values().stream().mapToLong(Integer::longValue).sum();
    }
}
