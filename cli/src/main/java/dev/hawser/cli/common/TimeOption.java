package dev.hawser.cli.common;

import dev.hawser.Hawser;
import dev.hawser.Snapshot;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A moment as users type it. It is a time of day, or else a cluster time. */
public record TimeOption(@Nullable Instant timeOfDay, long clusterTime) {
    public static final String FORMS =
            "14:05, 'yesterday 14:05', '2027-01-08 14:05:30', 2027-01-08T13:05:30Z, '10m ago', a commit's position, or cluster:TIME";

    private static final Pattern CLUSTER_TIME = Pattern.compile("cluster:(\\d{1,18})");
    private static final Pattern POSITION = Pattern.compile("[0-9a-f]{16}-([0-7][0-9a-f]{15})[0-9a-f]{48}");
    private static final Pattern SPAN_PART = Pattern.compile(
            "\\G\\s*(\\d{1,9}(?:\\.\\d+)?)\\s*(ms|s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?|w|weeks?)(?![a-z])");
    private static final Pattern DATE_AND_TIME = Pattern.compile(
            "(\\d{4}-\\d\\d-\\d\\d|today|yesterday)?[t ]*(?:(\\d{1,2}:[\\d:.,]+) ?(?:([ap]m)|(z|utc|[+-][\\d:]+))?)?");
    private static final DateTimeFormatter CLOCK = new DateTimeFormatterBuilder()
            .appendPattern("H:mm[:ss]")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** Reads a moment, in this machine's time zone unless it names another. */
    public static final class Converter implements CommandLine.ITypeConverter<TimeOption> {
        @Override
        public TimeOption convert(String text) {
            return parse(text, ZonedDateTime.now(ZoneId.systemDefault()));
        }
    }

    /** Reads a span, such as 90s, 1h30m or '7 days'. */
    public static final class SpanConverter implements CommandLine.ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return spanOf(text.strip().toLowerCase(Locale.ROOT))
                    .orElseThrow(() -> refusal(text, "is no span of time, such as 12h or 7d."));
        }
    }

    static TimeOption parse(String typed, ZonedDateTime now) {
        String text = typed.strip().toLowerCase(Locale.ROOT);
        Matcher exact = CLUSTER_TIME.matcher(text);
        if (exact.matches()) {
            return new TimeOption(null, Long.parseLong(exact.group(1)));
        } else if (exact.usePattern(POSITION).matches()) {
            return new TimeOption(null, Long.parseLong(exact.group(1), 16));
        }
        Optional<Duration> ago =
                text.equals("now") ? Optional.of(Duration.ZERO) : spanOf(text.replaceAll("^-|\\s*ago$", ""));
        try {
            Instant instant = ago.map(now.toInstant()::minus).orElseGet(() -> instantOf(text, now));
            if (instant.isAfter(now.toInstant())) {
                throw refusal(typed, "lies in the future. Here it is " + format(now) + ".");
            }
            return new TimeOption(instant, 0);
        } catch (DateTimeException unreadable) {
            throw refusal(typed, "is no time. Write it like " + FORMS + ".");
        }
    }

    private static Instant instantOf(String text, ZonedDateTime now) {
        Matcher parts = DATE_AND_TIME.matcher(text);
        if (!parts.matches() || (parts.group(1) == null && parts.group(2) == null)) {
            throw new DateTimeException(text);
        }
        LocalDate date = switch (Objects.requireNonNullElse(parts.group(1), "today")) {
            case "today" -> now.toLocalDate();
            case "yesterday" -> now.toLocalDate().minusDays(1);
            default -> LocalDate.parse(parts.group(1));
        };
        LocalTime time = parts.group(2) == null
                ? LocalTime.MIDNIGHT
                : LocalTime.parse(parts.group(2).replace(',', '.'), CLOCK);
        if (parts.group(3) != null) {
            int hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(time.getHour());
            time = time.withHour(hour % 12 + (parts.group(3).equals("pm") ? 12 : 0));
        }
        ZoneId zone = parts.group(4) == null
                ? now.getZone()
                : ZoneId.of(parts.group(4).toUpperCase(Locale.ROOT));
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(date.atTime(time));
        if (offsets.size() != 1) {
            throw refusal(
                    text,
                    "falls where the clocks of " + zone + " were changed. Add the offset from UTC, such as +01:00.");
        }
        return date.atTime(time).toInstant(offsets.get(0));
    }

    private static Optional<Duration> spanOf(String text) {
        double millis = 0;
        int end = 0;
        for (Matcher part = SPAN_PART.matcher(text); part.find(); end = part.end()) {
            ChronoUnit unit = switch (part.group(2).charAt(0)) {
                case 's' -> ChronoUnit.SECONDS;
                case 'm' -> part.group(2).equals("ms") ? ChronoUnit.MILLIS : ChronoUnit.MINUTES;
                case 'h' -> ChronoUnit.HOURS;
                case 'd' -> ChronoUnit.DAYS;
                default -> ChronoUnit.WEEKS;
            };
            millis += Double.parseDouble(part.group(1))
                    * (double) unit.getDuration().toMillis();
        }
        return end > 0 && end == text.length() ? Optional.of(Duration.ofMillis(Math.round(millis))) : Optional.empty();
    }

    private static CommandLine.TypeConversionException refusal(String text, String why) {
        return new CommandLine.TypeConversionException("'" + text + "' " + why);
    }

    private static String format(ZonedDateTime time) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.truncatedTo(ChronoUnit.SECONDS));
    }

    public Snapshot snapshotOf(String share, Hawser hawser) {
        return timeOfDay == null ? hawser.snapshotAt(clusterTime, share) : hawser.snapshotAt(timeOfDay, share);
    }

    @Override
    public String toString() {
        return timeOfDay == null ? "cluster time " + clusterTime : timeOfDay.toString();
    }
}
