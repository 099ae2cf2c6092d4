package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionAbortedException;
import dev.hawser.Update;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Draws an older and a newer version of a record, and edits one object with both, by every path. The model has the exact value of each
 * field. An edit changes just the field that it names, and an added field is stored just while it is not zero, false, empty or null.
 */
@SuppressWarnings("NullAway") // Null is one of the values.
public class RandomTypesTest extends TwoProcesses {
    private static final int SEEDS = Integer.getInteger("seeds", 40);

    public record Place(int berth) {}

    /** The first value is what a missing field is read as. */
    private record Kind(String type, String ownDefault, List<Object> values) {
        Kind(String type, String ownDefault, Object... values) {
            this(type, ownDefault, Arrays.asList(values));
        }
    }

    private static final Kind INT = new Kind("int", "%s == 0 ? 7 : %<s", 0, 1, -1, 5);
    private static final Kind WIDE = new Kind(
            "BigDecimal", "", new BigDecimal("0.0"), new BigDecimal("1.00"), BigDecimal.ONE, new BigDecimal("5.000"));

    private static final List<Kind> KINDS = List.of(
            INT,
            new Kind("long", "%s == 0 ? number.length() + 1 : %<s", 0L, 1L, -1L, Long.MAX_VALUE),
            new Kind("double", "%s == 0 ? 0.5 : %<s", 0d, 0.1, -0.1),
            new Kind("boolean", "true", false, true),
            new Kind("Integer", "%s == null ? 0 : %<s", null, 0, 1),
            new Kind("String", "%s == null ? number : %<s", null, "", "Acme"),
            new Kind("List<String>", "%s.isEmpty() ? List.of(\"S\") : %<s", List.of(), List.of(""), List.of("S")),
            new Kind("Optional<String>", "%s.or(() -> Optional.of(\"\"))", Optional.empty(), Optional.of("")),
            new Kind("java.time.DayOfWeek", "%s == null ? java.time.DayOfWeek.MONDAY : %<s", null, DayOfWeek.MONDAY),
            new Kind(Place.class.getCanonicalName(), "", null, new Place(0), new Place(1)));

    /** The older version lacks an added field. It reads any other as an int, under a name of its own. */
    private record Field(String name, Kind kind, boolean isAdded, boolean isAssigned) {
        String newer() {
            return (isAdded ? "@Added " : "") + kind.type + " " + name;
        }
    }

    @Test
    void everyPathGivesTheModelsObject(@TempDir Path folder) throws Exception {
        var source = new StringBuilder();
        IntStream.range(0, SEEDS).forEach(seed -> source.append(sourceOf(seed, draw(new Random(seed)))));
        var types = new GeneratedTypes(folder, source);
        try (Hawser stranger = cluster.connect()) {
            for (int seed = 0; seed < SEEDS; seed++) {
                new Story(seed, types.named("Old" + seed), types.named("New" + seed), stranger).play();
            }
        }
    }

    @Test
    void aDefaultOfItsOwnIsRefusedAtOnce(@TempDir Path folder) throws Exception {
        List<Kind> kinds =
                KINDS.stream().filter(kind -> !kind.ownDefault.isEmpty()).toList();
        var source = new StringBuilder();
        for (int i = 0; i < kinds.size(); i++) {
            source.append(
                    "public record R%d(String number, @Added %s f) { public R%1$d { Objects.requireNonNull(number); f = %s; } }\n"
                            .formatted(
                                    i,
                                    kinds.get(i).type,
                                    kinds.get(i).ownDefault.formatted("f")));
        }
        var types = new GeneratedTypes(folder, source);
        for (int i = 0; i < kinds.size(); i++) {
            Class<?> type = types.named("R" + i);
            assertThatThrownBy(() -> yard.map("boxes", type), kinds.get(i).type)
                    .isInstanceOf(MappingException.class)
                    .hasMessageContainingAll("R" + i + ".f", "fOrDefault()", "remove @Added");
        }
    }

