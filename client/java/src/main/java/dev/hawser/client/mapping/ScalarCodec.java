package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.HashMap;
import java.util.IllformedLocaleException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The mapping of a type that has no parts.
 *
 * @param isInexact tells which stored numbers it reads without their scale or their last digits, or is null if there are none
 */
record ScalarCodec(
        Function<Object, byte[]> encoder,
        Function<Slice, ?> decoder,
        @Override @Nullable Object whenNull,
        @Nullable Predicate<Slice> isInexact)
        implements Codec {
    private static final Map<Class<?>, ScalarCodec> BY_TYPE = table();

    /** Returns the codec for the type, or null if it is no scalar. */
    static @Nullable Codec of(Class<?> type) {
        return BY_TYPE.get(type);
    }

    @Override
    public byte[] encode(Object value, Encoding encoding) {
        return encoder.apply(value);
    }

    @Override
    public Object decode(Slice value) {
        try {
            return decoder.apply(value);
        } catch (DateTimeException | ArithmeticException | IllegalArgumentException | IllformedLocaleException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public boolean canHide() {
        return isInexact != null;
    }

    @Override
    public boolean hides(Slice stored) {
        return Tag.NULL.marks(stored) ? whenNull != null : isInexact != null && isInexact.test(stored);
    }

    /** Tells whether the codec is that of a float, or of a collection of them. */
    static boolean hasFloats(Codec codec) {
        return codec instanceof ScalarCodec scalar
                ? scalar.decoder.equals(Objects.requireNonNull(BY_TYPE.get(Float.class)).decoder)
                : !(codec instanceof FieldsCodec) && codec.parts().stream().anyMatch(ScalarCodec::hasFloats);
    }

    static boolean isLargeWholeFloat(Codec leaf, Slice value) {
        return hasFloats(leaf) && Tag.INTEGER.marks(value) && Math.ulp((float) Values.toLong(value)) > 1;
    }

    private static boolean isNumber(Slice value) {
        return Tag.INTEGER.marks(value) || Tag.FLOAT.marks(value) || Tag.DECIMAL.marks(value);
    }

    private static boolean hasScale(Slice value) {
        return Tag.DECIMAL.marks(value) && Values.toDecimal(value).scale() != 0;
    }

    /** Returns whether a stored number is lost if what it is read as is written back. A whole decimal may become an integer. */
    @SuppressWarnings("BigDecimalEquals") // Another scale is a difference.
    private static boolean differs(Slice stored, double read) {
        Slice written = Slice.of(Values.ofDouble(read));
        return (Tag.DECIMAL.marks(stored) && Tag.INTEGER.marks(written))
                ? !Values.toDecimal(stored).equals(Values.toDecimal(written))
                : !Values.same(stored, written);
    }

    private static Map<Class<?>, ScalarCodec> table() {
        Table table = new Table(new HashMap<>());
        table.add(Boolean.class, Values::ofBoolean, Values::toBoolean).primitive(boolean.class, Boolean.class, false);
        table.whole(Long.class, Long.MIN_VALUE, Long.MAX_VALUE, number -> number)
                .primitive(long.class, Long.class, 0L);
        table.whole(Integer.class, Integer.MIN_VALUE, Integer.MAX_VALUE, number -> (int) number)
                .primitive(int.class, Integer.class, 0);
        table.whole(Short.class, Short.MIN_VALUE, Short.MAX_VALUE, number -> (short) number)
                .primitive(short.class, Short.class, (short) 0);
        table.whole(Byte.class, Byte.MIN_VALUE, Byte.MAX_VALUE, number -> (byte) number)
                .primitive(byte.class, Byte.class, (byte) 0);
        table.add(
                        Double.class,
                        Values::ofDouble,
                        ScalarCodec::toDouble,
                        value -> isNumber(value) && !Tag.FLOAT.marks(value) && differs(value, toDouble(value)))
                .primitive(double.class, Double.class, 0d);
        table.add(
                        Float.class,
                        number -> Values.ofDouble(number.doubleValue()),
                        value -> (float) toDouble(value),
                        value -> isNumber(value) && differs(value, (float) toDouble(value)))
                .primitive(float.class, Float.class, 0f);
        table.text(Character.class, ScalarCodec::onlyCharacter).primitive(char.class, Character.class, '\0');
        table.add(String.class, Values::ofString, Values::toString)
                .add(byte[].class, Tag.BYTES::with, Values::toBytes)
                .add(UUID.class, Values::ofUuid, Values::toUuid)
                .add(Instant.class, Values::ofInstant, Values::toInstant)
                .add(Duration.class, Values::ofDuration, Values::toDuration)
                .add(BigDecimal.class, Values::ofDecimal, Values::toDecimal)
                .add(
                        BigInteger.class,
                        number -> Values.ofDecimal(new BigDecimal(number)),
                        value -> Values.toDecimal(value).toBigIntegerExact(),
                        ScalarCodec::hasScale);
        table.text(LocalDate.class, LocalDate::parse)
                .text(LocalTime.class, LocalTime::parse)
                .text(LocalDateTime.class, LocalDateTime::parse)
                .text(OffsetTime.class, OffsetTime::parse)
                .text(OffsetDateTime.class, OffsetDateTime::parse)
                .text(ZonedDateTime.class, ZonedDateTime::parse)
                .text(Year.class, Year::parse)
                .text(YearMonth.class, text -> YearMonth.parse(withSignOfLongYear(text)))
                .text(MonthDay.class, MonthDay::parse)
                .text(Period.class, Period::parse)
                .text(ZoneId.class, ZoneId::of)
                .text(ZoneOffset.class, ZoneOffset::of)
                .text(Currency.class, Currency::getInstance)
                .text(URI.class, URI::create)
                .add(
                        Locale.class,
                        locale -> Values.ofString(tagOf(locale)),
                        value -> new Locale.Builder()
                                .setLanguageTag(Values.toString(value))
                                .build());
        return table.codecs();
    }

    /** A tag silently leaves out what is ill-formed. */
    private static String tagOf(Locale locale) {
        String tag = locale.toLanguageTag();
        if (!Locale.forLanguageTag(tag).equals(locale)) {
            throw new MappingException("The locale " + locale + " would be read back as the tag " + tag
                    + ". Make it with Locale.forLanguageTag, from a tag such as en-US.");
        }
        return tag;
    }

    /** Also reads a decimal that fits, which a version with a wider field has written. */
    private static double toDouble(Slice value) {
        if (!Tag.DECIMAL.marks(value)) {
            return Values.toDouble(value);
        }
        BigDecimal decimal = Values.toDecimal(value);
        double number = decimal.doubleValue();
        if (!Double.isFinite(number) || BigDecimal.valueOf(number).compareTo(decimal) != 0) {
            throw new MalformedException(decimal + " is no Double");
        }
        return number;
    }

    /** A month is written without the plus that its parser demands before a year of five digits or more. */
    private static String withSignOfLongYear(String month) {
        return month.indexOf('-') > 4 && !month.startsWith("+") ? "+" + month : month;
    }

    private static Character onlyCharacter(String text) {
        ByteReader.require(text.length() == 1, "a string is not one character");
        return text.charAt(0);
    }

    private record Table(Map<Class<?>, ScalarCodec> codecs) {
        <T> Table add(Class<T> type, Function<T, byte[]> encoder, Function<Slice, T> decoder) {
            return add(type, encoder, decoder, null);
        }

        <T> Table add(
                Class<T> type,
                Function<T, byte[]> encoder,
                Function<Slice, T> decoder,
                @Nullable Predicate<Slice> isInexact) {
            codecs.put(type, new ScalarCodec(value -> encoder.apply(type.cast(value)), decoder, null, isInexact));
            return this;
        }

        <T> Table text(Class<T> type, Function<String, T> parser) {
            return add(type, value -> Values.ofString(value.toString()), value -> parser.apply(Values.toString(value)));
        }

        /** Takes any narrower whole number too, so that an update may give a {@code long} field the literal 1. */
        <T> Table whole(Class<T> type, long min, long max, LongFunction<T> narrow) {
            Function<Object, byte[]> encoder = value -> {
                boolean whole = value instanceof Long
                        || value instanceof Integer
                        || value instanceof Short
                        || value instanceof Byte;
                long number = whole ? ((Number) value).longValue() : 0;
                if (!whole || number < min || number > max) {
                    throw new ClassCastException(value + " is no " + type.getSimpleName());
                }
                return Values.ofLong(number);
            };
            Function<Slice, T> decoder = value -> {
                long number =
                        Tag.DECIMAL.marks(value) ? Values.toDecimal(value).longValueExact() : Values.toLong(value);
                if (number < min || number > max) {
                    throw new MalformedException(number + " is no " + type.getSimpleName());
                }
                return narrow.apply(number);
            };
            codecs.put(type, new ScalarCodec(encoder, decoder, null, ScalarCodec::hasScale));
            return this;
        }

        <T> void primitive(Class<T> type, Class<T> box, T zero) {
            ScalarCodec boxed = Objects.requireNonNull(codecs.get(box));
            codecs.put(type, new ScalarCodec(boxed.encoder(), boxed.decoder(), zero, boxed.isInexact()));
        }
    }
}
