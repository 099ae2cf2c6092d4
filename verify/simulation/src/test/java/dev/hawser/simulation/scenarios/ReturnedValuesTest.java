package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Expression;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two cranes in two groups are booked by updates that their leaders compute, while answers get lost and servers die. */
class ReturnedValuesTest {
    record Crane(int nextFree) {}

    record NewCrane(BigDecimal nextFree) {}

    private static final Update BOOKING = Update.add("nextFree", 3)
            .onlyIf(Expression.field("nextFree").atLeast(5))
            .returning("nextFree");

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient sender = story.connect();
    private final SimulatedClient other = story.connect();

    @BeforeEach
    void addCranes() {
        story.await(sender.hawser().runAsync(tx -> {
            cranes(0).put(tx, "QC", new Crane(100));
            cranes(1).put(tx, "QC", new Crane(200));
        }));
    }

    static IntStream steps() {
        return IntStream.rangeClosed(1, 6);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void theSenderGetsThemThoughALeaderDies(int step) throws Exception {
        var struck = story.atStep(
                step, sending -> story.cluster.server(sending.leader()).cutPower());

        var outcome = story.await(bookBoth(TransactionOptions.DEFAULT));

        assertThat(struck).isDone();
        assertThat(valuesOf(outcome.orThrow())).containsExactly(203L, 103L, 206L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eitherGroupRepeatsAllOfThem(int silent) throws Exception {
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted voted && voted.group() == silent);
        var call = bookBoth(TransactionOptions.DEFAULT);
        story.passMillis(100);
        story.gateway().cutPower();
        story.gateway().start();

        assertThat(valuesOf(story.await(call).orThrow())).containsExactly(203L, 103L, 206L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anotherProcessResolvesThemAfterAllServersRestart(int silent) {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        var outcome = story.await(bookBoth(TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(1))));
        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().forEach(SimulatedServer::start);
        mend.run();
        story.passMillis(5_000);
        for (int later = 0; later < 10; later++) {
            assertThat(story.await(bookBoth(TransactionOptions.DEFAULT))).isInstanceOf(Outcome.Committed.class);
        }
        Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToLane.Fenced fenced && fenced.group() == silent);

        var resolution = (Resolution.Committed) story.await(other.hawser().resolveAsync(outcome.id()));

        assertThat(valuesOf(resolution.results())).containsExactly(203L, 103L, 206L);
    }

    @Test
    void comparisonsAreJudgedWhileTheViewStandsStill() throws Exception {
        Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Feed);

        storeUnseen(Crane.class, new Crane(4));
        assertThat(story.await(bookOne())).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
            assertThat(aborted.reason()).isEqualTo(AbortReason.GUARD_FAILED);
            assertThat(aborted.attempts()).isOne();
        });

        storeUnseen(Crane.class, new Crane(5));
        assertThat(story.await(bookOne()).orThrow().getLong("nextFree")).isEqualTo(8);
    }

    @Test
    void aFormThatOnlyTheLeaderHasSeenIsReadAsTheProgramWould() throws Exception {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Feed);
        storeUnseen(NewCrane.class, new NewCrane(new BigDecimal("5.00")));
        var call = bookOne();
        story.passMillis(50);
        mend.run();

        assertThat(story.await(call).orThrow().getLong("nextFree")).isEqualTo(8);
    }

    @Test
    void anOverflowThatOnlyTheLeaderHasSeenIsExplained() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHub.Feed);
        storeUnseen(Crane.class, new Crane(Integer.MAX_VALUE));
        var failure = bookBoth(TransactionOptions.DEFAULT).handle((outcome, thrown) -> String.valueOf(thrown));
        story.passMillis(50);
        mend.run();

        assertThat(story.await(failure))
                .contains("ArithmeticException", "2147483650 overflows the int field 'nextFree'");
        assertThat(cranes(1).get(sender.hawser().snapshot(), "QC")).isEqualTo(new Crane(200));
    }

    private <T> void storeUnseen(Class<T> type, T crane) {
        var unused = other.hawser()
                .runAsync(tx -> other.share("share0").map("cranes", type).overwrite(tx, "QC", crane));
        story.passMillis(50);
    }

    private CompletableFuture<Outcome<UpdateResult>> bookOne() {
        return sender.hawser().transactAsync(TransactionOptions.DEFAULT.untilDurable(), tx -> book(tx, 0));
    }

    private CompletableFuture<Outcome<List<UpdateResult>>> bookBoth(TransactionOptions options) {
        return sender.hawser().transactAsync(options, tx -> List.of(book(tx, 1), book(tx, 0), book(tx, 1)));
    }

    private UpdateResult book(Transaction tx, int share) {
        return cranes(share).update(tx, "QC", BOOKING);
    }

    private SharedMap<String, Crane> cranes(int share) {
        return sender.share("share" + share).map("cranes", Crane.class);
    }

    private static List<Long> valuesOf(List<UpdateResult> results) {
        return results.stream().map(result -> result.getLong("nextFree")).toList();
    }
}
