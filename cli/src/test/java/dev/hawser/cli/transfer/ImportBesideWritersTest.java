package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.cli.transfer.Conflicts.Rule;
import dev.hawser.cli.transfer.TappedImport.Fate;
import dev.hawser.testkit.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws a yard, a file, options, an application's swaps, moves and deletes, and kills. The import must change the yard at one point in the
 * order of commits, as its options allow at that point, or not at all. The property {@code import.seeds} asks for more seeds.
 */
class ImportBesideWritersTest {
    private static final int SLOTS = 8;

    /** So many bays take several steps. The slots' name sorts between those of the two maps that hold them. */
    private static final int BAYS = 6;

    private static final List<String> BAY_MAPS = List.of("bays", "wharves");
    private static final String PADDING = "x".repeat(TappedImport.SMALL_COMMIT / 5);
    private static final TestCluster CLUSTER = TestCluster.start(1);
    private static final Hawser HAWSER = CLUSTER.connect();

    private final Random random = new Random(0);
    private final List<Share> shares = new ArrayList<>();

    /** The boxes by places such as "1/5", for the second share's slot 5. */
    private Map<String, String> yard = new TreeMap<>();

    private final Map<String, String> file = new TreeMap<>();
    private final List<String> takenBays = new ArrayList<>();
    private Rule rule = Rule.REFUSE;
    private boolean adds;
    private boolean hasTakenEffect;

    /** Whether the yard has been one that the import had no need to change. */
    private boolean wasNeedless;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("import.seeds", 60));
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itTakesEffectAtOnePointOrNotAtAll(int seed, @TempDir Path folder) throws Exception {
        random.setSeed(new SplittableRandom(seed).nextLong());
        rule = random.nextBoolean() ? Rule.OVERWRITE : Rule.values()[random.nextInt(2)];
        boolean inSteps = random.nextInt(3) == 0;
        adds = inSteps || random.nextBoolean();
        drawYardAndFile(seed);
        List<String> lines = lines(inSteps);

        Throwable end;
        int runs = 0;
        do {
            int killed = runs++ < 2 && random.nextBoolean() ? random.nextInt(inSteps ? 5 : 1) : -1;
            Fate death = random.nextBoolean() ? Fate.IS_LOST : Fate.LOSES_ITS_ANSWER;
            var run = new TappedImport(
                    CLUSTER,
                    folder,
                    number -> {
                        play();
                        return number == killed ? death : Fate.ARRIVES;
                    },
                    this::play);
            end = catchThrowable(() -> run.load(lines, new Conflicts(rule, adds), false, inSteps));
            play();
        } while (String.valueOf(end).contains("killed"));

        if (end == null || String.valueOf(end).contains("imported before")) {
            assertThat(hasTakenEffect || wasNeedless).as("it has taken effect").isTrue();
            takeBays();
            assertThat(takenBays).hasSize(inSteps ? BAYS : 0).doesNotHaveDuplicates();
        } else {
            assertThat(end).hasMessageMatching(".*Give --(add|overwrite).*");
            assertThat(hasTakenEffect)
                    .as("it was refused, and has taken effect")
                    .isFalse();
            assertThat(takenBays).isEmpty();
        }
        shares.forEach(Share::close);
    }

    private void drawYardAndFile(int seed) throws Exception {
        for (int share = 0; share < 2; share++) {
            shares.add(HAWSER.create("yard/" + seed + "/" + share));
            for (int slot = 0; slot < SLOTS - 2; slot++) {
                yard.put(share + "/" + slot, "box " + yard.size());
            }
        }
        HAWSER.run(tx -> yard.keySet().forEach(place -> store(tx, place)));
        file.putAll(yard);
        for (int edits = random.nextInt(3); edits > 0; edits--) {
            swap(file, anyPlace(), anyPlace());
        }
    }

    private List<String> lines(boolean hasBays) {
        String line = "{'share':'%s','collection':'%s','key':'%s','value':'%s'}";
        List<String> lines = new ArrayList<>();
        file.forEach((place, box) -> lines.add(line.formatted(shareOf(place).name(), "slots", place, box)));
        for (int bay = 0; hasBays && bay < BAYS; bay++) {
            lines.add(line.formatted(shares.get(bay / 4).name(), BAY_MAPS.get(bay % 2), bay, PADDING));
        }
        return lines;
    }

    /** Judges what the import has done since the last call, and then has the application write. */
    private void play() {
        Map<String, String> found = new TreeMap<>();
        commit(tx -> {
            found.clear();
            shares.forEach(
                    share -> found.putAll(share.map("slots", String.class).entries(tx)));
        });
        if (!found.equals(yard)) {
            assertThat(hasTakenEffect)
                    .as("it changes %s again, to %s", yard, found)
                    .isFalse();
            assertThat(found).as("%s with the file %s", yard, file).isEqualTo(imported());
            hasTakenEffect = true;
            yard = found;
        }
        takeBays();
        if (random.nextBoolean()) {
            String one = anyPlace();
            String other = anyPlace();
            swap(yard, one, other);
            if (random.nextInt(4) == 0) {
                yard.remove(one);
            }
            commit(tx -> List.of(one, other).forEach(place -> store(tx, place)));
        }
        wasNeedless |= yard.equals(imported());
    }

    /** Returns the yard after an import at this point, or null if that must be refused. */
    private @Nullable Map<String, String> imported() {
        Map<String, String> after = new TreeMap<>(yard);
        for (Map.Entry<String, String> wanted : file.entrySet()) {
            String held = yard.get(wanted.getKey());
            if (held == null ? !adds : rule == Rule.REFUSE && !held.equals(wanted.getValue())) {
                return null;
            } else if (held == null || rule == Rule.OVERWRITE) {
                after.put(wanted.getKey(), wanted.getValue());
            }
        }
        return after;
    }

    private void takeBays() {
        List<String> taken = new ArrayList<>();
        commit(tx -> {
            taken.clear();
            for (Share share : shares) {
                for (String name : BAY_MAPS) {
                    SharedMap<String, String> bays = share.map(name, String.class);
                    for (String key : bays.keys(tx)) {
                        bays.delete(tx, key);
                        taken.add(key);
                    }
                }
            }
        });
        takenBays.addAll(taken);
    }

    private static void commit(Consumer<Transaction> body) {
        HAWSER.runAsync(body).join();
    }

    private void store(Transaction tx, String place) {
        SharedMap<String, String> slots = shareOf(place).map("slots", String.class);
        String box = yard.get(place);
        if (box != null) {
            slots.put(tx, place, box);
        } else if (slots.get(tx, place) != null) {
            slots.delete(tx, place);
        }
    }

    private static void swap(Map<String, String> boxes, String one, String other) {
        String first = boxes.get(one);
        String second = boxes.get(other);
        boxes.compute(one, (place, box) -> second);
        boxes.compute(other, (place, box) -> first);
    }

    private String anyPlace() {
        return random.nextInt(2) + "/" + random.nextInt(SLOTS);
    }

    private Share shareOf(String place) {
        return shares.get(place.charAt(0) - '0');
    }
}
