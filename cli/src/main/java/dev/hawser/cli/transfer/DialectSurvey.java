package dev.hawser.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Dialect} that a table would have with one separator. Where two would give other cells, it names the doubt. */
final class DialectSurvey {
    private static final Pattern QUOTED = Pattern.compile("\"([^\"]|\"\")*+\"");
    private static final Pattern QUOTED_AT_START = Pattern.compile(QUOTED + ".+");

    /** No spreadsheet quotes such a name, unless it quotes every cell. */
    private static final Pattern NEEDLESSLY_QUOTED = Pattern.compile("\"[^\",; ]([^\",;]*[^\",; ])?\"");

    /** What PostgreSQL, MySQL and ClickHouse write after a backslash. */
    private static final String ESCAPED = "\\ntrbfv0Z\"'";

    private final TextFile file;
    private final CsvOptions options;
    private final String separator;
    private final Pattern cells;

    // Each is the first line that has such a cell, or 0.
    private long dumpedNull;
    private long wordNull;
    private long escape;
    private long plainBackslash;
    private long quoted;
    private long quotedOnlyAtStart;

    /** The quotation marks enclose a separator or a line's end, so as text they would give the row other cells. */
    private long unclosed;

    private boolean hasDoubledQuote;

    private long firstRow;
    private boolean isFirstRowQuoted;
    private @Nullable IllegalArgumentException doubt;

    private DialectSurvey(TextFile file, CsvOptions options, String separator) {
        this.file = file;
        this.options = options;
        this.separator = separator;
        cells = Pattern.compile(separator, Pattern.LITERAL);
    }

    /** Reads the file once for all the separators. */
    static List<DialectSurvey> of(TextFile file, CsvOptions options, List<String> separators) throws IOException {
        List<DialectSurvey> surveys = separators.stream()
                .map(separator -> new DialectSurvey(file, options, separator))
                .toList();
        try (BufferedReader in = file.open()) {
            long number = 1;
            for (String line = in.readLine(); line != null; line = in.readLine(), number++) {
                boolean mayBeDumped = line.indexOf('\\') >= 0 || line.contains("NULL");
                boolean hasQuotes = line.indexOf('"') >= 0;
                for (DialectSurvey survey : surveys) {
                    survey.take(number, line, mayBeDumped, hasQuotes);
                }
            }
        }
        return surveys;
    }

    private void take(long number, String line, boolean mayBeDumped, boolean hasQuotes) {
        if (firstRow == 0 && line.contains(separator)) {
            firstRow = number;
        }
        boolean mayQuotesTell = number == 1 || number == firstRow || (firstRow > 0 && (unclosed == 0 || isTab()));
        if (!mayBeDumped && !(hasQuotes && mayQuotesTell)) {
            return;
        }
        for (String cell : cells.split(line, -1)) {
            if (cell.equals(Dialect.DUMPED_NULL) && (options.nullMark == null || cell.equals(options.nullMark))) {
                dumpedNull = first(dumpedNull, number);
            } else if (cell.equals("NULL")) {
                wordNull = first(wordNull, number);
            } else {
                takeBackslashes(number, cell);
                if (cell.startsWith("\"")) {
                    takeQuotes(
                            number,
                            QUOTED.matcher(cell).matches()
                                    ? cell
                                    : cell.replace("\\\\", "b").replace("\\\"", "q"));
                }
            }
        }
    }

    /** One at the end of a cell may escape the separator or the line's end. */
    private void takeBackslashes(long number, String cell) {
        for (int at = cell.indexOf('\\'); at >= 0; at = cell.indexOf('\\', at + 2)) {
            if (at + 1 == cell.length() || ESCAPED.indexOf(cell.charAt(at + 1)) >= 0) {
                escape = first(escape, number);
            } else {
                plainBackslash = first(plainBackslash, number);
            }
        }
    }

