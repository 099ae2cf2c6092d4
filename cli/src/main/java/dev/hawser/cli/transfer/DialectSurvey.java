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

    /** No spreadsheet quotes such a cell, unless it quotes the header too. */
    private static final Pattern NEEDLESSLY_QUOTED = Pattern.compile("\"[^\",; ]([^\",;]*[^\",; ])?\"");

    private static final String ESCAPED = "\\ntrbfv0Z\"";

    private final TextFile file;
    private final CsvOptions options;
    private final String separator;
    private final String twoSeparators;
    private final Pattern cells;

    // Each is the first line that has such a cell, or 0.
    private long dumpedNull;
    private long wordNull;
    private long escape;
    private long doubledBackslash;
    private long escapedLetter;
    private long plainBackslash;
    private long quoted;
    private long needlesslyQuoted;
    private long quotedOnlyAtStart;

    private long firstRow;
    private boolean isFirstRowQuoted;
    private boolean hasEmptyCell;
    private @Nullable IllegalArgumentException doubt;

    private DialectSurvey(TextFile file, CsvOptions options, String separator) {
        this.file = file;
        this.options = options;
        this.separator = separator;
        twoSeparators = separator.repeat(2);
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
        hasEmptyCell = hasEmptyCell || line.endsWith(separator) || line.contains(twoSeparators);
        // Between commas, only the quotes of the first row tell anything.
        boolean mayQuotesTell = number == 1 || number == firstRow || (firstRow > 0 && !separator.equals(","));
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
                if (cell.startsWith("\\", at + 1)) {
                    doubledBackslash = first(doubledBackslash, number);
                } else if (at + 1 < cell.length() && Character.isLetter(cell.charAt(at + 1))) {
                    escapedLetter = first(escapedLetter, number);
                }
            } else {
                plainBackslash = first(plainBackslash, number);
            }
        }
    }

    private void takeQuotes(long number, String cell) {
        if (QUOTED.matcher(cell).matches()) {
            quoted = first(quoted, number);
            if (NEEDLESSLY_QUOTED.matcher(cell).matches()) {
                needlesslyQuoted = first(needlesslyQuoted, number);
                isFirstRowQuoted |= number == firstRow || firstRow == 0;
            }
        } else if (QUOTED_AT_START.matcher(cell).matches()) {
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
        } else if (dumpedNull > 0 && hasEmptyCell && !isTab()) {
            doubt(
                    dumpedNull,
                    "\\N may stand for an absent value, or the empty cells may. Give --null '\\N' or --null ''");
        }
        return dumpedNull > 0 ? Dialect.DUMPED_NULL : "";
    }

    private Dialect.Escapes findEscapes() {
        // MySQL's CSV doubles every backslash, and escapes no letter. A path such as \\nas\temp has a single one too.
        boolean areAllDoubled = doubledBackslash > 0 && escapedLetter == 0;
        if (plainBackslash > 0) {
            return Dialect.Escapes.NONE;
        } else if (isTab() && dumpedNull > 0) {
            return Dialect.Escapes.BACKSLASH;
        } else if (escape > 0 && (isTab() || dumpedNull > 0 || !options.hasHeader() || areAllDoubled)) {
            doubt(
                    escape,
                    "a backslash may be text, or an escape as PostgreSQL's COPY and MySQL write it. Give --escapes none or --escapes backslash");
        }
        return Dialect.Escapes.NONE;
    }

    private Dialect.Quotes findQuotes(boolean isDump) {
        if (separator.equals(",") || !(isTab() || isDump) || (isFirstRowQuoted && options.hasHeader())) {
            return Dialect.Quotes.DOUBLE;
        }
        long doubtful = quotedOnlyAtStart > 0 ? 0 : isDump || !options.hasHeader() ? quoted : needlesslyQuoted;
        if (doubtful > 0) {
            doubt(
                    doubtful,
                    "the quotation marks around a cell may be a part of its text. Give --quotes none if they are, or --quotes double");
        }
        return isDump || quotedOnlyAtStart > 0 ? Dialect.Quotes.NONE : Dialect.Quotes.DOUBLE;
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
