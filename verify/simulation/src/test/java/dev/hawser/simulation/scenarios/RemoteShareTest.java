package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.MappingException;
import dev.hawser.Outcome;
import dev.hawser.Records;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A process uses shares that it has not opened. */
class RemoteShareTest {
    record Job(Ref<Integer> weight) {}

    record OldCargo(String bill, int weightKg) {}

    record NewCargo(String bill, int weightKg, String hazard) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient owner = story.connect();
    private final SimulatedClient stranger = story.cluster.newClient(0);
    private final Share remote = story.await(stranger.findRemote("share0"));

    @Test
    void readsPagesInBothDirectionsWithItsOwnWritesOnTop() {
        run(
                owner,
                tx -> IntStream.range(0, 20_000)
                        .forEach(key -> numbers(owner.share("share0")).put(tx, key, key)));

        List<Object> seen = commit(stranger, tx -> {
            numbers(remote).delete(tx, 11);
            numbers(remote).delete(tx, 19_999);
            return List.of(
                    List.copyOf(numbers(remote).scan(tx, 10, null, 3).keySet()),
                    List.copyOf(numbers(remote).scanBackwards(tx, null, null, 2).keySet()),
                    numbers(remote).size(tx));
        });

        assertThat(seen).containsExactly(List.of(10, 12, 13), List.of(19_998, 19_997), 19_998);
        assertThat(stranger.hawser().snapshot().shares()).isEmpty();
    }

    @Test
    void aReadWithTheWrongTypeOfKeyThrows() {
        run(owner, tx -> {
            numbers(owner.share("share0")).put(tx, 7, 1);
            owner.share("share0").set("tags", String.class).add(tx, "cold");
        });
        SharedMap<String, Integer> wrong = remote.map("numbers", Integer.class);

        assertThat(List.<Consumer<Transaction>>of(
                        tx -> wrong.put(tx, "7", Objects.requireNonNullElse(wrong.get(tx, "7"), 0)),
                        wrong::size,
                        tx -> wrong.scanBackwards(tx, "1", "9", 5)))
                .allSatisfy(body -> assertThat(failureOf(body))
                        .isInstanceOf(MappingException.class)
                        .hasMessageContaining("numbers/7"));
        assertThat(failureOf(tx -> remote.set("tags", Long.class).contains(tx, 1L)))
                .hasMessageContaining("tags/cold");
        assertThat(failureOf(tx -> remote.set("tags", LocalDate.class).contains(tx, LocalDate.EPOCH)))
                .hasMessageContaining("tags/cold is no LocalDate");
        assertThat(story.<Throwable>await(
                        stranger.hawser().fetchAsync(wrong::keys).handle((keys, failure) -> failure)))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void soDoesABlindWriteAlsoAfterOneThatFoundTheMapEmpty() {
        SharedMap<String, Integer> wrong = remote.map("numbers", Integer.class);
        run(stranger, tx -> wrong.delete(tx, "7"));
        run(owner, tx -> {
            numbers(owner.share("share0")).put(tx, 7, 1);
            owner.share("share0").set("tags", String.class).add(tx, "cold");
        });
        run(stranger, tx -> remote.set("tags", String.class).add(tx, "dry"));

        assertThat(List.<Consumer<Transaction>>of(
                        tx -> wrong.put(tx, "7", 2),
                        tx -> wrong.overwrite(tx, "7", 2),
                        tx -> wrong.delete(tx, "7"),
                        tx -> remote.map("numbers", OldCargo.class).update(tx, "7", Update.set("weightKg", 1))))
                .allSatisfy(body -> assertThat(failureOf(body))
                        .isInstanceOf(MappingException.class)
                        .hasMessageContaining("numbers/7"));
        assertThat(failureOf(tx -> remote.set("tags", Long.class).add(tx, 1L))).hasMessageContaining("tags/cold");
        assertThat(failureOf(tx -> remote.set("tags", LocalDate.class).add(tx, LocalDate.EPOCH)))
                .hasMessageContaining("tags/cold is no LocalDate");
    }

    @Test
    void manyBlindWritesToAMapAskOnceForTheTypeOfItsKeys() {
        run(owner, tx -> numbers(owner.share("share0")).put(tx, 7, 1));
        var asked = new AtomicInteger();
        Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.AskExtract && asked.incrementAndGet() > 1);

        run(stranger, tx -> {
            numbers(remote).put(tx, 8, 2);
            numbers(remote).put(tx, 9, 3);
        });

        assertThat(this.<List<Integer>>commit(owner, numbers(owner.share("share0"))::values))
                .containsExactly(1, 2, 3);
    }

