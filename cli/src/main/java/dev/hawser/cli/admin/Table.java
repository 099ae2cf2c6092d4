package dev.hawser.cli.admin;

import dev.hawser.cli.common.Cells;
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
        rows.add(
                Arrays.stream(cells).map(cell -> Cells.of(String.valueOf(cell))).toList());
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
            text.append(line.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }
}
