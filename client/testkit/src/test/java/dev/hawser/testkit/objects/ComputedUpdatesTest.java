package dev.hawser.testkit.objects;

import static dev.hawser.Expression.field;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.StoredAs;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ComputedUpdatesTest extends TwoProcesses {
    record Bare(String name) {}

    record Berthing(
            String name,
            short lifts,
            long total,
            double tilt,
            @Nullable BigDecimal fee,
            Optional<Instant> eta,
            @Nullable Duration stay) {}

    record Defaulted(String name, Long total) {
        Defaulted {
            total = Objects.requireNonNullElse(total, 10L);
        }
    }

    record Widened(String name, BigDecimal total) {}

    record Worded(String name, String total) {}

    record Renamed(
            String name,
            @StoredAs("total") long sum,
            @StoredAs("lifts") long total) {}

    private SharedMap<String, Berthing> calls;

    @BeforeEach
    void storeBareRecord() throws Exception {
        calls = yard.map("calls", Berthing.class);
        us.run(tx -> yard.map("calls", Bare.class).put(tx, "a", new Bare("Ada")));
    }

    @Test
    void aRenamedFieldIsReturnedUnderTheNameByWhichItWasAskedFor() throws Exception {
        SharedMap<String, Renamed> renamed = yard.map("calls", Renamed.class);
        Update update = Update.add("sum", 10).andAdd("total", 1).returning("sum", "total");

        UpdateResult blind = us.transact(tx -> renamed.update(tx, "a", update));
        UpdateResult afterRead = us.transact(tx -> {
            renamed.require(tx, "a");
            return renamed.update(tx, "a", update);
        });

        assertThat(List.of(blind, afterRead))
                .flatMap(result -> List.of(result.getLong("sum"), result.getLong("total")))
                .containsExactly(10L, 1L, 20L, 2L);
        assertThat(calls.require(us.snapshot(), "a").total()).isEqualTo(20);
    }

    @Test
    void stepsFollowEachOtherOnEveryType() throws Exception {
        Instant noon = Instant.parse("2027-01-08T12:00:00Z");

        UpdateResult result = update(Update.add("lifts", 2)
                .andSet("total", field("lifts").times(10).minus(1))
                .andSet("lifts", 7)
                .andMin("total", field("lifts").plus(field("total")))
                .andAdd("tilt", 0.5)
                .andSet("fee", field("fee").orElse(1).times(new BigDecimal("2.50")))
                .andMax("eta", noon)
                .andAdd("eta", Duration.ofHours(1))
                .andSet("stay", field("eta").minus(noon).times(3))
                .andSet("name", "Eve")
                .onlyIf("name", "Ada")
                .onlyIf(field("lifts").equalTo(0))
                .returning("total", "tilt", "fee", "stay"));

        assertThat(calls.get(us.snapshot(), "a"))
                .isEqualTo(new Berthing(
                        "Eve",
                        (short) 7,
                        19,
                        0.5,
                        new BigDecimal("2.50"),
                        Optional.of(noon.plusSeconds(3_600)),
                        Duration.ofHours(3)));
        assertThat(List.of(
                        result.getLong("total"),
                        result.getDouble("tilt"),
                        result.getDecimal("fee"),
                        result.getDuration("stay")))
                .hasToString("[19, 0.5, 2.50, PT3H]");
        assertThatThrownBy(() -> result.getLong("lifts")).hasMessageContaining("did not name it");
    }

    @Test
    void updatesOfOneObjectDoNotConflict() {
        Outcome<Boolean> outcome = race(
                tx -> {
                    calls.update(tx, "a", Update.add("total", 1));
                    calls.update(
                            tx,
                            "a",
                            Update.set("total", field("total").times(2))
                                    .onlyIf(field("total").greaterThan(5)));
                },
                tx -> them.open(yard.name()).map("calls", Berthing.class).update(tx, "a", Update.add("total", 5)));

        assertThat(((Outcome.Committed<?>) outcome).attempts()).isOne();
        assertThat(calls.require(us.snapshot(), "a").total()).isEqualTo(12);
    }

    @Test
    void aShareNeedNotBeOpen() throws Exception {
        yard.close();
        calls = us.remote(yard.name()).map("calls", Berthing.class);

        assertThat(update(Update.add("total", 3).returning("total")).getLong("total"))
                .isEqualTo(3);
        assertFails(Update.add("total", Long.MAX_VALUE), ArithmeticException.class, "overflows");
    }

    @Test
    void whatABodyThrowsRestsOnItsOwnUpdateOfAnObjectThatItFetchedLater() throws Exception {
        us.run(tx -> yard.map("calls", Widened.class).put(tx, "a", new Widened("Ada", new BigDecimal("5.00"))));
        yard.close();
        calls = us.remote(yard.name()).map("calls", Berthing.class);

        assertThatThrownBy(() -> us.run(tx -> {
                    calls.update(tx, "a", Update.add("total", 3));
                    throw new IllegalStateException(
                            "total " + calls.require(tx, "a").total());
                }))
                .hasMessage("total 8");
    }

    @Test
    void aBodySeesItsOwnUpdatesButNotTheirResults() throws Exception {
        Update add = Update.add("total", 4).returning("total", "fee");

        List<UpdateResult> results = us.transact(tx -> {
            UpdateResult blind = calls.update(tx, "a", add);
            assertThatThrownBy(() -> blind.getLong("total")).isInstanceOf(IllegalStateException.class);
            assertThat(calls.require(tx, "a").total()).isEqualTo(4);
            calls.put(tx, "b", calls.require(tx, "a"));
            return List.of(blind, calls.update(tx, "b", add));
        });

        assertThat(results).extracting(result -> result.getLong("total")).containsExactly(4L, 8L);
        assertThat(results).noneMatch(result -> result.has("fee"));
    }

    @Test
    void aConstructorsDefaultIsWhatIsComparedAndAddedTo() throws Exception {
        Update add = Update.add("total", 1).onlyIf(field("total").atLeast(10)).returning("total");

        UpdateResult result =
                us.transact(tx -> yard.map("calls", Defaulted.class).update(tx, "a", add));

        assertThat(result.getLong("total")).isEqualTo(11);
    }

    @Test
    void anAbsentObjectAndAComparisonWithNullAreFalseGuards() {
        assertThatThrownBy(() -> us.run(tx -> calls.update(tx, "b", Update.add("total", 1))))
                .hasMessageContaining("GUARD_FAILED");
        assertThatThrownBy(
                        () -> update(Update.add("total", 1).onlyIf(field("fee").notEqualTo(1))))
                .hasMessageContaining("GUARD_FAILED");
    }

    @Test
    void errorsAreExplainedAndCommitNothing() throws Exception {
        assertFails(Update.add("lifts", 40_000), ArithmeticException.class, "40000 overflows the short field 'lifts'");
        assertFails(
                Update.add("total", Long.MAX_VALUE).andAdd("total", 1), ArithmeticException.class, "plus 1 overflows");
        assertFails(Update.add("tilt", 1e308).andAdd("tilt", 1e308), ArithmeticException.class, "overflows");
        assertFails(Update.add("total", 0.5), MappingException.class, "'total' cannot take a value of type Double");
        assertFails(Update.add("eta", 5), MappingException.class, "Instant plus Long is not defined");
        assertFails(Update.add("name", 1), MappingException.class, "Berthing.name");
        assertFails(Update.add("total", "1"), MappingException.class, "the String 1");
        assertFails(Update.add("totl", 1), MappingException.class, "has no field totl");
        assertFails(Update.add("fee", 1), MappingException.class, "Use orElse");
        assertThat(calls.require(us.snapshot(), "a").total()).isZero();

        us.run(tx -> yard.map("calls", Worded.class).put(tx, "a", new Worded("Ada", "many")));
        assertFails(Update.add("total", 1), MappingException.class, "calls/a");
    }

    @Test
    void aTransactionHasALimitOfThem() {
        Function<Integer, Outcome<List<UpdateResult>>> adding = count -> us.tryTransact(
                TransactionOptions.DEFAULT,
                tx -> Stream.generate(() ->
                                calls.update(tx, "a", Update.add("total", 1).returning("total")))
                        .limit(count)
                        .toList());

        assertThat(adding.apply(4_097).toString()).contains("TOO_LARGE", "4,096 computed updates");
        var committed = (Outcome.Committed<List<UpdateResult>>) adding.apply(4_096);
        assertThat(committed.value().get(4_095).getLong("total")).isEqualTo(4_096);
    }

    private void assertFails(Update update, Class<?> type, String text) {
        assertThatThrownBy(() -> update(update)).isInstanceOf(type).hasMessageContaining(text);
    }

    private UpdateResult update(Update update) throws Exception {
        return us.transact(tx -> calls.update(tx, "a", update));
    }
}
