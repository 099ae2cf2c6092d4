package dev.hawser.kernel.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class TimeSpellingsTest {
    private static final DateTimeFormatter FULL =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSS", Locale.ROOT);
    private static final LocalDateTime START = LocalDateTime.of(2026, 12, 31, 23, 59);
    private static final CollectionKey TEXTS = CollectionKey.of("calls", CollectionKind.STRING_MAP);
    private static final CollectionKey TUPLES = CollectionKey.of("visits", CollectionKind.TUPLE_MAP);

    private final NavigableSet<Key> stored = new TreeSet<>();
    private SeenOffsets offsets = SeenOffsets.NONE;

    @Test
    void aKeyIsFoundInAnySpellingAndNoOtherIs() {
        int found = 0;
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            boolean isInstant = seed % 3 > 0;
            boolean isTuple = seed % 2 == 0;
            Function<String, Key> keyOf =
                    text -> isTuple ? TUPLES.keyOf(List.of("berth", text, 7L)) : TEXTS.keyOf(text);
            Function<LocalDateTime, Key> javasKey =
                    time -> keyOf.apply(isInstant ? FULL.format(time) + "Z" : time.toString());
            stored.clear();
            offsets = SeenOffsets.NONE;
            Map<Key, LocalDateTime> meanings = new HashMap<>();
            for (int i = random.nextInt(20); i >= 0; i--) {
                LocalDateTime time = draw(random);
                Key key = keyOf.apply(spell(time, isInstant, random));
                store(key);
                if (!key.equals(javasKey.apply(time))) {
                    meanings.put(key, time);
                }
            }
            for (int i = 0; i < 20; i++) {
                LocalDateTime sought = draw(random);
                Key other = spellings().otherOf(javasKey.apply(sought));
                assertThat(other != null).as("%s in seed %d", sought, seed).isEqualTo(meanings.containsValue(sought));
                if (other != null) {
                    assertThat(meanings).containsEntry(other, sought);
                    found++;
                }
            }
        }
        assertThat(found).isGreaterThan(500);
    }

    @Test
    void soAreTheHour24ALeapSecondAndAnOffsetWithSeconds() {
        for (String local : List.of("24:00:00", "24:00:00.000", "23:59:60", "23:59:60.5", "10:00:07")) {
            for (String zone :
                    List.of("Z", "+01:00", "+01:00:00", "-00:00:00", "+00:53:28", "-00:00:30", "-17:59:59")) {
                String text = "2026-12-31T" + local + zone;
                stored.clear();
                offsets = SeenOffsets.NONE;
                store(TEXTS.keyOf(text));
                var meant = Instant.parse(text).atOffset(ZoneOffset.UTC);

                assertThat(spellings().otherOf(TEXTS.keyOf(FULL.format(meant) + "Z")))
                        .as(text)
                        .isEqualTo(TEXTS.keyOf(text));
                assertThat(spellings().otherOf(TEXTS.keyOf(FULL.format(meant.plusSeconds(1)) + "Z")))
                        .as(text)
                        .isNull();
            }
        }
    }

    @Test
    void aMissAmongManyKeysTakesAFewStepsThoughOneHasAnOffset() {
        store(TEXTS.keyOf("1999-01-01T00:00:00+01:00"));
        for (int second = 0; second < 100_000; second += 2) {
            store(TEXTS.keyOf(FULL.format(START.plusSeconds(second)) + "Z"));
        }
        TimeSpellings spellings = spellings();

        assertThat(spellings.otherOf(TEXTS.keyOf(FULL.format(START.plusSeconds(50_001)) + "Z")))
                .isNull();
        assertThat(spellings.steps()).isLessThan(5);
    }

    private static LocalDateTime draw(Random random) {
        int[] nanos = {0, 0, 500_000_000, 120_000, 1};
        return START.plusMinutes(random.nextInt(4))
                .plusSeconds(30L * random.nextInt(2))
                .withNano(nanos[random.nextInt(nanos.length)]);
    }

    private static String spell(LocalDateTime time, boolean isInstant, Random random) {
        int offset = isInstant && random.nextBoolean() ? 60 * random.nextInt(-18 * 60, 18 * 60 + 1) : 0;
        String text = FULL.format(time.plusSeconds(offset));
        for (int cuts = random.nextInt(14); cuts > 0; cuts--) {
            text = text.replaceFirst("(\\.\\d+)0$|\\.0$|(T..:..):00$", "$1$2");
        }
        String zone = offset == 0
                ? List.of("Z", "+00:00", "-00:00").get(random.nextInt(3))
                : ZoneOffset.ofTotalSeconds(offset).getId();
        text += isInstant ? zone : "";
        return random.nextInt(5) == 0 ? text.toLowerCase(Locale.ROOT) : text;
    }

    private void store(Key key) {
        stored.add(key);
        offsets = offsets.with(key.bytes(), 0, key.length());
    }

    private TimeSpellings spellings() {
        return new TimeSpellings(
                range -> {
                    Key next = stored.ceiling(range.from());
                    return next != null && range.contains(next) ? next : null;
                },
                offsets);
    }
}
