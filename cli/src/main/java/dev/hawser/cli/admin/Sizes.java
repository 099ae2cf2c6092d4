package dev.hawser.cli.admin;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads and words numbers of bytes for people. */
final class Sizes {
    private static final List<String> UNITS = List.of("B", "KB", "MB", "GB", "TB", "PB", "EB");

    private static final Pattern SIZE = Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");

    private Sizes() {}

    /** Reads a size such as 50m or 1.5 GB, in which a k is 1,024. */
    static long parse(String text) {
        Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        long bytes = !size.matches()
                ? 0
                : (long) (Double.parseDouble(size.group(1))
                        * Math.pow(1_024, size.group(2) == null ? 0 : "kmgt".indexOf(size.group(2)) + 1));
        if (bytes == 0) {
            throw new TypeConversionException("'" + text + "' is not a size above 0, such as 800k, 50m or 2g");
        }
        return bytes;
    }

    static String format(long bytes) {
        int unit = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.abs(bytes))) / 10;
        return unit == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1_024, unit), UNITS.get(unit));
    }
}
