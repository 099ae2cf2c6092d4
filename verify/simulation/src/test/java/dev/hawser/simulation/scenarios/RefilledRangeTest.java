package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Range;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A console has an empty range of days open, while days and names come and go elsewhere in that map. */
class RefilledRangeTest {
    private static final LocalDate DAY = LocalDate.of(2027, 2, 1);

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient office = story.connect();
    private final SimulatedClient console = story.connect("share1");
    private final SharedMap<String, String> texts = office.share("share0").map("calls", String.class);
    private final SharedMap<LocalDate, String> days =
            office.share("share0").map("calls", LocalDate.class, String.class);
    private final SharedMap<String, Boolean> truth = office.share("share0").map("truth", Boolean.class);
    private final NavigableSet<String> storedDays = new TreeSet<>();
    private boolean hasName;

    private record Sight(boolean hasOnlyNames, boolean threw) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void itsReadsThrowInJustThoseViewsInWhichTheMapHasOnlyNames(long seed) {
        story.await(console.hawser().openAsync("share0", Range.of("calls", DAY, DAY.plusDays(1)), Range.of("truth")));
        assertThatEachViewIsRight(seed);
    }

    @Test
    void alsoInEachViewOfAShareThatIsSentWhole() {
        openSoThatItIsSentWhole();
        assertThatEachViewIsRight(3);
    }

    @Test
    void theViewOfSuchAShareKeepsUpThoughEveryFrameDeletesADay() {
        openSoThatItIsSentWhole();
        story.await(office.hawser().runAsync(tx -> set(tx, "Emma", true)));
        for (int step = 0; step < 400; step++) {
            LocalDate day = LocalDate.ofEpochDay(step);
            var unused = office.hawser().runAsync(tx -> {
                set(tx, day.toString(), false);
                set(tx, day.plusDays(5).toString(), true);
            });
            story.passMillis(5);
            assertThat(console.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(1));
        }
        assertThat(sightOf(console.hawser().snapshot()).threw()).isFalse();
    }

    @Test
    void aQuestionAboutAShareWhoseGroupIsLostHoldsNoOtherShareUp() {
        openSoThatItIsSentWhole();
        story.await(office.hawser().runAsync(tx -> {
            set(tx, "1970-01-01", true);
            set(tx, "Emma", true);
        }));
        story.cluster.links().lengthen(console.name(), 200_000);
        story.passMillis(3_000);
        story.await(office.hawser().runAsync(tx -> set(tx, "1970-01-01", false)));
        story.passMillis(150);
        story.cluster.silenceGroup(story.stage.groupOf("share0"));
        story.passMillis(8_000);

        assertThat(console.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(2));
    }

    private void assertThatEachViewIsRight(long seed) {
        List<Sight> sights = new ArrayList<>();
        console.hawser().watch(console.loop(), (now, changes) -> sights.add(sightOf(now)));

        var random = new Random(seed);
        for (int step = 0; step < 100; step++) {
            if (step == 50) {
                Runnable mend = story.cluster.network().partition(console.name()::equals, SimulatedServer::isServer);
                change(random);
                story.passMillis(25_000);
                mend.run();
                story.passMillis(5_000);
            } else if (random.nextInt(8) == 0) {
                story.cluster.links().reset(console.name());
                change(random);
                story.passMillis(1_500);
            }
            change(random);
            story.passMillis(random.nextInt(60));
        }
        story.passMillis(1_000);

        assertThat(Set.copyOf(sights)).containsOnly(new Sight(true, true), new Sight(false, false));
        assertThat(console.hawser().snapshot().age()).isLessThan(Duration.ofSeconds(1));
    }

    /** A gateway keeps no ranges that have five forms for one collection, just as it keeps none for which it has no room. */
    @Test
    void alsoIfTheShareIsSentWhole() {
        assertThat(sightAfterARefillOfAWholeShare().threw()).isTrue();
    }

    @Test
    void theViewDoesNotWaitForeverForAReportOnSuchAShare() {
        assertThat(sightAfterARefillOfAWholeShare().hasOnlyNames()).isTrue();
    }

    private void openSoThatItIsSentWhole() {
        story.await(console.hawser()
                .openAsync(
                        "share0",
                        Range.of("calls", DAY, DAY.plusDays(1)),
                        Range.of("truth"),
                        Range.of("other", DAY, null),
                        Range.of("other", YearMonth.from(DAY), null),
                        Range.of("other", DAY.atStartOfDay(), null),
                        Range.of("other", LocalTime.NOON, null),
                        Range.of("other", Instant.EPOCH, null)));
    }

    private Sight sightAfterARefillOfAWholeShare() {
        openSoThatItIsSentWhole();
        story.await(office.hawser().runAsync(tx -> set(tx, "1970-01-01", true)));
        story.await(office.hawser().runAsync(tx -> {
            set(tx, "1970-01-01", false);
            set(tx, "Emma", true);
            truth.put(tx, "only names", true);
        }));
        story.passMillis(500);
        return sightOf(console.hawser().snapshot());
    }

    private Sight sightOf(Snapshot now) {
        return new Sight(
                Boolean.TRUE.equals(truth.get(now, "only names")),
                catchThrowable(() -> days.get(now, DAY)) instanceof MappingException);
    }

    private void change(Random random) {
        boolean adds = random.nextInt(3) == 0;
        List<String> changed = adds
                ? random.ints(random.nextBoolean() ? 1 : 40, 0, 100)
                        .mapToObj(day -> LocalDate.ofEpochDay(day).toString())
                        .toList()
                : storedDays.descendingSet().stream().skip(random.nextInt(2)).toList();
        changed.forEach(adds ? storedDays::add : storedDays::remove);
        boolean togglesName = random.nextInt(3) == 0;
        hasName ^= togglesName;
        Outcome<Void> outcome = story.await(office.hawser().runAsync(tx -> {
            changed.forEach(day -> set(tx, day, adds));
            if (togglesName) {
                set(tx, "Emma", hasName);
            }
            truth.put(tx, "only names", hasName && storedDays.isEmpty());
        }));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }

    private void set(Transaction tx, String key, boolean isPresent) {
        if (isPresent) {
            texts.put(tx, key, "x");
        } else {
            texts.delete(tx, key);
        }
    }
}
