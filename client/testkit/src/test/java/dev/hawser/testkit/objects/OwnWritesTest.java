package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Hawser;
import dev.hawser.Lease;
import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Draws the writes of one transaction. What it is then shown or refused must be as if each write had been a commit of its own. */
class OwnWritesTest extends TwoProcesses {
    private static final int SEEDS = Integer.getInteger("seeds", 150);

    private interface Story {
        void play(Random random, String name, Hawser process, Share share) throws Exception;
    }

    private void forEachSeed(Story story) throws Exception {
        try (Hawser stranger = cluster.connect()) {
            for (int seed = 0; seed < SEEDS; seed++) {
                boolean isOpen = seed % 2 == 0;
                story.play(
                        new Random(new Random(seed).nextLong()),
                        "seed" + seed,
                        isOpen ? us : stranger,
                        isOpen ? yard : stranger.remote(yard.name()));
            }
        }
    }

    /** Without an anchor, it removes the element. */
    private record ListEdit(String id, @Nullable String anchor) {
        static ListEdit draw(Random random) {
            List<String> ids = Stream.generate(() -> "e" + random.nextInt(5))
                    .distinct()
                    .limit(2)
                    .toList();
            return new ListEdit(ids.get(0), random.nextInt(3) == 0 ? null : ids.get(1));
        }

        void applyTo(SharedList<String> list, Transaction tx) {
            if (anchor == null) {
                list.remove(tx, id);
            } else {
                list.moveAfter(tx, id, anchor);
            }
        }

        void applyTo(List<String> model) {
            if ((anchor == null || model.contains(anchor)) && model.remove(id) && anchor != null) {
                model.add(model.indexOf(anchor) + 1, id);
            }
        }
    }

    @Test
    void aSliceIsOfTheListThatTheCommitLeaves() throws Exception {
        forEachSeed((random, name, process, share) -> {
            List<String> model = new ArrayList<>(List.of("e0", "e1", "e2", "e3", "e4"));
            SharedList<String> list = share.list(name, String.class);
            process.run(tx -> model.forEach(id -> list.append(tx, id, id)));
            ListEdit theirs = ListEdit.draw(random);
            List<ListEdit> ours = List.of(ListEdit.draw(random), ListEdit.draw(random));
            int from = random.nextInt(2);
            List<String> seen = new ArrayList<>();

            attempts(race(
                    process,
                    tx -> {
                        ours.forEach(edit -> edit.applyTo(list, tx));
                        seen.clear();
                        seen.addAll(list.slice(tx, from, 1).keySet());
                    },
                    tx -> theirs.applyTo(yard.list(name, String.class), tx)));

            theirs.applyTo(model);
            ours.forEach(edit -> edit.applyTo(model));
            assertThat(seen).as("%s: %s, then %s", name, theirs, ours).isEqualTo(model.subList(from, from + 1));
        });
    }

    /** Only HTTP deletes a counter, with the write that is used here. */
    @Test
    void aCounterKeepsItsBoundsAtEveryStep() throws Exception {
        forEachSeed((random, name, process, share) -> {
            int start = random.nextInt(10);
            SharedCounter counter = share.counter(name).bounded(0, 9);
            process.run(tx -> counter.set(tx, start));
            var delete = new Change.Delete(
                    CollectionKey.of(name, CollectionKind.COUNTER).prefix());
            List<Consumer<Transaction>> steps = new ArrayList<>();
            int value = start;
            boolean staysWithin = true;
            for (int step = 0; step < 3; step++) {
                int amount = random.nextInt(11) - 5;
                int kind = random.nextInt(4);
                steps.add(
                        switch (kind) {
                            case 0 -> tx -> Raw.writer(tx, share.name()).write(delete);
                            case 1 -> tx -> counter.set(tx, amount + 4);
                            default -> tx -> counter.add(tx, amount);
                        });
                value = kind == 0 ? 0 : amount + (kind == 1 ? 4 : value);
                staysWithin &= 0 <= value && value <= 9;
            }

            Outcome<?> outcome = process.runAsync(tx -> {
                        counter.add(tx, 0);
                        steps.forEach(step -> step.accept(tx));
                    })
                    .join();

            assertThat(outcome).as(name).isInstanceOf(staysWithin ? Outcome.Committed.class : Outcome.Aborted.class);
            assertThat(process.<Long>transact(counter::get)).as(name).isEqualTo(staysWithin ? value : start);
        });
    }

    @Test
    void aLeaseIsHeldFromItsAcquisitionToADelete() throws Exception {
        forEachSeed((random, name, process, share) -> {
            SharedMap<String, String> slots = share.map("slots", String.class);
            try (Lease<String> lease = process.lease(slots, name, Duration.ofHours(1))) {
                boolean isHeld = random.nextBoolean() && process.<Boolean>transact(tx -> lease.tryAcquire(tx, "a"));
                boolean isFilled = isHeld;
                List<Integer> steps = random.ints(3, 0, 3).boxed().toList();
                for (int step : steps) {
                    isHeld = step != 1 && (isHeld || (step == 0 && !isFilled));
                    isFilled = step != 1;
                }

                boolean wasShownAsHeld = process.transact(tx -> {
                    for (int step : steps) {
                        switch (step) {
                            case 0 -> lease.tryAcquire(tx, "b");
                            case 1 -> slots.delete(tx, name);
                            default -> slots.put(tx, name, "c");
                        }
                    }
                    return lease.isHeld(tx);
                });

                assertThat(List.of(wasShownAsHeld, process.<Boolean>transact(lease::isHeld)))
                        .as("%s: %s", name, steps)
                        .containsOnly(isHeld);
            }
        });
    }

    record OldBox(int weightKg) {}

    record NewBox(int weightKg, String owner) {}

    record OldVehicle(int id, @Nullable OldBox load) {}

    record NewVehicle(int id, @Nullable NewBox load) {}

    @Test
    void anUnknownFieldSurvivesWhereverUpdatesHaveMovedIt() throws Exception {
        forEachSeed((random, name, process, share) -> {
            SharedMap<Integer, NewVehicle> newer = yard.map(name, Integer.class, NewVehicle.class);
            var box = new NewBox(1, "Acme");
            them.run(tx ->
                    IntStream.range(0, 3).forEach(id -> newer.put(tx, id, new NewVehicle(id, id == 0 ? box : null))));
            SharedMap<Integer, OldVehicle> older = share.map(name, Integer.class, OldVehicle.class);
            int carrier = 1 + random.nextInt(2);
            int struck = random.nextInt(3);
            int stroke = random.nextInt(3);
            process.transact(tx -> older.require(tx, 0));

            Throwable refusal = catchThrowable(() -> process.run(tx -> {
                older.update(
                        tx, carrier, Update.set("load", older.require(tx, 0).load()));
                older.update(tx, 0, Update.set("load", null));
                switch (stroke) {
                    case 0 -> older.delete(tx, struck);
                    case 1 -> older.put(tx, struck, Records.asNew(new OldVehicle(struck, null)));
                    default -> older.update(tx, struck, Update.set("load", null));
                }
            }));

            assertThat(refusal instanceof MappingException)
                    .as("%s: %s", name, refusal)
                    .isEqualTo(struck == carrier);
            assertThat(them.transact(newer::values))
                    .as(name)
                    .extracting(NewVehicle::load)
                    .containsOnlyOnce(box);
        });
    }
}
