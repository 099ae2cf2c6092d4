package dev.hawser.cli.admin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text in columns. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();

    Table(String... headings) {
        rows.add(List.of(headings));
    }

    void add(Object... cells) {
        rows.add(Arrays.stream(cells).map(String::valueOf).toList());
    }

    /** Returns the table after an empty line, or nothing if it has only its headings. */
    @Override
    public String toString() {
        if (rows.size() == 1) {
            return "";
        }
        int[] widths = new int[rows.get(0).size()];
        rows.forEach(row -> Arrays.setAll(
                widths, column -> Math.max(widths[column], row.get(column).length())));
        var text = new StringBuilder("\n");
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .append(" ".repeat(widths[column] - row.get(column).length() + 2));
            }
            // Keys and labels come from clients, and must not be able to steer an operator's terminal.
            text.append(line.toString().stripTrailing().replaceAll("\\p{Cc}", "?"))
                    .append('\n');
        }
        return text.toString();
    }
}
