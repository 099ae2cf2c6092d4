package dev.hawser.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.QuoteMode;

/**
 * How a table's text is cut into cells. Spreadsheets quote, while the text of PostgreSQL's COPY and of MySQL has backslashes.
 *
 * @param nullMark a cell that has just this, without quotation marks, is absent
 * @param empty what any other empty cell is
 * @param trims whether the spaces around cells belong to the separators
 */
record Dialect(String separator, Quotes quotes, Escapes escapes, String nullMark, Empty empty, boolean trims) {
    static final String DUMPED_NULL = "\\N";

    /** The library reads only some escapes. It leaves this one alone, which stands in for an escaped backslash until the others are read. */
    private static final char SECOND_BACKSLASH = '\uFDD0';

    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    enum Quotes {
        DOUBLE,
        NONE
    }

    enum Escapes {
        BACKSLASH,
        NONE
    }

    enum Empty {
        ABSENT,
        TEXT
    }

    /** Tells whether a database has written the table. */
    boolean isOfADump() {
        return escapes == Escapes.BACKSLASH || nullMark.equals(DUMPED_NULL);
    }

    Dialect trimming() {
        return new Dialect(separator, quotes, escapes, nullMark, empty, true);
    }

    /** The parser gives null for the null mark. Each other cell must go through {@link #unescape}. */
    CSVParser parse(TextFile file) throws IOException {
        CSVFormat.Builder format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(trims)
                .setNullString(nullMark)
                .setQuoteMode(QuoteMode.ALL_NON_NULL);
        if (quotes == Quotes.NONE) {
            format.setQuote(null);
        }
        return escapes == Escapes.NONE
                ? format.get().parse(file.open())
                : format.setEscape('\\').get().parse(new MarkedBackslashes(file.open()));
    }

    String unescape(String cell) {
        if (escapes == Escapes.NONE || cell.indexOf('\\') < 0) {
            return cell;
        }
        return ESCAPE.matcher(cell).replaceAll(escape -> switch (escape.group(1).charAt(0)) {
            case SECOND_BACKSLASH -> "\\\\";
            case '0' -> "\0";
            case 'v' -> "\u000b";
            case 'Z' -> "\u001a";
            default -> "$1";
        });
    }

    void addTo(Plan plan) {
        plan.option("--separator", separator.equals("\t") ? "tab" : separator)
                .option("--quotes", quotes)
                .option("--escapes", escapes)
                .option("--null", nullMark)
                .option("--empty", empty);
        if (trims) {
            plan.flag("--trim");
        }
    }

    private static final class MarkedBackslashes extends Reader {
        private final Reader in;
        private boolean isEscaped;

        MarkedBackslashes(Reader in) {
            this.in = in;
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = in.read(buffer, offset, length);
            for (int i = offset; i < offset + count; i++) {
                if (isEscaped && buffer[i] == '\\') {
                    buffer[i] = SECOND_BACKSLASH;
                }
                isEscaped = buffer[i] == '\\';
            }
            return count;
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