    private static List<Field> draw(Random random) {
        List<Field> fields = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            boolean isAdded = i > 0 && random.nextInt(4) > 0;
            Kind kind = pick(isAdded ? KINDS : List.of(INT, WIDE), random);
            fields.add(new Field("f" + i, kind, isAdded, random.nextInt(4) == 0));
        }
        return fields;
    }

    private static String sourceOf(int seed, List<Field> fields) {
        return "public record Old%d(%s) {}\npublic record New%1$d(%s) { public New%1$d { %s } }\n"
                .formatted(
                        seed,
                        fields.stream()
                                .filter(field -> !field.isAdded)
                                .map(field -> "@StoredAs(\"%s\") int old%<s".formatted(field.name))
                                .collect(Collectors.joining(", ")),
                        fields.stream().map(Field::newer).collect(Collectors.joining(", ")),
                        fields.stream()
                                .filter(Field::isAssigned)
                                .map(field -> "%s = %<s;".formatted(field.name))
                                .collect(Collectors.joining()));
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    private final class Story {
        private final int seed;
        private final Random random;
        private final List<Field> fields;
        private final Class<Object> older;
        private final Class<Object> newer;
        private final Hawser stranger;
        private final String name;
        private final Map<String, Object> model = new HashMap<>();
        private final List<String> done = new ArrayList<>();

        Story(int seed, Class<Object> older, Class<Object> newer, Hawser stranger) {
            this.seed = seed;
            this.older = older;
            this.newer = newer;
            this.stranger = stranger;
            random = new Random(seed);
            fields = draw(random);
            name = "boxes" + seed;
        }

        void play() throws Exception {
            fields.forEach(field -> model.put(field.name, field.kind.values.get(0)));
            us.run(tx -> yard.map(name, newer).put(tx, "a", expected()));
            for (int step = 0; step < 25; step++) {
                boolean isOpen = random.nextBoolean();
                Hawser process = isOpen ? us : stranger;
                Share share = isOpen ? yard : stranger.remote(yard.name());
                Field field = pick(fields, random);
                if (!field.isAdded && random.nextBoolean()) {
                    editAsOlder(process, share.map(name, older), field);
                } else {
                    editAsNewer(process, share.map(name, newer), field);
                }
                check();
            }
        }

        /** A field that the older program leaves as it reads it keeps its scale. */
        private void editAsOlder(Hawser process, SharedMap<String, Object> boxes, Field field) throws Exception {
            int before = ((Number) model.get(field.name)).intValue();
            int given = random.nextInt(3);
            boolean computes = random.nextBoolean();
            int after = computes ? Math.max(before, given) : given;
            String own = "old" + field.name;
            done.add("older " + (computes ? "max " : "with ") + own + " " + given);
            process.run(tx -> {
                if (computes) {
                    boxes.update(tx, "a", Update.max(own, given));
                } else {
                    boxes.put(tx, "a", Records.with(boxes.require(tx, "a"), own, given));
                }
            });
            if (after != before) {
                model.put(field.name, field.kind.equals(WIDE) ? BigDecimal.valueOf(after) : (Object) after);
            }
        }

        private void editAsNewer(Hawser process, SharedMap<String, Object> boxes, Field field) throws Exception {
            Object value = pick(field.kind.values, random);
            Object before = model.put(field.name, value);
            int path = random.nextInt(5);
            done.add("newer path " + path + " " + field.name + " " + value);
            Update set = Update.set(field.name, value);
            if (path == 0) {
                process.run(tx -> boxes.put(tx, "a", expected()));
            } else if (path == 1) {
                process.run(tx -> boxes.put(tx, "a", Records.with(boxes.require(tx, "a"), field.name, value)));
            } else if (path == 2) {
                Field guarded = pick(fields, random);
                Object current = guarded.equals(field) ? before : model.get(guarded.name);
                Object wanted = guarded.isAdded && random.nextInt(3) == 0 ? null : pick(guarded.kind.values, random);
                boolean holds = Objects.equals(wanted, current)
                        || (wanted == null && Optional.empty().equals(current));
                done.add("if " + guarded.name + " is " + wanted);
                assertThat(commits(process, tx -> boxes.update(tx, "a", set.onlyIf(guarded.name, wanted))))
                        .as(this::toString)
                        .isEqualTo(holds);
                model.put(field.name, holds ? value : before);
            } else {
                boolean reads = random.nextBoolean();
                boolean computes = value instanceof Number && before != null && !field.kind.equals(WIDE);
                Update update = computes ? Update.max(field.name, value).andMin(field.name, value) : set;
                process.run(tx -> {
                    var unused = reads && boxes.containsKey(tx, "a");
                    boxes.update(tx, "a", update);
                });
            }
        }

        private boolean commits(Hawser process, Consumer<Transaction> body) throws Exception {
            try {
                process.run(body);
                return true;
            } catch (TransactionAbortedException aborted) {
                assertThat(aborted.reason()).isEqualTo(AbortReason.GUARD_FAILED);
                return false;
            }
        }

        private void check() throws Exception {
            assertThat(us.<Object>transact(tx -> yard.map(name, newer).require(tx, "a")))
                    .as(this::toString)
                    .isEqualTo(expected());
            byte[] object = Raw.reader(us.snapshot(), yard.name())
                    .get(CollectionKey.of(name, CollectionKind.STRING_MAP).keyOf("a"));
            assertThat(namesIn(object))
                    .as(this::toString)
                    .isEqualTo(fields.stream()
                            .filter(field ->
                                    !field.isAdded || !Objects.equals(model.get(field.name), field.kind.values.get(0)))
                            .map(Field::name)
                            .toList());
        }

        private List<String> namesIn(byte[] object) {
            List<String> names = new ArrayList<>();
            for (var in = new ByteReader(object); in.hasMore(); in.skipBytes()) {
                names.add(in.readString());
            }
            return names;
        }

        private Object expected() {
            return GeneratedTypes.build(newer, component -> model.get(component.getName()));
        }

        @Override
        public String toString() {
            return sourceOf(seed, fields) + done;
        }
    }
}
