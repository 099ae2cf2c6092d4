package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Two old processes edit one yard at random, one with the share open and one without. They are restarted now and then, and a new program
 * stores secrets between their snapshots and their commits. No secret may go except by {@code overwrite} or {@code discard}, none may reach
 * another record, and no record may be stored without its secret. The property {@code hawser.edits.seeds} says how many yards are tried.
 */
class NoFieldIsRemovedTest extends TwoProcesses {
    private static final int SEEDS = Integer.getInteger("hawser.edits.seeds", 12);
    private static final int EDITS_PER_SEED = 60;
    private static final List<String> KEYS = List.of("a", "b", "c", "d");

    /** A record whose id starts with this has its id as its secret. */
    private static final String MARK = "secret ";

    record Seal(String id, int state, @Nullable String secret) {}

    record Box(
            String id,
            int state,
            Seal seal,
            List<Seal> used,
            @Nullable String secret) {}

    private Random random = new Random(0);
    private String name = "";
    private int refused;
    private int refusedInARace;

    @Test
    void noOldWriteRemovesAFieldWithoutOverwriteOrDiscard() throws Exception {
        try (Hawser stranger = cluster.connect()) {
            List<Hawser> processes = List.of(us, stranger);
            for (int seed = 0; seed < SEEDS; seed++) {
                random = new Random(seed);
                name = "seed" + seed;
                List<BiConsumer<Transaction, List<String>>> programs = List.of();
                for (int edit = 0; edit < EDITS_PER_SEED; edit++) {
                    if (edit % 6 == 0) {
                        restock();
                        programs = List.of(
                                OldProgram.start(yard, name), OldProgram.start(stranger.remote(yard.name()), name));
                    }
                    int process = random.nextInt(2);
                    edit(processes.get(process), programs.get(process), name + ", edit " + edit);
                }
            }
        }
        System.out.printf(
                "%d edits, %d refused, %d of those in a race%n", SEEDS * EDITS_PER_SEED, refused, refusedInARace);
        assertThat(refused).isBetween(SEEDS * EDITS_PER_SEED / 10, SEEDS * EDITS_PER_SEED / 2);
        assertThat(refusedInARace).isGreaterThan(SEEDS);
    }

    private void edit(Hawser process, BiConsumer<Transaction, List<String>> program, String where) throws Exception {
        List<List<String>> steps = drawSteps();
        String key = steps.get(0).get(1);
        Box arrival = random.nextInt(3) == 0 ? box(2) : null;
        Set<String> kept = new HashSet<>(them.transact(this::secrets));
        boolean drops = OldProgram.DROPPING.contains(steps.get(0).get(0));
        if (drops) {
            kept.removeAll(them.transact(tx -> secretsIn(Stream.ofNullable(boxes().get(tx, key)))));
        }
        boolean[] hasRaced = {false};
        try {
            process.tryTransact(TransactionOptions.DEFAULT, tx -> {
                steps.forEach(step -> program.accept(tx, step));
                if (arrival != null && !hasRaced[0]) {
                    hasRaced[0] = true;
                    CompletableFuture.supplyAsync(() -> them.runAsync(theirs -> bring(theirs, key, arrival)))
                            .join()
                            .join();
                    kept.addAll(drops ? Set.of() : secretsIn(Stream.of(arrival)));
                }
                return true;
            });
        } catch (MappingException refusal) {
            assertThat(steps)
                    .as("%s: %s", where, refusal)
                    .anyMatch(step -> !OldProgram.SAFE.contains(step.get(0)) && !drops);
            refused++;
            refusedInARace += hasRaced[0] ? 1 : 0;
        }
        assertThat(them.transact(this::secrets)).as("%s: %s", where, steps).containsAll(kept);
    }

    private List<List<String>> drawSteps() {
        int kind = random.nextInt(10);
        List<List<String>> steps = new ArrayList<>();
        for (int left = kind == 0 ? 1 : 1 + random.nextInt(2); left > 0; left--) {
            List<String> edits =
                    kind == 0 ? OldProgram.DROPPING : random.nextBoolean() ? OldProgram.SAFE : OldProgram.RISKY;
            steps.add(List.of(pick(edits), pick(KEYS), pick(KEYS)));
        }
        return steps;
    }

    /** The new program sets aside what was there, so that it removes no secret itself. */
    private void bring(Transaction tx, String key, Box arrival) {
        boxes().moveTo(tx, key, boxes(), UUID.randomUUID().toString());
        boxes().put(tx, key, arrival);
    }

    private void restock() throws Exception {
        List<Box> arrivals =
                Stream.generate(() -> box(8)).limit(KEYS.size() + 1).toList();
        String id = pick(KEYS);
        them.run(tx -> {
            for (int i = 1; i < KEYS.size(); i++) {
                bring(tx, KEYS.get(i), arrivals.get(i));
            }
            yard.queue(name, Box.class).append(tx, arrivals.get(0));
            if (yard.list(name, Box.class).get(tx, id) == null) {
                yard.list(name, Box.class).append(tx, id, arrivals.get(KEYS.size()));
            }
        });
    }

    private Set<String> secrets(ReadContext now) {
        return secretsIn(Stream.of(
                        boxes().values(now),
                        yard.list(name, Box.class).values(now),
                        yard.queue(name, Box.class).values(now))
                .flatMap(List::stream));
    }

    private static Set<String> secretsIn(Stream<Box> boxes) {
        return boxes.flatMap(box ->
                        Stream.concat(Stream.of(new Seal(box.id(), 0, box.secret()), box.seal()), box.used().stream()))
                .filter(record -> {
                    assertThat(record.secret()).as(record.id()).isEqualTo(secretOf(record.id()));
                    return record.secret() != null;
                })
                .map(Seal::id)
                .collect(Collectors.toSet());
    }

    /** One of so many records in it has a secret. */
    private Box box(int rarity) {
        String id = id(rarity);
        return new Box(id, 0, seal(rarity), List.of(seal(rarity)), secretOf(id));
    }

    private Seal seal(int rarity) {
        String id = id(rarity);
        return new Seal(id, 0, secretOf(id));
    }

    private String id(int rarity) {
        return (random.nextInt(rarity) == 0 ? MARK : "") + random.nextLong();
    }

    private static @Nullable String secretOf(String id) {
        return id.startsWith(MARK) ? id : null;
    }

    private SharedMap<String, Box> boxes() {
        return yard.map(name, Box.class);
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
