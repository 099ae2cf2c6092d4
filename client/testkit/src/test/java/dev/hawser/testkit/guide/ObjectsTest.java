package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Added;
import dev.hawser.Converters;
import dev.hawser.Hawser;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Update;
import dev.hawser.testkit.TestCluster;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;

/** Runs the samples of docs/objects.md. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ObjectsTest {
    private final TestCluster cluster = TestCluster.start();
    private final Hawser hawser = cluster.connect();
    private Share share;

    @BeforeEach
    void createShare(TestInfo test) {
        share = hawser.create(test.getTestMethod().orElseThrow().getName());
    }

    @AfterAll
    void stop() {
        hawser.close();
        cluster.close();
    }

    @Test
    void aRecordComesBackEqual() throws Exception {
        record Call(String vessel, Instant eta, List<String> berths, Optional<BigDecimal> fee) {}

        SharedMap<String, Call> calls = share.map("calls", Call.class);

        Call call = new Call("Ada", Instant.EPOCH, List.of("north"), Optional.of(BigDecimal.TEN));
        hawser.run(tx -> calls.put(tx, "1", call));
        assertThat(calls.get(hawser.snapshot(), "1")).isEqualTo(call);
    }

    @Test
    void aConvertedClassComesBack() throws Exception {
        Converters.register(Pattern.class, String.class, Pattern::pattern, Pattern::compile);

        SharedMap<String, Pattern> rules = share.map("rules", Pattern.class);
        hawser.run(tx -> rules.put(tx, "ours", Pattern.compile("MSK.*")));
        assertThat("MSKU1").matches(rules.require(hawser.snapshot(), "ours"));
    }

    sealed interface Job {
        record Lift(String container) implements Job {}

        record Pause(int minutes) implements Job {}

        record Unknown() implements Job {}
    }

    @Test
    void aSealedInterfaceComesBackAsItsRecord() throws Exception {
        SharedQueue<Job> jobs = share.queue("jobs", Job.class);
        hawser.run(tx -> jobs.append(tx, new Job.Lift("MSKU1")));

        assertThat(jobs.peek(hawser.snapshot())).isEqualTo(new Job.Lift("MSKU1"));
    }

    @Test
    void aRecordIsAKey() throws Exception {
        record Slot(String block, int row, int tier) {}

        SharedMap<Slot, String> slots = share.map("slots", Slot.class, String.class);
        hawser.run(tx -> slots.put(tx, new Slot("A", 12, 3), "MSKU1"));

        Map<Slot, String> row12 = slots.scan(hawser.snapshot(), new Slot("A", 12, 0), new Slot("A", 13, 0), 100);

        assertThat(row12).containsOnlyKeys(new Slot("A", 12, 3));
    }

    @Test
    void ownersStayWithTheirBoxes() throws Exception {
        record OldBox(String number, int weightKg) {}

        record NewBox(
                String number,
                int weightKg,
                @Added @Nullable String owner) {
            String ownerOrDefault() {
                return Objects.requireNonNullElse(owner, "Harborline");
            }
        }

        SharedMap<String, NewBox> newer = share.map("slots", NewBox.class);
        hawser.run(tx -> {
            newer.put(tx, "A-1", new NewBox("MSKU1", 1, "Acme"));
            newer.put(tx, "A-2", new NewBox("MSKU2", 2, "Bolt"));
        });

        assertThat(newer.require(hawser.snapshot(), "A-1").ownerOrDefault()).isEqualTo("Acme");

        SharedMap<String, OldBox> slots = share.map("slots", OldBox.class);

        // A swap. Each box was read, so it takes its own owner along.
        hawser.run(tx -> {
            OldBox first = slots.require(tx, "A-1");
            slots.put(tx, "A-1", slots.require(tx, "A-2"));
            slots.put(tx, "A-2", first);
        });

        // Two ways to change a field.
        hawser.run(tx -> slots.update(tx, "A-1", Update.set("weightKg", 9_000)));
        hawser.run(tx -> slots.put(tx, "A-1", Records.with(slots.require(tx, "A-1"), "weightKg", 8_500)));

        // A move with a change.
        hawser.run(tx -> {
            OldBox box = slots.require(tx, "A-1");
            slots.delete(tx, "A-1");
            slots.put(tx, "B-7", Records.with(box, "weightKg", 8_000));
        });

        // A new box in an empty slot, and one that replaces another, whose owner is dropped.
        hawser.run(tx -> slots.put(tx, "A-1", Records.asNew(new OldBox("TGHU3", 4_000))));
        hawser.run(tx -> slots.overwrite(tx, "A-2", new OldBox("TGHU4", 4_000)));

        assertThat(newer.entries(hawser.snapshot()))
                .containsExactly(
                        Map.entry("A-1", new NewBox("TGHU3", 4_000, null)),
                        Map.entry("A-2", new NewBox("TGHU4", 4_000, null)),
                        Map.entry("B-7", new NewBox("MSKU2", 8_000, "Bolt")));
    }
}
