package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.KeyOccupiedException;
import dev.hawser.Outcome;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedQueue;
import dev.hawser.SharedSet;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CollectionsTest extends TwoProcesses {
    record Job(String crane, int minutes) {}

    private static final Job SHORT = new Job("C1", 5);

    @Test
    void setConflictsOnlyOnElementsThatWereRead() {
        SharedSet<String> held = yard.set("held", String.class);
        Consumer<Transaction> addUnlessB = tx -> held.add(tx, held.contains(tx, "b") ? "c" : "a");

        assertNoConflict(addUnlessB, tx -> held.add(tx, "z"));
        assertConflict(addUnlessB, tx -> held.add(tx, "b"));
        assertNoConflict(tx -> held.remove(tx, "z"), tx -> held.remove(tx, "z"));
        assertThat(held.elements(us.snapshot())).containsExactly("a", "b", "c");
    }

    @Test
    void addsDoNotConflictButAReadDoes() {
        SharedCounter moves = yard.counter("moves");
        assertNoConflict(tx -> moves.add(tx, 2), tx -> moves.add(tx, 3));
        assertConflict(tx -> moves.set(tx, moves.get(tx) * 10), tx -> moves.add(tx, 1));
        assertThat(moves.get(us.snapshot())).isEqualTo(60);
    }

    @Test
    void aCounterDoesNotWrapAround() throws Exception {
        SharedCounter serials = yard.counter("serials");
        us.run(tx -> serials.set(tx, Long.MAX_VALUE));

        assertAborted(us.runAsync(tx -> serials.add(tx, 1)).join(), AbortReason.OUT_OF_BOUNDS);
    }

    @Test
    void addsThatEachFitCommitThoughTheirSumIsBeyondALong() throws Exception {
        SharedCounter balance = yard.counter("balance");
        us.run(tx -> balance.set(tx, -10));

        us.run(tx -> {
            balance.add(tx, Long.MAX_VALUE);
            balance.add(tx, 10);
        });

        assertThat(balance.get(us.snapshot())).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void boundAdmitsExactlyAsManyAsFitAlsoAcrossShares() throws Exception {
        SharedCounter plugs = yard.counter("plugs").bounded(0, 10);
        SharedCounter plugged = berth.counter("plugged");
        List<CompletableFuture<Outcome<@Nullable Void>>> outcomes = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            outcomes.add((i % 2 == 0 ? us : them).runAsync(tx -> {
                plugs.add(tx, 1);
                plugged.add(tx, 1);
            }));
        }

        assertThat(outcomes.stream().map(CompletableFuture::join))
                .filteredOn(outcome -> !(outcome instanceof Outcome.Committed))
                .hasSize(30)
                .allSatisfy(outcome -> assertAborted(outcome, AbortReason.OUT_OF_BOUNDS));
        assertThat(us.<List<Long>>transact(tx -> List.of(plugs.get(tx), plugged.get(tx))))
                .containsExactly(10L, 10L);
    }

    @Test
    void boundCoversAllWritesOfOneTransaction() throws Exception {
        SharedCounter plugs = yard.counter("plugs").bounded(0, 10);
        List<Consumer<Transaction>> breaches = List.of(
                tx -> List.of(6, 6).forEach(amount -> plugs.add(tx, amount)),
                tx -> {
                    plugs.set(tx, 8);
                    plugs.add(tx, 3);
                },
                tx -> plugs.set(tx, 11),
                tx -> plugs.add(tx, Long.MIN_VALUE));
        breaches.forEach(breach -> assertAborted(us.runAsync(breach).join(), AbortReason.OUT_OF_BOUNDS));

        us.run(tx -> {
            plugs.set(tx, 8);
            plugs.add(tx, -8);
            plugs.add(tx, 10);
        });
        assertThat(plugs.get(us.snapshot())).isEqualTo(10);
    }

    @Test
    void queueKeepsCommitOrderAndProducersDisturbNobody() {
        SharedQueue<String> inbox = yard.queue("inbox", String.class);
        assertNoConflict(tx -> List.of("b", "c").forEach(item -> inbox.append(tx, item)), tx -> inbox.append(tx, "a"));
        assertThat(inbox.values(us.snapshot())).containsExactly("a", "b", "c");

        assertNoConflict(inbox::poll, tx -> inbox.append(tx, "d"));
        assertConflict(inbox::poll, inbox::poll);
        assertThat(inbox.values(us.snapshot())).containsExactly("d");
    }

    @Test
    void transactionMayPollItsOwnAppend() throws Exception {
        SharedQueue<String> inbox = yard.queue("inbox", String.class);
        String polled = us.transact(tx -> {
            inbox.append(tx, "a");
            inbox.append(tx, "b");
            return inbox.take(tx);
        });
        assertThat(polled).isEqualTo("a");
        assertThat(inbox.values(us.snapshot())).containsExactly("b");
    }

    @Test
    void waitingConsumersTakeEachValueOnce() throws Exception {
        SharedQueue<Integer> inbox = yard.queue("inbox", Integer.class);
        TransactionOptions patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(60));
        List<CompletableFuture<Outcome<Integer>>> takers = IntStream.range(0, 20)
                .mapToObj(i -> (i % 2 == 0 ? us : them).transactAsync(patient, inbox::take))
                .toList();
        IntStream.range(0, 20).forEach(i -> us.runAsync(tx -> inbox.append(tx, i)));

        Set<Integer> taken = new HashSet<>();
        for (CompletableFuture<Outcome<Integer>> taker : takers) {
            taken.add(taker.join().orThrow());
        }
        assertThat(taken).hasSize(20);
        assertThat(us.<Integer>transact(inbox::size)).isZero();
    }

    @Test
    void listEditsApplyToTheListAsTheLeaderFindsIt() throws Exception {
        SharedList<Job> jobs = jobs("a", "b", "c");
        assertNoConflict(tx -> jobs.moveBefore(tx, "c", "a"), tx -> jobs.insertAfter(tx, "a", "x", SHORT));
        assertThat(jobs.ids(us.snapshot())).containsExactly("c", "a", "x", "b");

        assertNoConflict(tx -> jobs.moveAfter(tx, "c", "b"), tx -> jobs.remove(tx, "b"));
        assertNoConflict(tx -> jobs.moveAfter(tx, "x", "c"), tx -> jobs.remove(tx, "x"));
        assertNoConflict(tx -> jobs.insertBefore(tx, "c", "y", SHORT), tx -> jobs.remove(tx, "c"));
        assertThat(jobs.entries(us.snapshot())).containsExactly(Map.entry("a", SHORT), Map.entry("y", SHORT));
    }

    @Test
    void valuesAndOrderDoNotConflictWithEachOther() throws Exception {
        SharedList<Job> jobs = jobs("a", "b");
        assertNoConflict(tx -> jobs.replace(tx, "a", new Job("C2", 5)), tx -> jobs.moveAfter(tx, "a", "b"));
        assertNoConflict(
                tx -> yard.counter("length").set(tx, jobs.ids(tx).size()),
                tx -> jobs.update(tx, "a", Update.set("minutes", 9)));
        assertThat(jobs.values(us.snapshot())).containsExactly(SHORT, new Job("C2", 9));

        assertConflict(tx -> jobs.replace(tx, "a", SHORT), tx -> jobs.remove(tx, "a"));
        assertThat(jobs.get(us.snapshot(), "a")).isNull();
    }

    @Test
    void randomListEditsMatchAPlainListInTheTransactionAndAfterIt() throws Exception {
        SharedList<Job> jobs = jobs();
        List<String> model = new ArrayList<>();
        for (int round = 0; round < 10; round++) {
            int seed = round;
            List<String> before = List.copyOf(model);
            us.run(tx -> {
                Random random = new Random(seed);
                model.clear();
                model.addAll(before);
                for (int edit = 0; edit < 100; edit++) {
                    editAtRandom(tx, jobs, model, random);
                    assertThat(jobs.ids(tx)).isEqualTo(model);
                }
            });
            assertThat(them.transact(jobs::entries).keySet()).containsExactlyElementsOf(model);
        }
    }

    private static void editAtRandom(Transaction tx, SharedList<Job> jobs, List<String> model, Random random) {
        String id = "job" + random.nextInt(40);
        String anchor = "job" + random.nextInt(3);
        int kind = random.nextInt(4);
        if (kind == 0) {
            jobs.remove(tx, id);
            model.remove(id);
        } else if (kind == 1) {
            jobs.moveBefore(tx, id, anchor);
            if (!id.equals(anchor) && model.contains(anchor) && model.remove(id)) {
                model.add(model.indexOf(anchor), id);
            }
        } else {
            if (model.remove(id)) {
                assertThatThrownBy(() -> jobs.insertAfter(tx, anchor, id, SHORT))
                        .isInstanceOf(KeyOccupiedException.class);
                jobs.remove(tx, id);
            }
            jobs.insertAfter(tx, anchor, id, SHORT);
            model.add(model.contains(anchor) ? model.indexOf(anchor) + 1 : model.size(), id);
        }
    }

    private SharedList<Job> jobs(String... ids) throws OutcomeUnknownException {
        SharedList<Job> jobs = berth.list("jobs", Job.class);
        us.run(tx -> Arrays.stream(ids).forEach(id -> jobs.append(tx, id, SHORT)));
        return jobs;
    }
}
