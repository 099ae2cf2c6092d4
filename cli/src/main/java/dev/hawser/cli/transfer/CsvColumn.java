package dev.hawser.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One column of a table. Unless it is told its type, it takes the one that all its cells have. */
final class CsvColumn {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Pattern WITH_POINT = numbers("\\.", ",");
    private static final Pattern WITH_COMMA = numbers(",", ".");
    private static final Pattern INSTANT =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:\\d\\d:\\d\\d(\\.\\d+)?(Z|[+-]\\d\\d(:?\\d\\d)?)");

    /** Such digits name something, and would not survive as a number. */
    private static final Pattern CODE = Pattern.compile("0\\d+|\\+\\d{7,}|\\d{16,}|\\d+[eE]\\d+");

    enum Type {
        TEXT,
        NUMBER,
        INTEGER,
        DECIMAL,
        BOOLEAN,
        INSTANT,
        DURATION,
        UUID,
        DATE,
        JSON
    }

    private record Cell(long line, String text) {}

    final String name;
    final int index;
    private @Nullable Type type;
    private DateTimeFormatter dates = DateTimeFormatter.ISO_LOCAL_DATE;
    private boolean hasDecimalComma;
    private long filled;
    private long numbers;
    private long booleans;
    private long instants;
    private boolean hasCodes;
    private @Nullable Cell firstOther;
    private @Nullable Cell onlyWithPoint;
    private @Nullable Cell onlyWithComma;
    private @Nullable Cell ambiguous;

    CsvColumn(String name, int index) {
        this.name = name;
        this.index = index;
    }

    private static Pattern numbers(String decimalMark, String groupMark) {
        return Pattern.compile(
                "[-+\\u2212]?(?=.?\\d)(\\d*|[1-9]\\d{0,2}([%s' \\u00a0\\u202f\\u2019]\\d{3})+)(%s\\d+)?([eE][-+]?\\d{1,3})?"
                        .formatted(groupMark, decimalMark));
    }

