package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.MappingException;
import dev.hawser.Ref;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Json;
import dev.hawser.kernel.values.Tag;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MappingTest {
    record Tree(String name, List<Tree> children, Optional<Tree> favourite, Map<UUID, Set<Long>> tags) {}

    record Times(ZonedDateTime zoned, LocalDateTime local, YearMonth month, Year year, Period period, ZoneId zone) {}

    record Defaults(int count, char letter, @Nullable String note, List<String> tags, Optional<Long> eta, String port) {
        Defaults {
            port = Objects.requireNonNullElse(port, "home");
        }
    }

    @Test
    void recordsMayHoldThemselves() {
        Tree leaf = new Tree("leaf", List.of(), Optional.empty(), Map.of(new UUID(1, 2), Set.of(3L, 4L)));
        assertRoundTrip(Tree.class, new Tree("root", List.of(leaf, leaf), Optional.of(leaf), Map.of()));
    }

    @Test
    void timesAndBigNumbersComeBackEqual() {
        ZonedDateTime zoned = ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Oslo]");
        assertRoundTrip(
                Times.class,
                new Times(
                        zoned,
                        zoned.toLocalDateTime(),
                        YearMonth.of(27, 1),
                        Year.of(27),
                        Period.ofDays(3),
                        zoned.getZone()));
        assertRoundTrip(BigInteger.class, BigInteger.TEN.pow(40).negate());
        assertRoundTrip(Duration.class, Duration.ofNanos(-1));
    }

    @Test
    void missingFieldsGetDefaults() {
        assertThat(ObjectMapper.of(Defaults.class).decode(Fields.NONE))
                .isEqualTo(new Defaults(0, '\0', null, List.of(), Optional.empty(), "home"));
    }

    @Test
    void nullListIsNotTakenForAMissingOne() {
        record Tags(@Nullable List<String> tags) {}
        assertRoundTrip(Tags.class, new Tags(null));
    }

    @Test
    void numbersMayWidenButAreNeverCutShort() {
        record Narrow(int weight) {}
        record Wide(long weight) {}
        record Exact(double weight) {}
        byte[] light = ObjectMapper.of(Narrow.class).encode(new Narrow(7));
        byte[] heavy = ObjectMapper.of(Wide.class).encode(new Wide(1L << 40));

        assertThat(ObjectMapper.of(Exact.class).decode(light)).isEqualTo(new Exact(7));
        assertThatThrownBy(() -> ObjectMapper.of(Narrow.class).decode(heavy))
                .isInstanceOf(MappingException.class)
                .hasMessageContaining("Narrow.weight");
    }

    @Test
    void unsupportedTypeIsNamedWithItsPlaceAndARemedy() {
        record Old(Date when) {}
        record Behind(Ref<Old> target) {}
        record Array(int[] weights) {}
        record Concrete(ArrayDeque<String> jobs) {}
        record Wild(List<?> things) {}

        assertUnsupported(Behind.class, "Old.when", "Instant");
        assertUnsupported(Array.class, "Array.weights", "List");
        assertUnsupported(Concrete.class, "Concrete.jobs", "Declare it as List");
        assertUnsupported(Wild.class, "Wild.things", "wildcards");
        assertUnsupported(List.class, "value", "component of a record");
        assertUnsupported(StringBuilder.class, "value", "Use a record");
    }

    @Test
    void oversizedObjectIsRejectedWithTheLimit() {
        assertThatThrownBy(() -> ObjectMapper.of(byte[].class).encode(new byte[Fields.MAX_OBJECT_BYTES]))
                .hasMessageContainingAll("1048576", "Split");
    }

    @Test
    void damagedValuesAreShownAsJsonAndFailToMapCleanly() {
        Tree leaf = new Tree("leaf", List.of(), Optional.empty(), Map.of(new UUID(1, 2), Set.of(3L)));
        byte[] sound = ObjectMapper.of(Tree.class).encode(new Tree("root", List.of(leaf), Optional.of(leaf), Map.of()));
        Random random = new Random(1);
        int rejected = 0;
        for (int i = 0; i < 5_000; i++) {
            byte[] damaged = sound.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(20);
            assertThat(Json.ofObject(Fields.of("", Tag.RECORD.with(damaged)))).isNotEmpty();
            try {
                ObjectMapper.of(Tree.class).decode(damaged);
            } catch (MappingException expected) {
                rejected++;
            }
        }
        assertThat(rejected).isPositive();
    }

    @Test
    void textWithHalfASurrogatePairIsRefused() {
        ObjectMapper<String> texts = ObjectMapper.of(String.class);
        String whole = "Reefer? \uD83E\uDDCA";

        assertThat(texts.decode(texts.encode(whole))).isEqualTo(whole);
        for (String cut : List.of(whole.substring(0, 9), whole.substring(9), "\uD83E" + whole)) {
            assertThatThrownBy(() -> texts.encode(cut)).hasMessageContaining("surrogate");
        }
        assertThatThrownBy(() -> ObjectMapper.of(Character.class).encode('\uD83E'))
                .hasMessageContaining("surrogate");
    }

    @Test
    void datesOfEveryYearComeBack() {
        record Dates(Year year, YearMonth month, LocalDate day, ZonedDateTime time) {}
        ObjectMapper<Dates> mapper = ObjectMapper.of(Dates.class);
        for (int year : List.of(Year.MIN_VALUE, -10_000, -5, 0, 5, 999, 9_999, 10_000, 99_999, Year.MAX_VALUE)) {
            LocalDate day = LocalDate.of(year, 6, 1);
            var dates = new Dates(Year.of(year), YearMonth.from(day), day, day.atStartOfDay(ZoneOffset.UTC));
            assertThat(mapper.decode(mapper.encode(dates))).isEqualTo(dates);
        }
    }

    private static <T> void assertRoundTrip(Class<T> type, T value) {
        byte[] object = ObjectMapper.of(type).encode(value);
        Fields.check(object, false);
        assertThat(ObjectMapper.of(type).decode(object)).isEqualTo(value);
    }

    private static void assertUnsupported(Class<?> type, String place, String remedy) {
        assertThatThrownBy(() -> ObjectMapper.of(type))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll(place, remedy);
    }
}
