package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedCounter;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcome of an id that the library made is forgotten once its caller has it. No other outcome is, and nothing applies twice. */
@SuppressWarnings("NullAway.Init") // Each story begins with a shape of its own.
class DeliveredOutcomesTest {
    private static final TransactionOptions HASTY = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(500));
    private static final TransactionOptions DURABLE = TransactionOptions.DEFAULT.untilDurable();

    private Scenario story;
    private SimulatedClient office;

    private void begin(Shape shape) {
        story = new Scenario(shape);
        office = story.connect();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLedgersStayFlatForHoursBehindAnUnknownAndALongCall(boolean besideALostGroup) {
        begin(Shape.plain(1, 1, 3));
        TransactionId unknown = commitUnheard(tx -> add(tx, 0));
        var waiting = office.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withDeadline(Duration.ofDays(1)),
                        tx -> office.share("share0").queue("jobs", String.class).take(tx));
        Runnable mend = besideALostGroup ? loseTheThirdGroupInMidCommit() : () -> {};

        List<Long> bytes = new ArrayList<>();
        for (int round = 0; round < 16; round++) {
            work();
            bytes.add(historyBytes());
            story.passMillis(Duration.ofHours(2).toMillis() / 16);
        }

        assertThat(bytes).allMatch(held -> held < 30_000 && held <= bytes.get(0) + 2_000);
        assertThat(waiting).isNotDone();
        mend.run();
        story.passMillis(5_000);
        assertThat(resolve(unknown)).isInstanceOf(Resolution.Committed.class);
    }

    /** Both other groups then hold an attempt that they cannot decide. */
    private Runnable loseTheThirdGroupInMidCommit() {
        int third = story.stage.groupOf("share2");
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.GROUP || to.number() != third);
        Outcome<?> outcome = run(
                HASTY,
                tx -> story.shares.forEach(
                        share -> office.share(share).counter("stuck").add(tx, 1)));
        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
        story.passMillis(5_000);
        return mend;
    }

    /** Makes commits in one group and across two, and attempts that are denied. */
    private void work() {
        for (int burst = 0; burst < 10; burst++) {
            var calls = IntStream.range(0, 60)
                    .mapToObj(call -> office.hawser().runAsync(DURABLE, tx -> {
                        add(tx, 0);
                        if (call % 3 > 0) {
                            add(tx, 1);
                        }
                        if (call % 3 == 2) {
                            office.share("share1")
                                    .counter("empty")
                                    .bounded(0, 10)
                                    .add(tx, -1);
                        }
                    }))
                    .toList();
            for (int call = 0; call < calls.size(); call++) {
                assertThat(story.await(calls.get(call)))
                        .isInstanceOf(call % 3 == 2 ? Outcome.Aborted.class : Outcome.Committed.class);
            }
        }
        acknowledge();
    }

    @Test
    void theLedgersLevelOffWhileShortConnectionsComeAndGo() {
        begin(Shapes.of(
                Shape.plain(1, 1, 1), 1, 500, Shapes.forgettingAfter(Micros.ofSeconds(5), Micros.ofSeconds(10))));
        List<Long> bytes = new ArrayList<>();
        for (int visit = 0; visit < 120; visit++) {
            office = story.connect();
            for (int call = 0; call < 5; call++) {
                assertThat(run(DURABLE, tx -> add(tx, 0))).isInstanceOf(Outcome.Committed.class);
            }
            office.process().kill();
            story.passMillis(500);
            bytes.add(historyBytes());
        }

        assertThat(bytes.get(119)).isPositive().isLessThan(bytes.get(39) * 5 / 4);
        story.passMillis(20_000);
        assertThat(historyBytes()).isZero();
    }

    @Test
    void aConnectionThatClosesAfterABurstLeavesOnlyItsRange() {
        begin(Shape.plain(1, 1, 2));
        IntStream.range(0, 200)
                .mapToObj(call -> office.hawser().runAsync(DURABLE, this::addEverywhere))
                .toList()
                .forEach(story::await);
        story.passMillis(3_000);
        assertThat(historyBytes()).isGreaterThan(10_000);

        office.hawser().close();
        story.passMillis(3_000);

        assertThat(historyBytes()).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lateCopiesOfForgottenAttemptsApplyNothingAlsoAfterARestart(int groups) {
        begin(Shape.plain(3, 3, groups));
        List<Runnable> copies = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        SharedCounter stock = office.share("share0").counter("stock");
        Outcome<?> committed = run(DURABLE, this::addEverywhere);
        Outcome<?> denied = run(DURABLE, tx -> {
            addEverywhere(tx);
            stock.bounded(0, 10).add(tx, -1);
        });
        assertThat(denied).isInstanceOf(Outcome.Aborted.class);
        List<Runnable> late = List.copyOf(copies);
        run(DURABLE, tx -> stock.add(tx, 5));
        acknowledge();

        for (int round = 0; round < 2; round++) {
            late.forEach(Runnable::run);
            story.passMillis(2_000);
            assertThat(counts()).containsOnly(1L);
            assertThat(resolve(committed.id())).isInstanceOf(Resolution.Expired.class);
            assertThat(resolve(denied.id())).isInstanceOf(Resolution.Expired.class);
            restartStores();
        }
        var rerun = story.connect();
        assertThat(story.await(rerun.hawser()
                        .runAsync(
                                DURABLE.withId(committed.id()),
                                tx -> rerun.share("share0").counter("n").add(tx, 1))))
                .isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void anUnknownAndTheApplicationsIdStillResolveAfterLaterOutcomesAreForgotten() {
        begin(Shape.plain(3, 3, 2));
        TransactionId unknown = commitUnheard(this::addEverywhere);
        TransactionId own = run(DURABLE.withId(office.hawser().newTransactionId()), this::addEverywhere)
                .id();
        TransactionId later = run(DURABLE, this::addEverywhere).id();
        acknowledge();
        restartStores();

        assertThat(resolve(later)).isInstanceOf(Resolution.Expired.class);
        assertThat(resolve(unknown)).isInstanceOf(Resolution.Committed.class);
        assertThat(resolve(own)).isInstanceOf(Resolution.Committed.class);
    }

    /** Each group in turn stays prepared, and in the end parks the attempt, while the other commits it and hears that it was delivered. */
    @Test
    void aDeliveredCommitIsKeptForAPartnerThatHasYetToDecideIt() {
        begin(Shape.plain(3, 3, 2));
        for (String deaf : story.shares) {
            Runnable mend = story.loseBallotsTo(deaf);
            var call = office.hawser().runAsync(DURABLE, this::addEverywhere);
            story.passMillis(1_000);
            for (int second = 0; second < 6; second++) {
                story.shares.forEach(share -> run(
                        HASTY.untilDurable(),
                        tx -> office.share(share).counter("other").add(tx, 1)));
                story.passMillis(1_000);
            }
            assertThat(call).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
            mend.run();
            story.passMillis(3_000);
        }

        assertThat(counts()).containsExactly(2L, 2L);
    }

    private TransactionId commitUnheard(Consumer<Transaction> body) {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToLane.Voted);
        Outcome<?> outcome = run(HASTY, body);
        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
        mend.run();
        return outcome.id();
    }

    /** Has the first two groups hear of all that has been delivered, and gives them time to ask each other. */
    private void acknowledge() {
        story.shares.stream()
                .limit(2)
                .forEach(share ->
                        run(DURABLE, tx -> office.share(share).counter("other").add(tx, 1)));
        story.passMillis(3_000);
    }

    private void restartStores() {
        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.passMillis(3_000);
    }

    private long historyBytes() {
        return story.await(story.cluster.stores().get(0).report()).heap().historyBytes();
    }

    private List<Long> counts() {
        return story.shares.stream()
                .map(share ->
                        office.share(share).counter("n").get(office.hawser().snapshot()))
                .toList();
    }

    private void addEverywhere(Transaction tx) {
        IntStream.range(0, story.shares.size()).forEach(share -> add(tx, share));
    }

    private void add(Transaction tx, int share) {
        office.share(story.shares.get(share)).counter("n").add(tx, 1);
    }

    private Outcome<?> run(TransactionOptions options, Consumer<Transaction> body) {
        return story.await(office.hawser().runAsync(options, body));
    }

    private Resolution resolve(TransactionId id) {
        return story.await(office.hawser().resolveAsync(id));
    }
}