    /** Takes a type's name, or "date:" and a pattern. */
    void setType(String text) {
        String[] parts = text.split(":", 2);
        type = Stream.of(Type.values())
                .filter(known -> known.name().equalsIgnoreCase(parts[0]) && (parts.length == 1 || known == Type.DATE))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(
                        "'%s' is no type. There are %s, and date:PATTERN, as in date:d/M/yyyy."
                                .formatted(text, Arrays.toString(Type.values()).toLowerCase(Locale.ROOT))));
        if (parts.length > 1) {
            dates = new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(parts[1].replace('y', 'u'))
                    .toFormatter(Locale.ENGLISH)
                    .withResolverStyle(ResolverStyle.STRICT);
        }
    }

    boolean isNumeric() {
        return type == Type.NUMBER || type == Type.INTEGER || type == Type.DECIMAL;
    }

    boolean hasType() {
        return type != null;
    }

    void observe(CsvTable.Row row) {
        String text = row.cells().get(index).strip();
        if (text.isEmpty()) {
            return;
        }
        filled++;
        boolean isWord = Character.isLetter(text.charAt(0));
        if (isPlainInteger(text) || (!isWord && observeNumber(new Cell(row.line(), text)))) {
            numbers++;
            return;
        }
        booleans += text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false") ? 1 : 0;
        instants += !isWord && INSTANT.matcher(text).matches() ? 1 : 0;
        firstOther = firstOther == null ? new Cell(row.line(), text) : firstOther;
    }

    /** Spares most numbers the patterns. */
    private static boolean isPlainInteger(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                return false;
            }
        }
        return text.length() == 1 || (text.length() < 16 && text.charAt(0) != '0');
    }

    private boolean observeNumber(Cell cell) {
        boolean withPoint = WITH_POINT.matcher(cell.text).matches();
        boolean withComma = WITH_COMMA.matcher(cell.text).matches();
        if (withPoint && withComma) {
            hasCodes |= CODE.matcher(cell.text).matches();
            ambiguous = ambiguous == null && (cell.text.contains(".") || cell.text.contains(",")) ? cell : ambiguous;
        } else if (withPoint) {
            onlyWithPoint = onlyWithPoint == null ? cell : onlyWithPoint;
        } else if (withComma) {
            onlyWithComma = onlyWithComma == null ? cell : onlyWithComma;
        }
        return withPoint || withComma;
    }

    /** Settles the type and the decimal mark, once it has seen all rows. It refuses to guess. */
    void decide(TextFile file, @Nullable Character decimalMark, boolean isSeparatedByCommas) {
        if (type == null) {
            if (!hasCodes && firstOther != null && 2 * numbers > filled) {
                throw file.badLine(
                        firstOther.line,
                        "'%.60s' is no number, unlike most of the column '%s'. Correct or empty the cell, or give --type '%2$s=text'"
                                .formatted(firstOther.text, name));
            }
            type = filled == 0 || hasCodes
                    ? Type.TEXT
                    : numbers == filled
                            ? Type.NUMBER
                            : booleans == filled ? Type.BOOLEAN : instants == filled ? Type.INSTANT : Type.TEXT;
        }
        hasDecimalComma = decimalMark != null
                ? decimalMark == ','
                : onlyWithComma != null && (onlyWithPoint == null || onlyWithComma.line < onlyWithPoint.line);
        // Where the decimal mark is a comma, spreadsheets separate cells with something else.
        if (isNumeric()
                && decimalMark == null
                && onlyWithPoint == null
                && onlyWithComma == null
                && ambiguous != null
                && !(isSeparatedByCommas && ambiguous.text.contains("."))) {
            throw file.badLine(
                    ambiguous.line,
                    "'%s' in the column '%s' can be read in two ways. Give --decimal-mark . or --decimal-mark , or --type '%2$s=text'"
                            .formatted(ambiguous.text, name));
        }
    }

    /** Returns null for an empty cell. */
    @Nullable
    JsonNode valueIn(CsvTable.Row row) {
        String cell = row.cells().get(index);
        String text = cell.strip();
        try {
            return text.isEmpty()
                    ? null
                    : switch (Objects.requireNonNull(type)) {
                        case TEXT -> NODES.textNode(cell);
                        case NUMBER ->
                            isPlainInteger(text) ? NODES.numberNode(Long.parseLong(text)) : numberNode(toNumber(text));
                        case INTEGER -> NODES.numberNode(toNumber(text).longValueExact());
                        case DECIMAL ->
                            NODES.objectNode().put("$decimal", toNumber(text).toString());
                        case BOOLEAN -> NODES.booleanNode(toBoolean(text));
                        case INSTANT -> NODES.objectNode().put("$instant", text);
                        case DURATION -> NODES.objectNode().put("$duration", text);
                        case UUID -> NODES.objectNode().put("$uuid", text);
                        case DATE -> NODES.textNode(LocalDate.parse(text, dates).toString());
                        case JSON -> JsonLines.JSON.readTree(text);
                    };
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException | IOException unreadable) {
            throw new IllegalArgumentException("'%.60s' does not fit the column %s".formatted(text, this), unreadable);
        }
    }

    private static JsonNode numberNode(BigDecimal number) {
        return number.scale() == 0 ? NODES.numberNode(number.toBigInteger()) : NODES.numberNode(number.doubleValue());
    }

    private BigDecimal toNumber(String text) {
        if (!(hasDecimalComma ? WITH_COMMA : WITH_POINT).matcher(text).matches()) {
            throw new NumberFormatException();
        }
        var plain = new StringBuilder();
        text.chars().forEach(next -> {
            if (next == (hasDecimalComma ? ',' : '.')) {
                plain.append('.');
            } else if (next == '-' || next == '−') {
                plain.append('-');
            } else if (Character.isLetterOrDigit(next)) {
                plain.append((char) next);
            }
        });
        return new BigDecimal(plain.toString());
    }

    private static boolean toBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "y", "1" -> true;
            case "false", "no", "n", "0" -> false;
            default -> throw new IllegalArgumentException();
        };
    }

    @Override
    public String toString() {
        return name + " (" + String.valueOf(type).toLowerCase(Locale.ROOT) + ")";
    }
}
