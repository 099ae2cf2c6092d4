package dev.hawser.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a table as a spreadsheet or a database saves it: with any of the usual separators, perhaps a title above the header, and empty rows and columns. */
final class CsvTable {
    private static final String SEPARATORS = ",;\t|";
    private static final int SAMPLED_ROWS = 30;

    /** An empty row after so few may end a block of titles. */
    private static final int MOST_WIDE_TITLES = 3;

    private static final Pattern SEPARATOR_LINE = Pattern.compile("(?i)(\"?)sep=([^\"])\\1\\2*");

    /**
     * A row that is not empty, with the line on which it starts.
     *
     * @param emptyTexts the columns whose cells are empty, but not absent
     */
    record Row(long line, List<String> cells, boolean followsEmptyRow, Set<Integer> emptyTexts, boolean spansLines) {
        Row(long line, List<String> cells) {
            this(line, cells, false, Set.of(), false);
        }

        long filled() {
            return cells.stream().filter(cell -> !cell.isBlank()).count();
        }

        /** Returns the cells without what may differ between two copies of a header. */
        List<String> names() {
            List<String> names = new ArrayList<>(cells);
            names.replaceAll(CsvTable::nameIn);
            return names.subList(
                    0,
                    IntStream.range(0, names.size())
                                    .filter(i -> !names.get(i).isEmpty())
                                    .max()
                                    .orElse(-1)
                            + 1);
        }

        boolean hasValue() {
            return cells.stream().anyMatch(CsvColumn::isValue);
        }
    }

