package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Searches a collection for a key that has the times of a Java key, spelled in another way. Other languages store a time as a string, and may
 * give it more or fewer zeros, small letters, or an offset.
 *
 * <p>It follows only the beginnings that some stored key has, so a miss takes a few steps. An instant with an offset can lie in any minute
 * of 36 hours. Those are searched only if the collection has had such a key, which the holder of the keys notes with {@link #offsetMark}.
 */
public final class TimeSpellings {
    private static final Pattern JAVA_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\dT)?(\\d\\d:\\d\\d)(:\\d\\d(?:\\.\\d{1,9})?)?(Z)?");
    private static final String ZEROS = ":00.000000000";
    private static final int DATE_CHARS = "2027-01-05T".length();
    private static final int CLOCK_CHARS = "10:00".length();
    private static final int MAX_OFFSET_HOURS = 18;

    private final Function<KeyRange, @Nullable Key> firstIn;
    private final long offsetMarks;
    private int steps;

    /** Takes what finds the first key of a range, and the union of the marks of all keys that it can find. */
    public TimeSpellings(Function<KeyRange, @Nullable Key> firstIn, long offsetMarks) {
        this.firstIn = firstIn;
        this.offsetMarks = offsetMarks;
    }

    /** Returns a bit that stands for the key's collection if the key may hold an offset, or else 0. */
    public static long offsetMark(byte[] key, int from, int to) {
        for (int colon = from + DATE_CHARS + CLOCK_CHARS; colon < to; colon++) {
            if (key[colon] == ':' && (key[colon - 3] == '+' || key[colon - 3] == '-')) {
                return markOfCollection(key, from, to);
            }
        }
        return 0;
    }

    private static long markOfCollection(byte[] key, int from, int to) {
        int hash = 0;
        for (int at = from; at < to && (key[at] & 0xFF) >= ' '; at++) {
            hash = 31 * hash + key[at];
        }
        return 1L << (hash & (Long.SIZE - 1));
    }

    /** Tells whether the second key differs from the first only in the spelling of its times. */
    public static boolean areAlike(Key key, Key other) {
        return new TimeSpellings(range -> range.contains(other) ? other : null, -1).otherOf(key) != null;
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
        private final boolean mayHaveOffsets;

        Search(Key sought, List<?> parts, boolean isTuple) {
            this.sought = sought;
            this.parts = parts;
            this.isTuple = isTuple;
            mayHaveOffsets = (offsetMarks & markOfCollection(sought.bytes(), 0, sought.length())) != 0;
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
            for (Map.Entry<String, List<String>> minute : minutesOf(time, text).entrySet()) {
                Key found = fromMinute(part, plus(text, minute.getKey()), seconds, minute.getValue());
                if (found != null) {
                    return found;
                }
            }
            return null;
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

        /** Returns how the time may be spelled up to its minute, and for each such text, how its zone then is. */
        private Map<String, List<String>> minutesOf(Matcher time, Key start) {
            if (time.group(1) == null) {
                return Map.of(time.group(2), List.of(""));
            }
            LocalDateTime own = LocalDateTime.parse(time.group(1) + time.group(2));
            boolean isInstant = time.group(4) != null;
            Map<String, List<String>> minutes = new LinkedHashMap<>();
            for (char letter : new char[] {'T', 't'}) {
                if (isInstant && mayHaveOffsets) {
                    addLocalMinutes(own, start, letter, minutes);
                }
                minutes.put(
                        own.toString().replace('T', letter),
                        isInstant ? List.of("Z", "z", "+00:00", "-00:00") : List.of(""));
            }
            return minutes;
        }

        private void addLocalMinutes(LocalDateTime utc, Key start, char letter, Map<String, List<String>> minutes) {
            Key from = plus(start, utc.minusHours(MAX_OFFSET_HOURS).toString().replace('T', letter));
            Key to = plus(
                    start,
                    utc.plusHours(MAX_OFFSET_HOURS).plusMinutes(1).toString().replace('T', letter));
            int end = start.length() + DATE_CHARS + CLOCK_CHARS;
            Key next;
            while (from.compareTo(to) < 0 && (next = first(new KeyRange(from, to))) != null) {
                byte[] minute = Arrays.copyOf(next.bytes(), end);
                from = KeyRange.withPrefix(Key.wrap(minute)).to();
                String text = new String(minute, start.length(), end - start.length(), StandardCharsets.ISO_8859_1);
                try {
                    long offset =
                            Duration.between(utc, LocalDateTime.parse(text)).toSeconds();
                    minutes.putIfAbsent(
                            text,
                            List.of(ZoneOffset.ofTotalSeconds((int) offset).getId()));
                } catch (DateTimeException noTime) {
                    // Any text may lie between two times.
                }
            }
        }
    }
}
