package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the round trips and the bytes of calls on a share that is not open, which must not grow with the share. */
class SmallCallsTest {
    private static final int ROUND_TRIP_MILLIS = 100;

    record Crane(long lifts) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient owner = story.connect();
    private final SimulatedClient stranger = story.cluster.connect(List.of());
    private final Share remote = story.await(stranger.findRemote("share1"));
    private final SharedMap<Integer, Crane> cranes = cranesIn(remote);
    private long bytes;

    SmallCallsTest() {
        story.cluster.links().lengthen(stranger.name(), Micros.ofMillis(ROUND_TRIP_MILLIS / 2));
        story.cluster
                .links()
                .addTap((from, to, fromDialler, message) -> bytes += to.equals(stranger.name()) ? message.length : 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 20_000})
    void knownKeysTakeOneRoundTrip(int size) {
        fill("share1", size);
        List<Integer> keys = IntStream.range(0, 500)
                .mapToObj(i -> size - 1 - i * (size / 500))
                .toList();

        var found = fetch(1, 20_000, now -> cranes.getAll(now, keys));

        assertThat(found.keySet()).containsExactlyElementsOf(keys);
        assertThat(found).allSatisfy((key, crane) -> assertThat(crane.lifts()).isEqualTo((long) key));
    }

    @Test
    void aKeyBetweenTheFetchedOnesIsNotTakenForAbsent() {
        fill("share1", 10);

        assertThat(this.<List<Object>>fetch(
                        2,
                        2_000,
                        now -> List.of(
                                cranes.getAll(now, List.of(11, 1, 1, 9))
                                        .keySet()
                                        .size(),
                                cranes.require(now, 5))))
                .containsExactly(2, new Crane(5));
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 20_000})
    void theStartOfAListTakesTwo(int size) {
        story.await(owner.hawser()
                .runAsync(tx -> IntStream.range(0, size)
                        .forEach(i -> owner.share("share1")
                                .list("jobs", Integer.class)
                                .append(tx, "j" + i, i))));

        Map<String, Integer> slice =
                fetch(2, 5_000, now -> remote.list("jobs", Integer.class).slice(now, 10, 50));

        assertThat(slice.values())
                .containsExactlyElementsOf(IntStream.range(10, 60).boxed().toList());
    }

    @Test
    void aTransactionOnManyBusyKeysCommitsWhatItHasReadAtOneTime() {
        fill("share1", 150);
        List<Integer> keys = IntStream.range(0, 150).boxed().toList();
        SharedMap<Integer, Crane> open = cranesIn(owner.share("share1"));
        var call = stranger.hawser()
                .runAsync(tx -> cranes.put(
                        tx,
                        -1,
                        new Crane(cranes.getAll(tx, keys).values().stream()
                                .mapToLong(Crane::lifts)
                                .sum())));
        for (int i = 0; !call.isDone(); i++) {
            int step = i;
            var unused = owner.hawser().runAsync(tx -> {
                open.update(tx, step % 150, Update.add("lifts", 7));
                open.update(tx, (step + 140) % 150, Update.add("lifts", -7));
            });
            story.passMillis(10);
        }

        assertThat(call.join()).isInstanceOf(Outcome.Committed.class);
        story.passMillis(1_000);
        assertThat(open.get(owner.hawser().snapshot(), -1)).isEqualTo(new Crane(149 * 150 / 2));
    }

    /** See journal/bugs/a-read-of-two-busy-groups-starves.md. */
    @Test
    void aFarFetchOfBusyKeysInTwoSharesWaitsForNoAppointmentInVain() {
        story.shares.forEach(share -> fill(share, 12));
        List<Share> remotes = story.shares.stream()
                .map(share -> story.await(stranger.findRemote(share)))
                .toList();
        Set<Long> appointments = noteAppointments();
        CompletableFuture<?> read = stranger.hawser()
                .fetchAsync(now -> IntStream.range(0, 24)
                        .mapToObj(i -> cranesIn(remotes.get(i % 2)).require(now, i / 2))
                        .toList());
        for (int millis = 0; millis < 8_500 && !read.isDone(); millis += 20) {
            var unused = owner.hawser()
                    .runAsync(tx -> IntStream.range(0, 24)
                            .forEach(i -> cranesIn(owner.share(story.shares.get(i % 2)))
                                    .update(tx, i / 2, Update.add("lifts", 1))));
            story.passMillis(20);
        }

        assertThat(read).isCompleted();
        // Only a renewal that a write happens to split is a reason for one. The bug made one for nearly every key.
        assertThat(appointments).hasSizeLessThan(6);
    }

    /** Collects the times that the stranger names although no answer has reached them. */
    private Set<Long> noteAppointments() {
        Set<Long> appointments = new HashSet<>();
        var newest = new AtomicLong();
        story.cluster.links().addTap((from, to, fromProcess, packet) -> {
            if (!(fromProcess ? from : to).equals(stranger.name())) {
                return;
            }
            for (Object message : Wiretap.unpack(fromProcess, packet)) {
                if (message instanceof ToProcess.Fetched fetched) {
                    newest.accumulateAndGet(fetched.extract().through(), Math::max);
                } else if (message instanceof ToGateway.Fetch fetch
                        && newest.get() > 0
                        && fetch.time() > newest.get()) {
                    appointments.add(fetch.time());
                }
            }
        });
        return appointments;
    }

    private <T> T fetch(int roundTrips, int mostBytes, Function<ReadContext, T> block) {
        bytes = 0;
        CompletableFuture<T> read = stranger.hawser().fetchAsync(block);
        story.passMillis(roundTrips * ROUND_TRIP_MILLIS + ROUND_TRIP_MILLIS / 2);
        assertThat(read).isCompleted();
        assertThat(bytes).isBetween(1L, (long) mostBytes);
        return read.join();
    }

    private void fill(String share, int size) {
        story.await(owner.hawser()
                .runAsync(tx -> IntStream.range(0, size)
                        .forEach(key -> cranesIn(owner.share(share)).put(tx, key, new Crane(key)))));
    }

    private static SharedMap<Integer, Crane> cranesIn(Share share) {
        return share.map("cranes", Integer.class, Crane.class);
    }
}