    /** Says that nothing in the file proves its header. The fields that its map has still may. */
    static final class DoubtfulHeader extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        private DoubtfulHeader(@Nullable String message) {
            super(message);
        }
    }

    private final TextFile file;
    private final CsvOptions options;
    private final DialectSurvey survey;
    private final Dialect dialect;
    private final boolean isHeaderGiven;
    private final Row header;
    private final List<Row> titles = new ArrayList<>();
    private final List<Row> firstRows;

    /** The columns' names, if they are not the header's. Columns without one are then left out. */
    private @Nullable List<String> chosenNames;

    /** The lines that repeat the header or a title, as far as they have been read. */
    private final Set<Long> repeats = new TreeSet<>();

    private CsvTable(TextFile file, CsvOptions options, DialectSurvey survey, Dialect dialect) throws IOException {
        this.file = file;
        this.options = options;
        this.survey = survey;
        this.dialect = dialect;
        chosenNames = options.columns();
        Long headerLine = options.hasHeader() ? options.headerLine : Long.valueOf(0);
        isHeaderGiven = headerLine != null;
        List<Row> sample = new ArrayList<>();
        read(
                row -> (headerLine != null && row.line < headerLine)
                        ? titles.add(row)
                        : (sample.add(row) && sample.size() < SAMPLED_ROWS),
                false);
        // A title fills only the first cell, and so does a header only if the table has one column.
        List<Row> candidates = sample.stream()
                .filter(row -> row.line > 1 || !isSeparatorLine(row))
                .toList();
        header = chosenNames != null && !options.hasHeader()
                ? new Row(0, chosenNames)
                : candidates.stream()
                        .filter(row -> headerLine != null
                                || row.filled() > 1
                                || row.cells.get(0).isBlank())
                        .findFirst()
                        .orElse(candidates.isEmpty() ? new Row(1, List.of()) : candidates.get(0));
        sample.stream().filter(row -> row.line < header.line).forEach(titles::add);
        firstRows = sample.stream().filter(row -> row.line > header.line).toList();
    }

    static CsvTable of(TextFile file, CsvOptions options) throws IOException {
        String separator = options.separator();
        List<CsvTable> readings = new ArrayList<>();
        for (DialectSurvey survey :
                DialectSurvey.of(file, options, separator == null ? separatorsOf(file) : List.of(separator))) {
            readings.add(new CsvTable(file, options, survey, survey.dialect()));
        }
        CsvTable best = choose(readings, file);
        best.survey.refuseDoubt();
        if (options.headerLine != null && best.header.line != options.headerLine) {
            throw file.badLine(options.headerLine, "no row begins there, so it cannot be the header");
        } else if (!options.hasHeader()
                && !best.firstRows.isEmpty()
                && best.firstRows.get(0).names().equals(best.header.names())) {
            long line = best.firstRows.get(0).line;
            throw file.badLine(line, "this is a header, so give --header " + line);
        }
        boolean isSpacedOut =
                options.hasHeader() && best.header.cells.stream().skip(1).anyMatch(name -> name.startsWith(" "));
        CsvTable table = isSpacedOut ? new CsvTable(file, options, best.survey, best.dialect.trimming()) : best;
        if (table.chosenNames == null && table.beginsWithRowNumbers()) {
            table.chosenNames = table.header.cells;
        }
        return table;
    }

    /** Tells whether the only column without a name is the first, and counts the rows, as pandas and R have it. */
    private boolean beginsWithRowNumbers() throws IOException {
        if (header.cells.size() < 2
                || header.filled() < header.cells.size() - 1
                || !header.cells.get(0).isBlank()
                || firstRows.isEmpty()) {
            return false;
        }
        var next = new AtomicLong(firstRows.get(0).cells.get(0).equals("1") ? 1 : 0);
        return read(
                row -> row.line <= header.line || row.cells.get(0).equals(Long.toString(next.getAndIncrement())), true);
    }

    private static List<String> separatorsOf(TextFile file) throws IOException {
        try (BufferedReader in = file.open()) {
            Matcher named = SEPARATOR_LINE.matcher(Objects.requireNonNullElse(in.readLine(), ""));
            return named.matches() ? List.of(named.group(2)) : List.of(SEPARATORS.split(""));
        }
    }

    private static boolean isSeparatorLine(Row row) {
        return row.filled() == 1 && row.cells.get(0).matches("(?i)sep=.?");
    }

    private static CsvTable choose(List<CsvTable> readings, TextFile file) {
        // Commas within the cells can look like a table too, but one that begins only below the true header.
        long bestFit = readings.stream().mapToLong(CsvTable::fit).max().orElseThrow();
        CsvTable best = Collections.min(
                readings,
                Comparator.<CsvTable, Boolean>comparing(table ->
                                table.fit() < Math.min(bestFit, 2L * (table.header.cells.size() - 1))
                                        || (table.fit() <= 0 && bestFit > 0))
                        .thenComparingLong(table -> table.header.line)
                        .thenComparingLong(table -> -table.fit()));
        for (CsvTable reading : readings) {
            if (reading.isNamedByEnding() && reading.fit() > 0) {
                return reading;
            }
        }
        for (CsvTable other : readings) {
            boolean fitsAsWell = other.fit() > 0
                    && other.header.line == best.header.line
                    && other.fittingRows() >= best.fittingRows();
            if (!other.equals(best) && best.fit() > 0 && (fitsAsWell || other.isNamedByEnding())) {
                throw file.badLine(
                        best.header.line,
                        "the cells may be separated by %s or by %s. Say which with --separator"
                                .formatted(best.describeSeparator(), other.describeSeparator()));
            }
        }
        return best;
    }

    private boolean isNamedByEnding() {
        return dialect.separator().equals("\t") && file.name().matches("(?is).*\\.tsv");
    }

    private String describeSeparator() {
        return dialect.separator().equals("\t") ? "tabs" : "'" + dialect.separator() + "'";
    }

    /** Returns how many separators of the first rows stand between two names. */
    private long fit() {
        return (header.cells.size() - 1) * (1 + fittingRows());
    }

    private long fittingRows() {
        return firstRows.stream()
                .filter(row -> row.cells.size() == header.cells.size())
                .count();
    }

    long headerLine() {
        return header.line;
    }

    List<String> names() {
        return Objects.requireNonNullElse(chosenNames, header.cells);
    }

    Dialect dialect() {
        return dialect;
    }

    /** Throws unless some column has a word in the header, and only numbers, dates or booleans below it. */
    void refuseUnprovenHeader() throws IOException {
        if (isHeaderGiven) {
            return;
        }
        Set<Integer> proofs = new HashSet<>();
        Set<Integer> possible = IntStream.range(0, header.cells.size())
                .filter(column -> !header.cells.get(column).isBlank() && !isData(header.cells.get(column)))
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
        read(
                row -> {
                    if (row.line > header.line
                            && row.filled() > 1 == header.filled() > 1
                            && !isHeaderAgain(row, header.names())) {
                        possible.removeIf(column -> {
                            String cell = column < row.cells.size() ? row.cells.get(column) : "";
                            if (!cell.isBlank()) {
                                proofs.add(column);
                            }
                            return !cell.isBlank() && !isData(cell);
                        });
                    }
                    return !possible.isEmpty();
                },
                true);
        if (Collections.disjoint(proofs, possible)) {
            throw doubtfulHeader(
                    "this may be the header, or the first row of a table without one. Give --header %d, or name the columns with --columns"
                            .formatted(header.line));
        }
    }

    private static boolean isData(String cell) {
        return (cell.chars().noneMatch(Character::isLetter) && cell.chars().anyMatch(Character::isDigit))
                || cell.equals("t")
                || cell.equals("f")
                || CsvColumn.isValue(cell);
    }

    private DoubtfulHeader doubtfulHeader(String why) {
        return new DoubtfulHeader(file.badLine(header.line, why).getMessage());
    }

    /** Throws if the titles could be the first rows of a table of one column. */
    void refuseDoubtfulTitles() {
        if (!isHeaderGiven && !header.followsEmptyRow && titles.stream().anyMatch(title -> !isSeparatorLine(title))) {
            throw file.badLine(
                    header.line,
                    "it has more cells than the lines above. If it is the header, give --header %d. If not, put its text in quotation marks"
                            .formatted(header.line));
        }
    }

    /** Throws if the header may be a title or an entry. It has the expected names, so only another row with those can be the true one. */
    void refuseDoubtfulHeader(List<String> expected) {
        if (isHeaderGiven) {
            return;
        }
        List<String> names = expected.stream().map(CsvTable::nameIn).toList();
        boolean isDoubleSpaced = firstRows.size() > 1 && firstRows.stream().allMatch(Row::followsEmptyRow);
        for (Row row : firstRows.stream()
                .limit(names.isEmpty() ? MOST_WIDE_TITLES : SAMPLED_ROWS)
                .takeWhile(row -> !names.isEmpty() || !row.hasValue())
                .toList()) {
            boolean fits = names.isEmpty()
                    ? (!isDoubleSpaced && row.filled() >= header.filled())
                    : (row.filled() > 1 && row.names().containsAll(names));
            if (row.followsEmptyRow && fits && !row.names().equals(header.names())) {
                throw doubtfulHeader(
                        "this may be the header, or a title above the header on line %d. Give --header %d or --header %1$d"
                                .formatted(row.line, header.line));
            }
        }
        if (names.isEmpty() && header.hasValue()) {
            throw doubtfulHeader(
                    "it has values where a header has names. Name the columns with --columns, or give the header's line with --header");
        }
    }

    /** Names the lines that are left out too, once all rows have been visited. */
    void addTo(Plan plan) {
        dialect.addTo(plan);
        titles.stream()
                .filter(title -> !isSeparatorLine(title))
                .forEach(title ->
                        plan.note("Line %d is left out as a title: %.60s".formatted(title.line, title.cells.get(0))));
        repeats.forEach(line -> plan.note("Line %d is left out, as it repeats the header or a title.".formatted(line)));
        if (header.line > 0) {
            plan.option("--header", header.line);
        }
        if (chosenNames != null) {
            if (options.columns() == null) {
                plan.note("The first column only counts the rows, and is left out. To keep it, give it a name.");
            }
            plan.option("--columns", CsvOptions.join(chosenNames));
        }
    }

    /** Visits the rows below the header. Each has a cell for every name, and nothing elsewhere. */
    void forEach(Consumer<Row> action) throws IOException {
        List<String> names = header.names();
        // A file that was joined to this one may have as many titles above its header.
        List<Row> perhapsTitles = new ArrayList<>();
        Consumer<Row> entry = row -> action.accept(requireNamedCells(requireOneRow(row)));
        read(
                row -> {
                    if (row.line <= header.line) {
                        return true;
                    } else if (header.line == 0) {
                        entry.accept(row);
                    } else if (isHeaderAgain(row, names)) {
                        perhapsTitles.stream()
                                .filter(above -> !isTitleAgain(above))
                                .forEach(entry);
                        perhapsTitles.clear();
                        repeats.add(row.line);
                    } else {
                        perhapsTitles.add(row);
                        if (perhapsTitles.size() > titles.size()) {
                            entry.accept(perhapsTitles.remove(0));
                        }
                    }
                    return true;
                },
                true);
        perhapsTitles.forEach(entry);
    }

    private boolean isHeaderAgain(Row row, List<String> names) {
        String first =
                row.cells.stream().filter(cell -> !cell.isBlank()).findFirst().orElse("");
        if (!names.contains(nameIn(first))) {
            return false;
        } else if (names.size() > 1 && row.names().equals(names)) {
            return true;
        } else if (!isHeaderGiven && row.cells.equals(header.cells)) {
            throw file.badLine(
                    row.line,
                    "this may be an entry, or the header once more. Remove it, or keep it with --header "
                            + header.line);
        }
        long named = row.names().stream()
                .filter(name -> !name.isEmpty() && names.contains(name))
                .distinct()
                .count();
        if (!isHeaderGiven && named > 1 && 2 * named > row.filled()) {
            throw file.badLine(
                    row.line,
                    "this looks like the header of another table. Import that by itself, or keep the row with --header "
                            + header.line);
        }
        return false;
    }

    private boolean isTitleAgain(Row row) {
        if (titles.stream().anyMatch(title -> title.names().equals(row.names()))) {
            repeats.add(row.line);
            return true;
        } else if (!isHeaderGiven && row.filled() == 1 && header.filled() > 1) {
            throw file.badLine(
                    row.line,
                    "this looks like the title of the header below it. Remove it, or keep the row with --header "
                            + header.line);
        }
        return false;
    }

    private static String nameIn(String cell) {
        return cell.strip().toLowerCase(Locale.ROOT);
    }

    /** Two stray quotation marks, such as ditto marks, make one cell of all the rows between them. */
    private Row requireOneRow(Row row) {
        if (row.spansLines && options.quotes == null && dialect.quotes() == Dialect.Quotes.DOUBLE) {
            Pattern separator = Pattern.compile(dialect.separator(), Pattern.LITERAL);
            List<String> lines = String.join(dialect.separator(), row.cells)
                    .lines()
                    .filter(line -> !line.isBlank())
                    .toList();
            if (lines.size() > 1
                    && lines.stream().allMatch(line -> separator.split(line, -1).length == row.cells.size())) {
                throw file.badLine(
                        row.line,
                        "a quoted cell goes over several lines, each of which looks like a whole row. Give --quotes none if they are rows, or --quotes double");
            }
        }
        return row;
    }

    private Row requireNamedCells(Row row) {
        List<String> names = names();
        for (int column = 0; column < Math.max(names.size(), row.cells.size()); column++) {
            boolean isNamed = column < names.size() && !names.get(column).isBlank();
            if (column >= row.cells.size()
                    ? isNamed
                    : !isNamed
                            && (chosenNames == null || column >= names.size())
                            && !row.cells.get(column).isBlank()) {
                if (options.columns() != null) {
                    throw file.badLine(
                            row.line,
                            "it has %d cells, and --columns names %d".formatted(row.cells.size(), names.size()));
                }
                String fault = row.cells.size() == names.size()
                        ? "column %d has no name in the header, on line %d. To name it or leave it out, give --header %2$d and --columns"
                                .formatted(column + 1, header.line)
                        : "it has %d cells, and the header on line %d has %d"
                                .formatted(row.cells.size(), header.line, names.size());
                throw file.badLine(
                        row.line,
                        isHeaderGiven ? fault : fault + ". If that line is a title, give the header's with --header");
            }
        }
        return row;
    }

    /** Reads until the visitor returns false, and tells whether it never did. Wrong quotes may only mean that the separator is another. */
    private boolean read(Predicate<Row> visitor, boolean refusesWrongQuotes) throws IOException {
        long line = 1;
        boolean wasEmpty = false;
        try (CSVParser parser = dialect.parse(file)) {
            for (CSVRecord record : parser) {
                List<String> cells = Arrays.asList(record.values());
                Set<Integer> emptyTexts = Set.of();
                boolean isEmpty = true;
                for (int column = 0; column < cells.size(); column++) {
                    String cell = cells.get(column);
                    if (cell == null) {
                        cells.set(column, "");
                        isEmpty &= dialect.nullMark().isEmpty();
                        continue;
                    } else if (cell.isEmpty() && dialect.empty() == Dialect.Empty.TEXT) {
                        emptyTexts = emptyTexts.isEmpty() ? new HashSet<>() : emptyTexts;
                        emptyTexts.add(column);
                    }
                    file.requireText(line, cell);
                    isEmpty &= cell.isBlank();
                    cells.set(column, dialect.unescape(cell));
                }
                long lastLine = parser.getCurrentLineNumber();
                if (!isEmpty && !visitor.test(new Row(line, cells, wasEmpty, emptyTexts, lastLine > line))) {
                    return false;
                }
                wasEmpty = isEmpty;
                line = lastLine + 1;
            }
        } catch (UncheckedIOException failure) {
            if (!(failure.getCause() instanceof CSVException)) {
                throw new IOException(failure.getMessage(), failure);
            } else if (refusesWrongQuotes) {
                throw file.badLine(
                        line,
                        "a quoted cell does not end where it should. A quotation mark within one is written twice. Otherwise give --quotes none, or for MySQL's \\\" give --escapes backslash");
            }
        }
        return true;
    }
}
