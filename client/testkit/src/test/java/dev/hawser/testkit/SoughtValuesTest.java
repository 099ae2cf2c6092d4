package dev.hawser.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Added;
import dev.hawser.Converters;
import dev.hawser.FeedChange;
import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.Outcome;
import dev.hawser.Share;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What has been stored is found by the input that stored it. */
class SoughtValuesTest {
    private static final TestCluster CLUSTER = TestCluster.start();
    private final Hawser hawser = CLUSTER.connect();

    sealed interface Place {}

    sealed interface OnLand extends Place {}

    record Slot(int row) implements OnLand {}

    record Bay(int row) implements Place {}

    record Box(Place place, OnLand stack, Slot home) {}

    record Visit(UUID id, String gate) {}

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"place", "stack", "home"})
    void aRecordOfASealedTypeIsFoundHoweverItsFieldIsDeclared(String field) throws Exception {
        var boxes = hawser.create(field).map("boxes", Box.class);
        hawser.run(tx -> {
            boxes.put(tx, "a", new Box(new Slot(1), new Slot(1), new Slot(1)));
            boxes.put(tx, "b", new Box(new Bay(1), new Slot(2), new Slot(2)));
        });
        hawser.admin(
                "create-index",
                "{\"name\":\"%1$s\",\"pattern\":\"%1$s\",\"map\":\"boxes\",\"field\":\"%1$s\"}".formatted(field));

        assertThat(hawser.find(field, new Slot(1))).hasSize(1);
        assertThat(hawser.findAsync(field, new Slot(1)).join()).hasSize(1);
    }

    enum Crane {
        QUAY {}
    }

    interface Code {
        String text();
    }

    @Test
    void aValueIsFoundWhateverItsOwnClassIs() throws Exception {
        Converters.register(Code.class, String.class, Code::text, text -> () -> text);
        record Shift(ZoneId zone, Code code) {}
        var shifts = hawser.create("shifts").map("shifts", Crane.class, Shift.class);
        hawser.run(tx -> shifts.put(tx, Crane.QUAY, new Shift(ZoneId.of("Europe/Oslo"), () -> "A")));
        createIndex("shifts", "zone");
        createIndex("shifts", "code");

        assertThat(hawser.find("zone", ZoneId.of("Europe/Oslo"))).hasSize(1);
        assertThat(hawser.find("code", (Code) () -> "A")).hasSize(1);
        assertThat(hawser.history(HistoryQuery.of("shifts").collection("shifts").key(Crane.QUAY)))
                .hasSize(1);
    }

    @Test
    void aMatchGivesItsKeyOnlyInTheNotedOrder() throws Exception {
        record Cell(int row, int tier) {}
        record Reordered(int tier, int row) {}
        record Load(String number) {}
        for (int i = 0; i < 40; i++) {
            var cells = hawser.create("cells/" + i).map("cells", Cell.class, Load.class);
            hawser.run(tx -> cells.put(tx, new Cell(12, 3), new Load("X")));
        }
        createIndex("cells", "number");

        try (Hawser clerk = CLUSTER.connect()) {
            assertThat(clerk.find("number", "X")).hasSize(40).allSatisfy(match -> {
                assertThat(match.key(Cell.class)).isEqualTo(new Cell(12, 3));
                assertThatThrownBy(() -> match.key(Reordered.class)).hasMessageContaining("Restore the order");
            });
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/an-index-misses-an-added-field-at-zero.md")
    void anAddedFieldIsFoundAtZero() throws Exception {
        record Stacked(String number, @Added int tier) {}
        var stacks = hawser.create("stacks").map("stacks", Stacked.class);
        hawser.run(tx -> stacks.put(tx, "a", new Stacked("X", 0)));
        createIndex("stacks", "tier");

        assertThat(hawser.find("tier", 0)).hasSize(1);
    }

    private void createIndex(String map, String field) {
        hawser.admin(
                "create-index",
                "{\"name\":\"%2$s\",\"pattern\":\"%1$s*\",\"map\":\"%1$s\",\"field\":\"%2$s\"}".formatted(map, field));
    }

    @Test
    void aNumberIsOneValueWhateverItsTypeAndScale() throws Exception {
        record Whole(int kg) {}
        record Exact(BigDecimal kg) {}
        var whole = hawser.create("kg/whole").map("boxes", Whole.class);
        var exact = hawser.create("kg/exact").map("boxes", Exact.class);
        hawser.run(tx -> {
            whole.put(tx, "a", new Whole(5));
            exact.put(tx, "b", new Exact(new BigDecimal("5.00")));
            exact.put(tx, "c", new Exact(new BigDecimal("0.10")));
            exact.put(tx, "d", new Exact(new BigDecimal("0.10000000000000000001")));
        });
        hawser.admin(
                "create-index",
                "{\"name\":\"kg\",\"pattern\":\"kg/*\",\"map\":\"boxes\",\"field\":\"kg\",\"unique\":true}");

        assertThat(hawser.find("kg", new BigDecimal("5.0"))).hasSize(2);
        assertThat(hawser.find("kg", 0.1)).hasSize(1);
        assertThat(hawser.admin("status", "{}")).contains("the unique index 'kg' has older entries");
        assertThat(hawser.runAsync(tx -> exact.put(tx, "e", new Exact(new BigDecimal("5"))))
                        .join())
                .isInstanceOfSatisfying(
                        Outcome.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.DUPLICATE));
        var open = hawser.open("kg/exact").map("boxes", Exact.class);
        assertThat(open.index(Exact::kg).find(hawser.snapshot(), new BigDecimal("5")))
                .containsOnlyKeys("b");
        assertThat(open.index(box -> box).find(hawser.snapshot(), new Exact(new BigDecimal("0.1"))))
                .containsOnlyKeys("c");
    }

    @Test
    void alsoIfOneIndexCoversFieldsOfBothDeclarations() throws Exception {
        record Anywhere(Place place) {}
        record Stacked(Slot place) {}
        var boxes = hawser.create("both/port").map("boxes", Anywhere.class);
        var stacked = hawser.create("both/yard").map("boxes", Stacked.class);
        hawser.run(tx -> {
            boxes.put(tx, "a", new Anywhere(new Slot(1)));
            stacked.put(tx, "b", new Stacked(new Slot(1)));
        });
        hawser.admin(
                "create-index", "{\"name\":\"both\",\"pattern\":\"both/*\",\"map\":\"boxes\",\"field\":\"place\"}");

        assertThat(hawser.find("both", new Slot(1))).hasSize(2);
    }

    @Test
    void theHistoryTakesAUuidInCapitalsButTellsStringsApart() throws Exception {
        String text = "123e4567-e89b-12d3-a456-426614174000";
        String capitals = text.toUpperCase(Locale.ROOT);
        Share share = hawser.create("gate");
        hawser.run(tx -> {
            share.map("byId", UUID.class, Integer.class).put(tx, UUID.fromString(text), 1);
            share.map("byText", Integer.class).put(tx, text, 1);
            share.map("byVisit", Visit.class, Integer.class).put(tx, new Visit(UUID.fromString(text), "n"), 1);
        });

        assertThat(collectionsWith(capitals)).containsExactly("byId");
        assertThat(collectionsWith("[" + capitals + ", n]")).containsExactly("byVisit");
        assertThat(collectionsWith("[" + capitals + ", N]")).isEmpty();
    }

    @Test
    @SuppressWarnings("deprecation") // Only the constructor makes such a locale in Java 17.
    void aLocaleThatWouldNotComeBackIsRefused() {
        var locales = hawser.create("office").map("locales", Locale.class);

        assertThatThrownBy(() -> hawser.run(tx -> locales.put(tx, "ann", new Locale("en_US"))))
                .hasMessageContaining("en_us");
    }

    private List<String> collectionsWith(String key) {
        return hawser.history(HistoryQuery.of("gate").key(key))
                .flatMap(commit -> commit.changes().stream())
                .map(FeedChange::collection)
                .toList();
    }
}
