package dev.hawser.cli.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a table as a spreadsheet saves it: with any of the usual separators, perhaps a title above the header, and empty rows and columns. */
final class CsvTable {
    private static final String SEPARATORS = ",;\t|";
    private static final int SAMPLED_ROWS = 30;

    /** A row that is not empty, with the line on which it starts. */
    record Row(long line, List<String> cells) {
        long filled() {
            return cells.stream().filter(cell -> !cell.isBlank()).count();
        }
    }

    private final TextFile file;
    private final CSVFormat format;
    private final Row header;
    private final List<Row> titles;

    /** How many cells of the first rows stand under a name. */
    private final long fit;

    private CsvTable(TextFile file, CSVFormat format) throws IOException {
        this.file = file;
        this.format = format;
        List<Row> sample = new ArrayList<>();
        read(row -> sample.add(row) && sample.size() < SAMPLED_ROWS, false);
        // A title fills only the first cell, and so does a header only if the table has one column.
        header = sample.stream()
                .filter(row -> row.filled() > 1 || row.cells.get(0).isBlank())
                .findFirst()
                .orElse(sample.isEmpty() ? new Row(1, List.of()) : sample.get(0));
        titles = sample.stream()
                .filter(row -> row.line < header.line && !row.cells.get(0).startsWith("sep="))
                .toList();
        fit = (header.cells.size() - 1)
                * sample.stream()
                        .filter(row -> row.line >= header.line && row.cells.size() == header.cells.size())
                        .count();
    }

    static CsvTable of(TextFile file, @Nullable String separator) throws IOException {
        List<CsvTable> readings = new ArrayList<>();
        for (String each : separator == null ? List.of(SEPARATORS.split("")) : List.of(separator)) {
            readings.add(new CsvTable(
                    file, CSVFormat.RFC4180.builder().setDelimiter(each).get()));
        }
        // Commas within the cells can look like a table too, but one that begins only below the true header.
        long bestFit = readings.stream().mapToLong(table -> table.fit).max().orElseThrow();
        CsvTable best = Collections.min(
                readings,
                Comparator.<CsvTable, Boolean>comparing(table ->
                                table.fit < Math.min(bestFit, 2L * (table.header.cells.size() - 1))
                                        || (table.fit <= 0 && bestFit > 0))
                        .thenComparingLong(table -> table.header.line)
                        .thenComparingLong(table -> -table.fit));
        boolean isSpacedOut = best.header.cells.stream().skip(1).anyMatch(name -> name.startsWith(" "));
        return isSpacedOut
                ? new CsvTable(
                        file,
                        best.format.builder().setIgnoreSurroundingSpaces(true).get())
                : best;
    }

    Row header() {
        return header;
    }

    /** Returns the rows above the header, which are left out. */
    List<Row> titles() {
        return titles;
    }

    boolean isSeparatedByCommas() {
        return format.getDelimiterString().equals(",");
    }

    /** Visits the rows below the header. Each has a cell for every name, and nothing elsewhere. */
    void forEach(Consumer<Row> action) throws IOException {
        List<String> names = header.cells;
        read(
                row -> {
                    if (row.line > header.line && !row.cells.equals(names)) {
                        for (int column = 0; column < Math.max(names.size(), row.cells.size()); column++) {
                            boolean isNamed =
                                    column < names.size() && !names.get(column).isBlank();
                            if (column >= row.cells.size()
                                    ? isNamed
                                    : !isNamed && !row.cells.get(column).isBlank()) {
                                throw file.badLine(
                                        row.line,
                                        row.cells.size() == names.size()
                                                ? "column %d has no name in the header, on line %d"
                                                        .formatted(column + 1, header.line)
                                                : "it has %d cells, and the header on line %d has %d"
                                                        .formatted(row.cells.size(), header.line, names.size()));
                            }
                        }
                        action.accept(row);
                    }
                    return true;
                },
                true);
    }

    /** Reads until the visitor returns false. Wrong quotes may only mean that the separator is another. */
    private void read(Predicate<Row> visitor, boolean refusesWrongQuotes) throws IOException {
        long line = 1;
        try (CSVParser parser = format.parse(file.open())) {
            for (CSVRecord record : parser) {
                boolean isEmpty = true;
                for (String cell : record.values()) {
                    file.requireText(line, cell);
                    isEmpty &= cell.isBlank();
                }
                if (!isEmpty && !visitor.test(new Row(line, Arrays.asList(record.values())))) {
                    return;
                }
                line = parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException failure) {
            if (!(failure.getCause() instanceof CSVException)) {
                throw new IOException(failure.getMessage(), failure);
            } else if (refusesWrongQuotes) {
                throw file.badLine(
                        line,
                        "a quoted cell does not end where it should. A quotation mark within one is written twice");
            }
        }
    }
}