    @Test
    void aNameThatHasKeysOfTwoTypesCanBeReadWithBoth() {
        SharedMap<String, Integer> byText = remote.map("numbers", Integer.class);
        run(stranger, tx -> {
            numbers(remote).put(tx, 7, 1);
            // Release 0.4.0 could leave such a map.
            Key text = CollectionKey.of("numbers", CollectionKind.STRING_MAP).keyOf("a");
            Raw.writer(tx, "share0")
                    .write(new Change.Put(text, ObjectMapper.of(Integer.class).encode(2)));
        });

        List<Boolean> found = commit(
                stranger,
                tx -> List.of(
                        numbers(remote).containsKey(tx, 7),
                        numbers(remote).containsKey(tx, 8),
                        byText.containsKey(tx, "b"),
                        byText.containsKey(tx, "a")));

        assertThat(found).containsExactly(true, false, false, true);
    }

    @Test
    void aReadWaitsForAsLongAsItsTransactionMay() {
        var isDown = new AtomicBoolean(true);
        Wiretap.lose(story.cluster, (to, message) -> isDown.get() && message instanceof ToGroup.AskExtract);
        var patient = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(90));
        var read = stranger.hawser().runAsync(patient, numbers(remote)::size);
        var write = stranger.hawser()
                .runAsync(patient, tx -> remote.set("tags", String.class).add(tx, "cold"));

        story.passMillis(35_000);
        isDown.set(false);

        assertThat(story.await(read)).isInstanceOf(Outcome.Committed.class);
        assertThat(story.await(write)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aBlindWriteFetchesNothing() {
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskExtract);

        run(stranger, tx -> remote.queue("events", String.class).append(tx, "moved"));

        assertThat(this.<List<String>>commit(owner, owner.share("share0").queue("events", String.class)::values))
                .containsExactly("moved");
    }

    @Test
    void aReferenceIsFollowedIntoAShareThatIsNotOpen() {
        SimulatedClient planner = story.connect("share1");
        run(owner, tx -> {
            numbers(owner.share("share0")).put(tx, 7, 21_000);
            owner.share("share1")
                    .map("jobs", Job.class)
                    .put(tx, "j", new Job(numbers(owner.share("share0")).ref(7)));
        });
        Ref<Integer> weight = commit(
                planner,
                tx -> planner.share("share1")
                        .map("jobs", Job.class)
                        .require(tx, "j")
                        .weight());

        assertThat(this.<Integer>commit(planner, weight::require)).isEqualTo(21_000);
        assertThat(story.<Integer>await(planner.hawser().fetchAsync(weight::require)))
                .isEqualTo(21_000);
    }

    @Test
    void aBlindPutKeepsFieldsThatItsWriterDoesNotKnow() {
        SharedMap<String, NewCargo> cargo = owner.share("share0").map("cargo", NewCargo.class);
        run(owner, tx -> cargo.put(tx, "a", new NewCargo("B7", 4_000, "explosive")));

        record Unaware(String bill, int weightKg) {}

        assertThat(failureOf(tx -> remote.map("cargo", Unaware.class).put(tx, "a", new Unaware("B7", 9_000))))
                .hasMessageContaining("hazard");
        assertThat(failureOf(tx -> remote.map("cargo", Unaware.class).delete(tx, "a")))
                .hasMessageContaining("hazard");

        assertThat(this.<List<NewCargo>>commit(owner, cargo::values))
                .containsExactly(new NewCargo("B7", 4_000, "explosive"));
    }

    @Test
    void aStrangerGetsItsTurnOnABusyObject() {
        for (int rival = 0; rival < 4; rival++) {
            keepIncrementing(story.connect());
        }
        story.passMillis(500);

        int written = commit(stranger, tx -> increment(tx, remote));

        assertThat(written).isGreaterThan(20);
        assertThat(story.<Integer>await(
                        stranger.hawser().fetchAsync(context -> numbers(remote).require(context, 0))))
                .isGreaterThanOrEqualTo(written);
    }

    @Test
    void aBlindWriterFollowsAMoveAndLearnsOfADeletion() {
        int target = 3 - story.stage.groupOf("share0");
        story.await(owner.hawser().adminAsync("move", "{\"share\":\"share0\",\"group\":%d}".formatted(target)));
        story.passMillis(3_000);
        assertThat(story.await(owner.hawser().locateAsync("share0")).group()).isEqualTo(target);

        run(stranger, tx -> remote.counter("visits").add(tx, 1));
        assertThat(this.<Long>commit(owner, owner.share("share0").counter("visits")::get))
                .isEqualTo(1);

        story.await(owner.hawser().deleteAsync("share0", story.idOf("share0")));
        story.await(owner.open(List.of("share0")));
        assertThat(failureOf(tx -> remote.counter("visits").add(tx, 1))).isInstanceOf(ShareDeletedException.class);
    }

    @Test
    void itWaitsForAChangeThatNoViewShows() {
        var taken = stranger.hawser().transactAsync(remote.queue("events", String.class)::take);
        story.passMillis(2_000);
        assertThat(taken).isNotDone();

        run(owner, tx -> owner.share("share0").queue("events", String.class).append(tx, "moved"));

        assertThat(((Outcome.Committed<String>) story.await(taken)).value()).isEqualTo("moved");
    }

