package dev.hawser.cli.transfer;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The two ways to write numbers. Each may group digits by the other's mark. */
enum DecimalMark {
    POINT('.', ','),
    COMMA(',', '.');

    private final char mark;
    private final Pattern numbers;

    DecimalMark(char mark, char groupMark) {
        this.mark = mark;
        numbers = Pattern.compile(
                "[-+\\u2212]?(?=[%2$s]?\\d)(\\d*|[1-9]\\d{0,2}([%1$s' \\u00a0\\u202f\\u2019]\\d{3})+)([%2$s]\\d+)?([eE][-+]?\\d{1,3})?"
                        .formatted(groupMark, mark));
    }

    static DecimalMark of(char mark) {
        return switch (mark) {
            case '.' -> POINT;
            case ',' -> COMMA;
            default -> throw new IllegalArgumentException("--decimal-mark takes a point or a comma.");
        };
    }

    char sign() {
        return mark;
    }

    /** Returns null for text that is no number with this mark. */
    @Nullable
    BigDecimal read(String text) {
        if (!numbers.matcher(text).matches()) {
            return null;
        }
        var plain = new StringBuilder();
        text.chars().forEach(next -> {
            if (next == mark) {
                plain.append('.');
            } else if (next == '-' || next == '−') {
                plain.append('-');
            } else if (Character.isLetterOrDigit(next)) {
                plain.append((char) next);
            }
        });
        return new BigDecimal(plain.toString());
    }
}
