package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Searches a collection for a key that has the times of a Java key, spelled in another way. Other languages store a time as a string, and may
 * give it more or fewer zeros, small letters, or an offset.
 *
 * <p>It follows only the beginnings that some stored key has, so a miss takes a few steps. An instant with an offset could lie in any
 * minute of 36 hours, so it tries only the {@link SeenOffsets}.
 */
public final class TimeSpellings {
    private static final Pattern JAVA_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\dT)?(\\d\\d:\\d\\d)(:\\d\\d(?:\\.\\d{1,9})?)?(Z)?");
    private static final String ZEROS = ":00.000000000";
    private static final List<String> NAMES_OF_UTC = List.of("Z", "z", "+00:00", "-00:00", "+00:00:00", "-00:00:00");
    private static final int DATE_LENGTH = "2027-01-05".length();

    private final Function<KeyRange, @Nullable Key> firstIn;
    private final SeenOffsets offsets;
    private int steps;

    /** Takes what finds the first key of a range, and the offsets of all keys that it can find. */
    public TimeSpellings(Function<KeyRange, @Nullable Key> firstIn, SeenOffsets offsets) {
        this.firstIn = firstIn;
        this.offsets = offsets;
    }

    /** Tells whether the second key differs from the first only in the spelling of its times. */
    public static boolean areAlike(Key key, Key other) {
        return new TimeSpellings(
                                range -> range.contains(other) ? other : null,
                                SeenOffsets.NONE.with(other.bytes(), 0, other.length()))
                        .otherOf(key)
                != null;
    }

    /** Returns the keys that go on from the start with a time whose spellings may sort on either side of this one of Java's. */
    static @Nullable KeyRange near(Key start, String text) {
        Matcher time = timeIn(text);
        if (time == null) {
            return null;
        } else if (time.group(4) == null) {
            return KeyRange.withPrefix(
                    plus(start, time.group(1) == null ? time.group(2) : text.substring(0, DATE_LENGTH)));
        }
        LocalDate day = LocalDate.parse(text.substring(0, DATE_LENGTH));
        LocalDate end = day.plusDays(2);
        // A year of five digits has a sign, and would sort first.
        return new KeyRange(
                plus(start, day.minusDays(1).toString()), plus(start, end.getYear() > 9999 ? ":" : end.toString()));
    }

    /** Returns how often it has looked into the keys so far. */
    public int steps() {
        return steps;
    }

    /** Returns another spelling of the key, or null if none is stored. */
    public @Nullable Key otherOf(Key key) {
        try {
            CollectionKey collection = CollectionKey.owning(key);
            if (collection == null || collection.kind().withOtherKeys().isEmpty()) {
                return null;
            }
            List<?> parts = collection.partsOf(key);
            return parts.stream().anyMatch(part -> timeIn(part) != null)
                    ? new Search(key, parts, collection.kind().keyType() == KeyType.TUPLE).from(0, collection.prefix())
                    : null;
        } catch (MalformedException | DateTimeException noKeyOfJava) {
            return null;
        }
    }

    private static @Nullable Matcher timeIn(Object part) {
        Matcher time = part instanceof String text ? JAVA_TIME.matcher(text) : null;
        return time != null && time.matches() ? time : null;
    }

    private @Nullable Key first(KeyRange range) {
        steps++;
        return firstIn.apply(range);
    }

    private static Key plus(Key start, String text) {
        return start.plus(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private final class Search {
        private final Key sought;
        private final List<?> parts;
        private final boolean isTuple;

        Search(Key sought, List<?> parts, boolean isTuple) {
            this.sought = sought;
            this.parts = parts;
            this.isTuple = isTuple;
        }

        /** Searches the keys that begin with a spelling of the parts before this one. */
        @Nullable
        Key from(int part, Key start) {
            if (part == parts.size()) {
                return start.equals(sought) ? null : first(new KeyRange(start, start.successor()));
            }
            Matcher time = timeIn(parts.get(part));
            if (time == null) {
                return from(part + 1, start.plus(KeyType.TUPLE.encode(List.of(parts.get(part)))));
            }
            Key text = isTuple ? start.plus(new byte[] {KeyType.STRING_PART}) : start;
            String given = Objects.requireNonNullElse(time.group(3), "");
            String seconds = given + ZEROS.substring(given.length());
            if (time.group(1) == null) {
                return fromMinute(part, plus(text, time.group(2)), seconds, List.of(""));
            }
            String minute = time.group(1) + time.group(2);
            if (time.group(4) == null) {
                return fromDate(part, text, minute, seconds, List.of(""));
            }
            LocalDateTime utc = LocalDateTime.parse(minute + seconds.substring(0, 3));
            String fraction = seconds.substring(3);
            for (ZoneOffset offset : offsets.toList()) {
                List<String> zones = List.of(offset.getId(), offset.getId() + ":00");
                Key found = fromLocal(part, text, utc.plusSeconds(offset.getTotalSeconds()), fraction, zones);
                if (found != null) {
                    return found;
                }
            }
            return fromLocal(part, text, utc, fraction, NAMES_OF_UTC);
        }

        /** In an instant, Java takes the hour 24 for the next day's midnight, and a leap second for the one before. */
        private @Nullable Key fromLocal(int part, Key start, LocalDateTime local, String fraction, List<String> zones) {
            String minute = local.withSecond(0).toString();
            String seconds = (local.getSecond() < 10 ? ":0" : ":") + local.getSecond() + fraction;
            Key found = fromDate(part, start, minute, seconds, zones);
            if (found == null && minute.endsWith("T00:00") && seconds.equals(ZEROS)) {
                return fromDate(part, start, local.toLocalDate().minusDays(1) + "T24:00", seconds, zones);
            } else if (found == null && minute.endsWith("T23:59") && local.getSecond() == 59) {
                return fromDate(part, start, minute, ":60" + fraction, zones);
            }
            return found;
        }

        private @Nullable Key fromDate(int part, Key start, String minute, String seconds, List<String> zones) {
            Key found = fromMinute(part, plus(start, minute), seconds, zones);
            return found != null ? found : fromMinute(part, plus(start, minute.replace('T', 't')), seconds, zones);
        }

        private @Nullable Key fromMinute(int part, Key minute, String seconds, List<String> zones) {
            for (int length = 0; length <= ZEROS.length(); length++) {
                if (length == 1 || length == 2 || !seconds.endsWith(ZEROS.substring(length))) {
                    continue;
                }
                Key local = plus(minute, seconds.substring(0, length));
                if (first(KeyRange.withPrefix(local)) == null) {
                    break;
                }
                for (String zone : zones) {
                    Key whole = plus(local, zone);
                    Key found = from(part + 1, isTuple ? whole.plus(new byte[] {KeyType.END}) : whole);
                    if (found != null) {
                        return found;
                    }
                }
            }
            return null;
        }
    }
}