    @Test
    void manyBlindPutsShareTheirFetches() {
        var fetches = new AtomicInteger();
        Wiretap.lose(story.cluster, (to, message) -> {
            fetches.addAndGet(message instanceof ToGroup.AskExtract ? 1 : 0);
            return false;
        });
        SharedMap<Integer, OldCargo> cargo = remote.map("cargo", Integer.class, OldCargo.class);

        run(stranger, tx -> IntStream.range(0, 5_000).forEach(key -> cargo.put(tx, key, new OldCargo("B" + key, 1))));

        assertThat(fetches.get()).isBetween(1, 64);
    }

    @Test
    void blindWritesKeepUnknownDigitsHoweverFarApartTheirKeysLie() {
        record Exact(int id, double depth) {}
        record Rough(int id, float depth) {}
        SharedMap<Integer, Exact> exact = owner.share("share0").map("depths", Integer.class, Exact.class);
        SharedMap<Integer, Rough> rough = remote.map("depths", Integer.class, Rough.class);
        run(owner, tx -> IntStream.range(0, 3_000).forEach(key -> exact.put(tx, key, new Exact(key, 0.1))));
        story.passMillis(2_000);

        for (int gap : List.of(1, 5, 29)) {
            run(
                    stranger,
                    tx -> IntStream.range(0, 100).forEach(i -> rough.update(tx, i * gap, Update.set("depth", 0.1f))));
        }

        assertThat(this.<List<Exact>>commit(owner, exact::values))
                .extracting(Exact::depth)
                .containsOnly(0.1);
    }

    @Test
    void scatteredPutsOverUnknownDigitsShareTheirFetchesToo() {
        record Exact(int id, double depth) {}
        record Rough(int id, float depth) {}
        SharedMap<Integer, Exact> exact = owner.share("share0").map("depths", Integer.class, Exact.class);
        SharedMap<Integer, Rough> rough = remote.map("depths", Integer.class, Rough.class);
        run(owner, tx -> IntStream.range(0, 20_000).forEach(key -> exact.put(tx, key, new Exact(key, 0.1))));
        story.passMillis(2_000);
        var fetches = new AtomicInteger();
        Wiretap.lose(story.cluster, (to, message) -> {
            fetches.addAndGet(message instanceof ToGroup.AskExtract ? 1 : 0);
            return false;
        });

        assertThat(failureOf(tx -> IntStream.range(0, 2_000)
                        .forEach(i -> rough.put(tx, 10 * i, Records.asNew(new Rough(10 * i, 0.1f))))))
                .hasMessageContaining("use double");

        assertThat(fetches.get()).isBetween(1, 16);
        assertThat(this.<List<Exact>>commit(owner, exact::values))
                .extracting(Exact::depth)
                .containsOnly(0.1);
    }

    @Test
    void aDoubtBetweenTheKeysOfBlindPutsDoesNotStopThem() {
        Function<Share, SharedMap<Integer, OldCargo>> cargo =
                share -> share.map("cargo", Integer.class, OldCargo.class);
        story.loseBallotsTo("share0");
        var unused = owner.hawser()
                .runAsync(tx -> List.of("share0", "share1")
                        .forEach(name -> cargo.apply(owner.share(name)).put(tx, 1, new OldCargo("B", 1))));
        story.passMillis(5_000);

        run(
                stranger,
                tx -> IntStream.range(0, 200)
                        .forEach(i -> cargo.apply(remote).put(tx, 2 * i, new OldCargo("B" + i, 1))));

        var read = stranger.hawser().transactAsync(tx -> cargo.apply(remote).containsKey(tx, 1));
        story.passMillis(2_000);
        assertThat(read).isNotDone();
    }

    private Throwable failureOf(Consumer<Transaction> body) {
        return story.await(stranger.hawser().runAsync(body).handle((outcome, failure) -> failure));
    }

    private void keepIncrementing(SimulatedClient client) {
        client.when(
                client.hawser().transactAsync(tx -> increment(tx, client.share("share0"))),
                (outcome, failure) -> client.loop().execute(() -> keepIncrementing(client)));
    }

    private static int increment(Transaction tx, Share share) {
        int next = Objects.requireNonNullElse(numbers(share).get(tx, 0), 0) + 1;
        numbers(share).put(tx, 0, next);
        return next;
    }

    private static SharedMap<Integer, Integer> numbers(Share share) {
        return share.map("numbers", Integer.class, Integer.class);
    }

    private void run(SimulatedClient client, Consumer<Transaction> body) {
        assertThat(story.await(client.hawser().runAsync(body))).isInstanceOf(Outcome.Committed.class);
    }

    private <T> T commit(SimulatedClient client, Function<Transaction, T> body) {
        return ((Outcome.Committed<T>) story.await(client.hawser().transactAsync(body))).value();
    }
}
