package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Share;
import dev.hawser.testkit.TestCluster;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * An old program moves, swaps and rebuilds at random in one yard, and a new program does the same in an equal one. Each edit by the old
 * one must throw, or leave the yards equal. It is refused for a removal exactly if it drops a record with unknown parts. The property {@code hawser.edits.seeds} says how many yards are tried.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RandomEditsTest {
    private static final int SEEDS = Integer.getInteger("hawser.edits.seeds", 12);
    private static final int EDITS_PER_SEED = 40;

    interface Newer {
        enum Status {
            EMPTY,
            LOADED,
            HELD,
            DAMAGED
        }

        record Seal(String id, int state, @Nullable String sealer) {}

        sealed interface Job {
            record Lift(String id, int state, @Nullable String crane) implements Job {}

            record Scan(String id, int state) implements Job {}
        }

        record Box(
                String id,
                int state,
                Status status,
                Job job,
                Seal seal,
                Optional<Seal> spare,
                List<Seal> used,
                Set<Seal> loose,
                Map<Seal, Integer> checks,
                @Nullable String owner) {}
    }

    interface Plain {
        enum Status {
            EMPTY,
            LOADED,
            UNKNOWN
        }

        record Seal(String id, int state) {}

        sealed interface Job {
            record Lift(String id, int state) implements Job {}

            record Unknown() implements Job {}
        }

        record Box(
                String id,
                int state,
                Status status,
                Job job,
                Seal seal,
                Optional<Seal> spare,
                List<Seal> used,
                Set<Seal> loose,
                Map<Seal, Integer> checks) {}
    }

    private final TestCluster cluster = TestCluster.start();
    private final Hawser hawser = cluster.connect();
    private final List<Share> shares = List.of(hawser.create("yard"), hawser.create("ship"));

    @AfterAll
    void stop() {
        hawser.close();
        cluster.close();
    }

    @Test
    void anEditThatCommitsLeavesWhatTheNewProgramWouldHave() throws Exception {
        assertThat(editsThatCommit(Plain.Box.class)).isGreaterThan(SEEDS * EDITS_PER_SEED / 10);
    }

    private int editsThatCommit(Class<?> oldType) throws Exception {
        String name = oldType.getEnclosingClass().getSimpleName();
        int refused = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var older = new RandomEditor(hawser, shares, name + "-old" + seed, oldType);
            var judge = new RandomEditor(hawser, shares, name + "-old" + seed, Newer.Box.class);
            var newer = new RandomEditor(hawser, shares, name + "-new" + seed, Newer.Box.class);
            var random = new Random(seed);
            List<Newer.Box> boxes =
                    random.ints(8).mapToObj(RandomEditsTest::box).toList();
            judge.stock(boxes);
            newer.stock(boxes);
            for (int edit = 0; edit < EDITS_PER_SEED; edit++) {
                long choices = random.nextLong();
                String where = "seed " + seed + ", edit " + edit;
                boolean drops = dropsAnExtendedRecord(newer.rehearse(choices));
                try {
                    older.edit(choices);
                    assertThat(drops).as("%s commits a removal", where).isFalse();
                    newer.edit(choices);
                } catch (MappingException refusal) {
                    boolean isOfARemoval = String.valueOf(refusal.getMessage()).contains("transaction removes");
                    assertThat(isOfARemoval ? drops : older.mayBeRefused())
                            .as("%s: %s", where, refusal)
                            .isTrue();
                    refused++;
                }
                assertThat(judge.contents()).as(where).isEqualTo(newer.contents());
            }
        }
        System.out.printf("%d edits, %d refused%n", SEEDS * EDITS_PER_SEED, refused);
        return SEEDS * EDITS_PER_SEED - refused;
    }

    /** The first rule: each record with unknown parts that goes is stored again, as it was or as a changed copy. */
    private static boolean dropsAnExtendedRecord(RandomEditor.Rehearsal edit) {
        Map<Object, Object> originals = new HashMap<>();
        UnaryOperator<Object> origin = record ->
                Stream.iterate(record, Objects::nonNull, originals::get).reduce(record, (copy, its) -> its);
        for (Map.Entry<Object, Object> copy : edit.copies) {
            Object one = origin.apply(copy.getKey());
            Object other = origin.apply(copy.getValue());
            if (!one.equals(other)) {
                originals.put(one, other);
            }
        }
        Map<Object, Integer> owed = new HashMap<>();
        recordsIn(edit.before).forEach(record -> owed.merge(origin.apply(record), 1, Integer::sum));
        recordsIn(edit.after).forEach(record -> owed.merge(origin.apply(record), -1, Integer::sum));
        return recordsIn(edit.before)
                .anyMatch(record -> isExtended(record) && owed.getOrDefault(origin.apply(record), 0) > 0);
    }

    private static Stream<Object> recordsIn(List<Object> boxes) {
        return boxes.stream()
                .map(Newer.Box.class::cast)
                .flatMap(box -> Stream.of(
                                List.of(box, box.job(), box.seal()),
                                box.spare().stream().toList(),
                                box.used(),
                                box.loose(),
                                box.checks().keySet())
                        .<Object>flatMap(Collection::stream));
    }

    private static boolean isExtended(Object record) {
        if (record instanceof Newer.Box box) {
            return box.owner() != null || box.status().compareTo(Newer.Status.LOADED) > 0;
        } else if (record instanceof Newer.Seal seal) {
            return seal.sealer() != null;
        }
        return !(record instanceof Newer.Job.Lift lift) || lift.crane() != null;
    }

    private static Newer.Box box(int seed) {
        var random = new Random(seed);
        String id = "box" + seed;
        return new Newer.Box(
                id,
                0,
                Newer.Status.values()[random.nextInt(random.nextInt(3) == 0 ? 4 : 2)],
                random.nextInt(6) == 0 ? new Newer.Job.Scan(id, 0) : new Newer.Job.Lift(id, 0, sometimes(random)),
                seal(random),
                Optional.of(seal(random)),
                List.of(seal(random), seal(random)),
                Set.copyOf(List.of(seal(random), seal(random))),
                Map.of(seal(random), 1),
                sometimes(random));
    }

    private static Newer.Seal seal(Random random) {
        return new Newer.Seal("seal" + random.nextLong(), 0, sometimes(random));
    }

    private static @Nullable String sometimes(Random random) {
        return random.nextBoolean() ? "only the new version knows " + random.nextInt(1_000) : null;
    }
}
