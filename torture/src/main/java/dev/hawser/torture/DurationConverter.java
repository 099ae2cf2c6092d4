package dev.hawser.torture;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Reads a length of time, in which a bare number means seconds. */
final class DurationConverter implements CommandLine.ITypeConverter<Duration> {
    private static final Pattern TIME = Pattern.compile("([1-9]\\d{0,4})([smh]?)");

    @Override
    public Duration convert(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a time such as 30s or 5m");
        }
        return Duration.parse("PT" + time.group(1) + (time.group(2).isEmpty() ? "s" : time.group(2)));
    }
}
