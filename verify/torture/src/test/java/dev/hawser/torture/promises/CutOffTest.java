package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.BRIEFLY;
import static dev.hawser.torture.rig.Patience.await;
import static dev.hawser.torture.rig.Patience.eventually;
import static dev.hawser.torture.rig.Patience.run;
import static dev.hawser.torture.rig.Patience.transact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.Snapshot;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.rig.Proxy;
import dev.hawser.rig.Waits;
import dev.hawser.torture.rig.Rig;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promises 4 and 5: what a process is told when the network fails it. */
class CutOffTest {
    private static final int CRANES_GATEWAY = 1;

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(3).groups(2));

    private final Proxy line = RIG.lineTo(CRANES_GATEWAY);
    private final Hawser crane = RIG.connect(line.address());
    private final Hawser office = RIG.connect(RIG.server(2).address());
    private final Tallies tallies =
            new Tallies(crane.open(RIG.shareNames()), UUID.randomUUID().toString());

    CutOffTest() {
        office.open(RIG.shareNames());
    }

    @Test
    void commitWhoseAnswerIsLostIsUnknownAndResolvesAsCommitted() {
        line.backward().shut();
        Outcome<?> outcome = await(crane.runAsync(BRIEFLY, tallies::raise));
        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);

        Resolution resolution = office.resolve(outcome.id());
        assertThat(resolution).isInstanceOf(Resolution.Committed.class);
        line.backward().open();
        assertThat(crane.resolve(outcome.id())).isEqualTo(resolution);
        assertThat(transact(crane, tallies::read)).isEqualTo(tallies.all(1));
    }

    @Test
    void commitThatArrivesAfterItWasResolvedAsAbortedIsNotApplied() {
        line.forward().shut();
        Outcome<?> outcome = await(crane.runAsync(BRIEFLY, tallies::raise));
        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
        assertThat(office.resolve(outcome.id())).isEqualTo(new Resolution.NothingWritten());

        line.forward().open();

        assertThat(crane.resolve(outcome.id())).isEqualTo(new Resolution.NothingWritten());
        assertThat(transact(crane, tallies::read)).isEqualTo(tallies.all(0));
    }

    @Test
    void commitThatIsSentAgainAfterAReconnectIsAppliedOnce() {
        line.backward().shut();
        var outcome = crane.runAsync(tallies::raise);
        eventually("the commit is applied", () -> office.read(tallies::read).equals(tallies.all(1)));

        line.reset();
        line.backward().open();

        assertThat(await(outcome)).isInstanceOf(Outcome.Committed.class);
        assertThat(transact(office, tallies::read)).isEqualTo(tallies.all(1));
    }

    @Test
    void processThatIsCutOffReadsOnWithAnHonestAgeAndIsRefused() {
        line.forward().shut();
        line.backward().shut();
        assertCraneIsStaleAndKnowsIt();

        line.forward().open();
        line.backward().open();
        assertCraneCatchesUp();
    }

    @Test
    void soDoesAProcessWhoseGatewayIsCutOff() {
        RIG.wiretap()
                .loseOnly(message ->
                        message.fromServer() == CRANES_GATEWAY || message.to().server() == CRANES_GATEWAY);
        assertCraneIsStaleAndKnowsIt();

        RIG.wiretap().heal();
        assertCraneCatchesUp();
    }

    @Test
    void gatewayThatIsCutFromOneLeaderGoesRoundAndRefusesNothing() {
        int leader = RIG.leaderOf(1) != CRANES_GATEWAY ? RIG.leaderOf(1) : RIG.leaderOf(2);
        List<Integer> ends = List.of(CRANES_GATEWAY, leader);

        RIG.wiretap()
                .loseOnly(message -> ends.contains(message.fromServer())
                        && ends.contains(message.to().server()));

        assertThat(await(crane.runAsync(tallies::raise))).isInstanceOf(Outcome.Committed.class);
        eventually("the crane sees its commit", () -> crane.read(tallies::read).equals(tallies.all(1)));
    }

    private void assertCraneIsStaleAndKnowsIt() {
        run(office, tallies::raise);
        long confirmedNanos = System.nanoTime();
        eventually("the crane notices", () -> crane.state() != ConnectionState.CONNECTED);

        assertThat(await(crane.runAsync(tallies::raise)))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE));
        Duration trueAge = Waits.since(confirmedNanos);
        Snapshot snapshot = crane.snapshot();
        assertThat(tallies.read(snapshot)).isEqualTo(tallies.all(0));
        assertThat(snapshot.age()).isGreaterThanOrEqualTo(trueAge);
    }

    private void assertCraneCatchesUp() {
        eventually("the crane catches up", () -> crane.read(tallies::read).equals(tallies.all(1)));
        run(crane, tallies::raise);
        assertThat(transact(office, tallies::read))
                .as("the refused commit left nothing")
                .isEqualTo(tallies.all(2));
    }
}
