package dev.hawser.cli.admin;

import java.util.List;
import java.util.Locale;

/** Words numbers of bytes for people. */
final class Sizes {
    private static final List<String> UNITS = List.of("B", "KB", "MB", "GB", "TB", "PB", "EB");

    private Sizes() {}

    static String format(long bytes) {
        int unit = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.abs(bytes))) / 10;
        return unit == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1_024, unit), UNITS.get(unit));
    }
}
