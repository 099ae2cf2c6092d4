package dev.hawser.launch;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Reads a length of time on the command line of any tool that runs a load. A bare number means seconds. */
public class DurationConverter implements CommandLine.ITypeConverter<Duration> {
    private static final Pattern TIME = Pattern.compile("(\\d{1,5})([smh]?)");

    @Override
    public Duration convert(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            throw noTime(text);
        }
        return Duration.parse("PT" + time.group(1) + (time.group(2).isEmpty() ? "s" : time.group(2)));
    }

    private static RuntimeException noTime(String text) {
        return new CommandLine.TypeConversionException("'" + text + "' is not a time such as 30s or 5m");
    }

    /** For times that must not be zero. */
    public static final class Positive extends DurationConverter {
        @Override
        public Duration convert(String text) {
            Duration time = super.convert(text);
            if (time.isZero()) {
                throw noTime(text);
            }
            return time;
        }
    }
}