    private void takeQuotes(long number, String cell) {
        if (QUOTED.matcher(cell).matches()) {
            quoted = first(quoted, number);
            hasDoubledQuote |= cell.indexOf('"', 1) < cell.length() - 1;
            isFirstRowQuoted |= (number == firstRow || firstRow == 0)
                    && NEEDLESSLY_QUOTED.matcher(cell).matches();
        } else if (!QUOTED_AT_START.matcher(cell).matches()) {
            unclosed = first(unclosed, number);
        } else if (unclosed == 0) {
            quotedOnlyAtStart = first(quotedOnlyAtStart, number);
        }
    }

    private static long first(long known, long line) {
        return known == 0 ? line : known;
    }

    /** Returns the likeliest. */
    Dialect dialect() {
        String nullMark = options.nullMark != null ? options.nullMark : findNullMark();
        Dialect.Escapes escapes = options.escapes != null ? options.escapes : findEscapes();
        Dialect.Quotes quotes = options.quotes != null
                ? options.quotes
                : findQuotes(dumpedNull > 0 || escapes == Dialect.Escapes.BACKSLASH);
        // A program that quotes every cell writes an absent one as "".
        boolean quotesAll = nullMark.isEmpty() && isFirstRowQuoted;
        Dialect.Empty empty =
                Objects.requireNonNullElse(options.empty, quotesAll ? Dialect.Empty.ABSENT : Dialect.Empty.TEXT);
        return new Dialect(separator, quotes, escapes, nullMark, empty, options.trims);
    }

    /** Throws if another dialect is as likely. */
    void refuseDoubt() {
        if (doubt != null) {
            throw doubt;
        }
    }

    private String findNullMark() {
        if (dumpedNull == 0 && wordNull > 0) {
            doubt(
                    wordNull,
                    "NULL may be text, or a database's word for an absent value. Give --null NULL, or --null '' for text");
        } else if (dumpedNull > 0 && !isTab() && options.escapes != Dialect.Escapes.BACKSLASH) {
            doubt(
                    dumpedNull,
                    "\\N may be text, or a database's mark for an absent value. Give --null '\\N', or --null '' for text");
        }
        return dumpedNull > 0 || options.escapes == Dialect.Escapes.BACKSLASH ? Dialect.DUMPED_NULL : "";
    }

    private Dialect.Escapes findEscapes() {
        if (isTab() && dumpedNull > 0 && plainBackslash == 0) {
            return Dialect.Escapes.BACKSLASH;
        } else if (escape > 0 || (dumpedNull > 0 && plainBackslash > 0)) {
            doubt(
                    first(escape, plainBackslash),
                    "a backslash may be text, or an escape as PostgreSQL's COPY and MySQL write it. Give --escapes none or --escapes backslash");
        }
        return Dialect.Escapes.NONE;
    }

    private Dialect.Quotes findQuotes(boolean isDump) {
        boolean isCsv = separator.equals(",") || separator.equals(";");
        // RFC 4180 says what the quotation marks of such a file mean.
        boolean isDeclared = isCsv && (hasDoubledQuote || file.name().matches("(?is).*\\.csv"));
        if (isFirstRowQuoted && options.hasHeader()) {
            return Dialect.Quotes.DOUBLE;
        } else if (quotedOnlyAtStart > 0 && (isDump || !isCsv)) {
            return Dialect.Quotes.NONE;
        } else if (!isDump && (isDeclared || unclosed > 0)) {
            return Dialect.Quotes.DOUBLE;
        }
        long doubtful = isTab() ? quoted : first(quoted, unclosed);
        if (doubtful > 0) {
            doubt(
                    doubtful,
                    "the quotation marks around a cell may be a part of its text. Give --quotes none if they are, or --quotes double");
        }
        return isDump ? Dialect.Quotes.NONE : Dialect.Quotes.DOUBLE;
    }

    private boolean isTab() {
        return separator.equals("\t");
    }

    private void doubt(long line, String why) {
        if (doubt == null) {
            doubt = file.badLine(line, why);
        }
    }
}
