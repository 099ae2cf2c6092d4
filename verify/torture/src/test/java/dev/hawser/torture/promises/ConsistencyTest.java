package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.BRIEFLY;
import static dev.hawser.torture.rig.Patience.await;
import static dev.hawser.torture.rig.Patience.eventually;
import static dev.hawser.torture.rig.Patience.run;
import static dev.hawser.torture.rig.Patience.transact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedSet;
import dev.hawser.Transaction;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.rig.Proxy;
import dev.hawser.rig.Waits;
import dev.hawser.torture.rig.Patience;
import dev.hawser.torture.rig.Rig;
import dev.hawser.torture.rig.Sighting;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promises 2 and 3: transactions are strictly serializable, and views are whole and never go backwards. */
class ConsistencyTest {
    private static final int GATEWAY = 4;
    private static final int LAGGING_GATEWAY = 5;

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(3).groups(2).gateways(2));

    private final Hawser writer = RIG.connect(RIG.server(GATEWAY).address());
    private final Hawser laggard = RIG.connect(RIG.server(LAGGING_GATEWAY).address());
    private final Tallies tallies =
            new Tallies(writer.open(RIG.shareNames()), UUID.randomUUID().toString());

    @Test
    void twoCranesThatEachSeeTheOtherOnDutyCannotBothLeave() {
        laggard.open(RIG.shareNames());
        SharedSet<String> north = tallies.shares().get(0).set("off duty", String.class);
        SharedSet<String> south = tallies.shares().get(1).set("off duty", String.class);
        var bothHaveLooked = new Phaser(2);

        List<CompletableFuture<Boolean>> left = List.of(
                leaveIfOtherStays(writer, north, south, bothHaveLooked),
                leaveIfOtherStays(laggard, south, north, bothHaveLooked));

        assertThat(left.stream().map(Patience::await)).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void readOnlyTransactionOnAStaleViewDoesNotReturnWhatItSaw() {
        laggard.open(RIG.shareNames());
        starveLaggingGateway();
        run(writer, tallies::raise);

        List<List<Long>> seen = new CopyOnWriteArrayList<>();
        CompletableFuture<Outcome<List<Long>>> outcome = laggard.transactAsync(BRIEFLY, tx -> {
            seen.add(tallies.read(tx));
            return tallies.read(tx);
        });

        assertThat(await(outcome)).isNotInstanceOf(Outcome.Committed.class);
        assertThat(seen).allMatch(tallies.all(0)::equals);
        RIG.wiretap().heal();
        assertThat(transact(laggard, tallies::read)).isEqualTo(tallies.all(1));
    }

    @Test
    void transactionThatOneGroupRejectsLeavesNothingInTheOther() {
        List<List<Long>> shown = tallies.watch(writer);
        SharedCounter berths = tallies.shares().get(1).counter("berths").bounded(0, 1);
        laggard.open(RIG.shareNames());
        starveLaggingGateway();
        run(writer, tx -> berths.add(tx, 1));

        // By this process's view there is still room, so only the berths' group can say no.
        CompletableFuture<Sighting> prepared = RIG.wiretap().expect(message -> message.isYesOf(1));
        var outcome = laggard.runAsync(tx -> {
            tallies.raise(tx);
            berths.add(tx, 1);
        });
        await(prepared);
        RIG.wiretap().heal();

        assertThat(await(outcome)).isInstanceOf(Outcome.Aborted.class);
        assertThat(transact(writer, tallies::read)).isEqualTo(tallies.all(0));
        assertThat(shown).noneMatch(numbers -> numbers.contains(1L));
    }

    @Test
    void halfOfACommitIsNotShownWhileTheOtherHalfIsHeldUp() {
        laggard.open(RIG.shareNames());
        List<List<Long>> shown = tallies.watch(laggard);
        RIG.wiretap().loseOnly(message -> message.to().server() == LAGGING_GATEWAY && message.isFeedOf(2));
        CompletableFuture<Sighting> firstHalf = RIG.wiretap()
                .expect(message ->
                        message.to().server() == LAGGING_GATEWAY && message.isFeedOf(1) && message.carriesChanges());

        run(writer, tallies::raise);
        await(firstHalf);
        Waits.sleep(Duration.ofMillis(500));
        assertThat(laggard.read(tallies::read)).isEqualTo(tallies.all(0));

        RIG.wiretap().heal();
        eventually("the commit is shown", () -> shown.contains(tallies.all(1)));
        assertThat(shown).isSubsetOf(List.of(tallies.all(0), tallies.all(1)));
    }

    @Test
    void viewDoesNotGoBackOnMovingToAGatewayThatIsBehindNorOnReopening() {
        laggard.open(RIG.shareNames());
        Proxy toGateway = RIG.lineTo(GATEWAY);
        Proxy toLaggingGateway = RIG.lineTo(LAGGING_GATEWAY);
        toLaggingGateway.forward().shut();
        Hawser console = RIG.connect(toGateway.address() + "," + toLaggingGateway.address());
        List<Share> shares = console.open(RIG.shareNames());
        starveLaggingGateway();
        run(console, tallies::raise);
        List<List<Long>> shown = tallies.watch(console);

        toGateway.close();
        toLaggingGateway.forward().open();
        Waits.sleep(Duration.ofSeconds(1));
        assertThat(laggard.read(tallies::read)).isEqualTo(tallies.all(0));
        assertThat(console.read(tallies::read)).isEqualTo(tallies.all(1));
        assertThat(shown).containsOnly(tallies.all(1));

        shares.forEach(Share::close);
        CompletableFuture<?> reopened = console.openAsync(RIG.shareNames());
        Waits.sleep(Duration.ofSeconds(1));
        assertThat(reopened)
                .as("opening from a gateway that has only the older state")
                .isNotDone();

        RIG.wiretap().heal();
        await(reopened);
        assertThat(console.read(tallies::read)).isEqualTo(tallies.all(1));
    }

    /** Lets one gateway stay in touch with the groups, but hear of no change. */
    private static void starveLaggingGateway() {
        RIG.wiretap().loseOnly(message -> message.to().server() == LAGGING_GATEWAY && message.carriesChanges());
    }

    private static CompletableFuture<Boolean> leaveIfOtherStays(
            Hawser crane, SharedSet<String> own, SharedSet<String> other, Phaser bothHaveLooked) {
        Function<Transaction, Boolean> leave = tx -> {
            boolean otherStays = !other.contains(tx, "crane");
            if (tx.attempt() == 1) {
                bothHaveLooked.arriveAndAwaitAdvance();
            }
            if (otherStays) {
                own.add(tx, "crane");
            }
            return otherStays;
        };
        return CompletableFuture.supplyAsync(() -> transact(crane, leave), task -> new Thread(task).start());
    }
}
