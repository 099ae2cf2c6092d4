package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Converters;
import dev.hawser.DroppedFields;
import dev.hawser.MappingException;
import dev.hawser.Records;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What an application's converters, constructors and sealed types do must not change what is stored or found. */
class OwnClassesTest extends TwoProcesses {
    /** Like the next, it has no {@code equals}. */
    static final class Seal {
        final String text;

        Seal(String text) {
            this.text = text;
        }
    }

    static final class Fee {
        final BigDecimal amount;

        Fee(BigDecimal amount) {
            this.amount = amount;
        }
    }

    @DroppedFields("owner")
    record StoredFee(BigDecimal amount) {}

    static {
        Converters.register(Seal.class, String.class, seal -> seal.text, Seal::new);
        Converters.register(Fee.class, StoredFee.class, fee -> new StoredFee(fee.amount), fee -> new Fee(fee.amount()));
    }

    @Test
    void aConvertedValueIsComparedAsItIsStored() throws Exception {
        record Box(Seal seal, Fee fee, int tier) {}
        SharedMap<String, Box> boxes = yard.map("boxes", Box.class);
        us.run(tx -> boxes.put(tx, "a", new Box(new Seal("S1"), new Fee(new BigDecimal("5.00")), 1)));

        us.run(tx -> boxes.update(tx, "a", Update.set("tier", 2).onlyIf("seal", new Seal("S1"))));
        assertAborted(
                us.runAsync(tx -> boxes.update(tx, "a", Update.set("tier", 3).onlyIf("seal", new Seal("S2"))))
                        .join(),
                AbortReason.GUARD_FAILED);
        assertThat(boxes.index(Box::seal).find(us.snapshot(), new Seal("S1"))).containsOnlyKeys("a");
        assertThat(boxes.index(Box::seal).find(us.snapshot(), new Seal("S2"))).isEmpty();
        assertThat(boxes.index(Box::fee).find(us.snapshot(), new Fee(BigDecimal.valueOf(5))))
                .containsOnlyKeys("a");
    }

    record StoredGrade(int level) {}

    /** Its lowest is a constant. */
    static final class Grade {
        static final Grade LOWEST = new Grade(0);

        final int level;

        Grade(int level) {
            this.level = level;
        }
    }

    @Test
    void anInstanceThatAConverterGivesAgainCarriesNoUnknownFields() throws Exception {
        record Signed(int level, @Nullable String by) {}
        Converters.register(
                Grade.class,
                StoredGrade.class,
                grade -> new StoredGrade(grade.level),
                stored -> stored.level() == 0 ? Grade.LOWEST : new Grade(stored.level()));
        var signed = yard.map("grades", Signed.class);
        var grades = yard.map("grades", Grade.class);
        us.run(tx -> {
            signed.put(tx, "lowest", new Signed(0, "Ada"));
            signed.put(tx, "high", new Signed(5, "Bo"));
            signed.put(tx, "unsigned", new Signed(0, null));
        });

        assertThatThrownBy(() -> grades.get(us.snapshot(), "lowest")).hasMessageContaining("a new instance");
        Grade high = grades.require(us.snapshot(), "high");
        assertThatThrownBy(() -> Records.with(high, "level", 0)).hasMessageContaining("a new instance");
        us.run(tx -> grades.put(tx, "copy", grades.require(tx, "unsigned")));

        assertThat(signed.get(us.snapshot(), "copy")).isEqualTo(new Signed(0, null));
    }

    @Test
    void aConvertersRecordCanDropAField() throws Exception {
        record Owned(BigDecimal amount, @Nullable String owner) {}
        us.run(tx -> yard.map("fees", Owned.class).put(tx, "a", new Owned(BigDecimal.ONE, "Acme")));

        us.run(tx -> yard.map("fees", Fee.class).put(tx, "a", new Fee(BigDecimal.TEN)));

        assertThat(yard.map("fees", Owned.class).get(us.snapshot(), "a")).isEqualTo(new Owned(BigDecimal.TEN, null));
    }

    sealed interface Job {
        @SuppressWarnings("NullAway") // It is not declared, as in many programs.
        record Lift(String number, String note) implements Job {
            Lift(String number) {
                this(number, null);
            }
        }

        record Pause(int minutes) implements Job {}
    }

    @Test
    void aChoiceMayBeReadAsItsOwnRecord() throws Exception {
        SharedMap<String, Job> jobs = yard.map("jobs", Job.class);
        SharedMap<String, Job.Lift> lifts = yard.map("jobs", Job.Lift.class);
        us.run(tx -> jobs.put(tx, "a", new Job.Lift("X")));

        us.run(tx -> lifts.put(tx, "b", lifts.require(tx, "a")));
        us.run(tx -> jobs.put(tx, "c", new Job.Pause(5)));

        assertThat(jobs.values(us.snapshot())).containsExactly(new Job.Lift("X"), new Job.Lift("X"), new Job.Pause(5));
    }

    record Slot(String block, int row) {}

    @Test
    void aKeyThatItsConstructorChangesIsNotListedAsAnother() throws Exception {
        record Capital(String block, int row) {
            Capital {
                block = block.toUpperCase(Locale.ROOT);
            }
        }
        us.run(tx -> List.of("A", "a")
                .forEach(block -> yard.map("slots", Slot.class, String.class).put(tx, new Slot(block, 1), block)));
        SharedMap<Capital, String> slots = yard.map("slots", Capital.class, String.class);

        assertThat(slots.scan(us.snapshot(), null, null, 1)).containsOnlyKeys(new Capital("A", 1));
        assertThatThrownBy(() -> slots.keys(us.snapshot()))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll("[a, 1]", "another entry");
        assertThatThrownBy(() -> slots.index(text -> text).findAny(us.snapshot(), "a"))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void keysThatAreEqualToTheProgramHideNoEntry() throws Exception {
        record Block(String block, int row) {
            @Override
            public boolean equals(Object other) {
                return other instanceof Block that && block.equals(that.block);
            }

            @Override
            public int hashCode() {
                return block.hashCode();
            }
        }
        SharedMap<Block, String> slots = yard.map("slots", Block.class, String.class);
        us.run(tx -> List.of(1, 2).forEach(row -> slots.put(tx, new Block("A", row), "X")));

        assertThatThrownBy(() -> slots.scan(us.snapshot(), null, null, 9)).hasMessageContaining("equals");
        assertThatThrownBy(() -> slots.index(text -> text).find(us.snapshot(), "X"))
                .hasMessageContaining("equals");
    }
}
