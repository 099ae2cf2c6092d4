package dev.hawser.client.collections;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The texts that ISO 8601 has for one time. Other languages store a time key as a string, and may pick any of them. */
final class TimeSpellings {
    /** How many characters follow the minutes: none, the seconds, or those with a fraction of three, six or nine digits. */
    static final List<Integer> PRECISIONS = List.of(0, 3, 7, 10, 13);

    private static final String ZEROS = ":00.000000000";
    private static final Pattern TIME = Pattern.compile("([^:]*:\\d\\d)([:.\\d]*)(Z?)");

    private TimeSpellings() {}

    /** Spells a time with one of the precisions, or leaves it as it is if that would cut a digit off. */
    static String with(int precision, String time) {
        Matcher parts = TIME.matcher(time);
        if (!parts.matches()) {
            return time;
        }
        String seconds = parts.group(2) + ZEROS.substring(parts.group(2).length());
        return seconds.endsWith(ZEROS.substring(precision))
                ? parts.group(1) + seconds.substring(0, precision) + parts.group(3)
                : time;
    }
}
