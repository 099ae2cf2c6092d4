package dev.hawser.server.gateway.activity;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table of counts, which can be cut down to the rows that lead in some column. */
final class Ranking<K> {
    private final int columns;
    private final Function<K, @Nullable K> coarser;
    private final Map<K, long[]> rows = new LinkedHashMap<>();

    /** The function gives the row that takes over the counts of one that is cut, or null. Repeating it must lead to one row, or to null. */
    Ranking(int columns, Function<K, @Nullable K> coarser) {
        this.columns = columns;
        this.coarser = coarser;
    }

    /** Returns the counts of a row, to be raised. */
    long[] row(K key) {
        long[] row = rows.get(key);
        if (row == null) {
            row = new long[columns];
            rows.put(key, row);
        }
        return row;
    }

    void add(K key, long... counts) {
        long[] row = row(key);
        for (int column = 0; column < columns; column++) {
            row[column] += counts[column];
        }
    }

    Map<K, long[]> rows() {
        return rows;
    }

    /** Returns a copy with so many leading rows of each column. The others are added up in coarser rows, which are cut likewise. */
    Ranking<K> top(int count) {
        Set<K> leading = new HashSet<>();
        for (int next = 0; next < columns && rows.size() > count; next++) {
            int column = next;
            rows.entrySet().stream()
                    .filter(row -> row.getValue()[column] > 0)
                    .sorted(Comparator.comparingLong(row -> -row.getValue()[column]))
                    .limit(count)
                    .forEach(row -> leading.add(row.getKey()));
        }
        var kept = new Ranking<>(columns, coarser);
        var rest = new Ranking<>(columns, coarser);
        rows.forEach((key, counts) -> {
            if (rows.size() <= count || leading.contains(key)) {
                kept.add(key, counts);
                return;
            }
            K heir = coarser.apply(key);
            if (heir != null) {
                rest.add(heir, counts);
            }
        });
        if (!rest.rows.isEmpty()) {
            rest.top(count).rows.forEach(kept::add);
        }
        return kept;
    }
}
