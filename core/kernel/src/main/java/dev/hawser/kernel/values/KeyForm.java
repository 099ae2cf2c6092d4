package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a program can use in the map or set with this prefix. All records are stored as tuples and all dates as strings, so only a
 * key's parts show whether it is of the program's class.
 */
public record KeyForm(Key prefix, List<Part> parts) {
    private static final Part[] PARTS = Part.values();

    /** {@link Instant#toString} leaves out a fraction of zero, and would then sort after the rest of its second. */
    private static final DateTimeFormatter NINE_DIGITS =
            new DateTimeFormatterBuilder().appendInstant(9).toFormatter(Locale.ROOT);

    /** What one part of a key holds. The order is part of the format. */
    public enum Part {
        STRING(KeyType.STRING, text -> text),
        INTEGER(KeyType.INTEGER, text -> text),
        UUID(KeyType.UUID, text -> text),
        MONTH(KeyType.STRING, YearMonth::parse),
        DATE(KeyType.STRING, LocalDate::parse),
        TIME(KeyType.STRING, LocalTime::parse),
        DATE_TIME(KeyType.STRING, LocalDateTime::parse),
        INSTANT(KeyType.STRING, Instant::parse);

        public final KeyType stored;

        @SuppressWarnings("ImmutableEnumChecker") // None has any state.
        private final Function<String, Object> parser;

        Part(KeyType stored, Function<String, Object> parser) {
            this.stored = stored;
            this.parser = parser;
        }

        public boolean isDateOrTime() {
            return compareTo(MONTH) >= 0;
        }

        public boolean hasSpellings() {
            return compareTo(TIME) >= 0;
        }

        /** Returns the text under which Java stores a date or time. */
        public String spell(Object time) {
            return time instanceof Instant instant ? NINE_DIGITS.format(instant) : time.toString();
        }

        /** Returns what a stored part stands for, or throws if it is not of this kind. */
        public Object read(Object part) {
            KeyType found =
                    part instanceof String ? KeyType.STRING : part instanceof Long ? KeyType.INTEGER : KeyType.UUID;
            if (found != stored) {
                throw new IllegalArgumentException(
                        "It has the " + found + " " + part + " where " + stored + " belongs.");
            }
            return part instanceof String text ? parser.apply(text) : part;
        }
    }

    /** Takes a key of the collection apart, or throws why it is not of this form. */
    public List<?> partsOf(Key key) {
        return partsOf(Objects.requireNonNull(CollectionKey.owning(key)), key);
    }

    /** Does the same for a key whose collection is known. */
    public List<?> partsOf(CollectionKey collection, Key key) {
        List<?> found = split(collection, key);
        for (int i = 0; i < found.size(); i++) {
            var unused = parts.get(i).read(found.get(i));
        }
        return found;
    }

    private List<?> split(Key key) {
        return split(Objects.requireNonNull(CollectionKey.owning(key)), key);
    }

    private List<?> split(CollectionKey collection, Key key) {
        List<?> found = collection.partsOf(key);
        if (found.size() != parts.size()) {
            throw new IllegalArgumentException(
                    "It has too " + (found.size() < parts.size() ? "few" : "many") + " parts.");
        }
        return found;
    }

    public boolean admits(Key key) {
        try {
            var unused = partsOf(key);
            return true;
        } catch (RuntimeException ofAnotherForm) {
            return false;
        }
    }

    /** Tells whether the key is of this form, and has its times just as Java stores them. */
    public boolean isSpelledByJava(Key key) {
        try {
            List<?> found = split(key);
            for (int i = 0; i < found.size(); i++) {
                Object value = parts.get(i).read(found.get(i));
                if (parts.get(i).hasSpellings() && !parts.get(i).spell(value).equals(found.get(i))) {
                    return false;
                }
            }
            return true;
        } catch (RuntimeException ofAnotherForm) {
            return false;
        }
    }

    /** Returns a range with all spellings that lie on the other side of the bound than Java's does, or null if it has no time. */
    public @Nullable KeyRange marginOf(Key bound) {
        int time = (int) parts.stream().takeWhile(part -> !part.hasSpellings()).count();
        if (time == parts.size() || !isSpelledByJava(bound)) {
            return null;
        }
        List<?> found = split(bound);
        boolean isTuple =
                Objects.requireNonNull(CollectionKey.owning(bound)).kind().keyType() == KeyType.TUPLE;
        Key text = prefix;
        if (isTuple) {
            for (Object part : found.subList(0, time)) {
                text = text.plus(KeyType.TUPLE.encode(List.of(part)));
            }
            text = text.plus(new byte[] {KeyType.STRING_PART});
        }
        return TimeSpellings.near(text, (String) found.get(time));
    }

    public KeyRange range() {
        return KeyRange.withPrefix(prefix);
    }

    public void write(ByteWriter out) {
        prefix.write(out);
        out.writeList(parts, (part, list) -> list.writeEnum(part));
    }

    public static KeyForm read(ByteReader in) {
        return read(Key.read(in), in);
    }

    public static KeyForm read(Key prefix, ByteReader in) {
        ByteReader.require(!prefix.isReserved(), "a reserved key is given a form");
        // They are not read as a list, whose items would count towards an attempt's limit.
        Slice kinds = in.readSlice();
        ByteReader.require(kinds.length() <= Key.MAX_BYTES, "a form has more parts than a key can");
        List<Part> parts = new ArrayList<>();
        for (ByteReader rest = kinds.reader(); rest.hasMore(); ) {
            parts.add(rest.readEnum(PARTS));
        }
        return new KeyForm(prefix, parts);
    }
}
