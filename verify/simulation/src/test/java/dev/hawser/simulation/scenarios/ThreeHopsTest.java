package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers queue for one object. A hop takes from 1 to 2 ms, and the write to a disk counts as a third of one. */
@SuppressWarnings("NullAway.Init") // Each story begins with a cast of its own.
class ThreeHopsTest {
    private static final double HOP_MILLIS = 1.5;

    private Scenario story;
    private Writers crowd;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandoffTakesThreeHopsWhereverTheMainSessionIs(boolean onStores) {
        begin(3, Versions.CLUSTER.newest(), onStores);

        assertThat(hopsPerHandoff()).isLessThan(3.6);
        assertThat(crowd.attemptsPerCommit()).isLessThan(2.02);
    }

    @Test
    void soItDoesBesideASlowAndBusyGroupInWhichTheWritersHaveNoShare() {
        story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
        List<SimulatedServer> apart = List.of(story.cluster.addServer(false, true));
        apart.get(0).start();
        story.cluster.awaitReady();
        story.cluster.network().setWeather(Weather.calm(2_000));
        new Writers(story, 4, apart)
                .repeat(
                        "ordinary",
                        (writer, tx) -> writer.share("share1").counter("n").add(tx, 1));
        crowd = new Writers(story, 18, () -> new Writer(story, List.of("share0"), apart))
                .repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(2_500);
        assertThat(hopsPerHandoff()).isLessThan(3.6);

        assertThat(story.leaderOf("share1")).isNotEqualTo(story.leaderOf("share0"));
        story.cluster.meshes().makeLate(story.leaderOf("share1").id(), Micros.ofMillis(10));

        assertThat(hopsPerHandoff()).isLessThan(3.8);
    }

    @Test
    void withFiveVotersItTakesFour() {
        begin(5, Versions.CLUSTER.newest(), false);

        assertThat(hopsPerHandoff()).isBetween(4.0, 4.5);
    }

    @Test
    void soItDoesInAClusterThatHasNotSwitchedWhoseProcessesAndServersUseNoNewMessage() {
        begin(3, Versions.CLUSTER.oldest(), false);
        List<Message> seen = watch(message -> message instanceof ToGateway.KeepUp
                || message instanceof ToProcess.TurnGrantedAt
                || (message instanceof ToProcess.HotKey hint
                        && !hint.followers().isEmpty()));

        assertThat(hopsPerHandoff()).isBetween(4.0, 4.5);
        assertThat(seen).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewaysAreToldWhichShareIsHotOnceTheClusterHasSwitched(boolean hasSwitched) {
        begin(3, hasSwitched ? Versions.CLUSTER.newest() : Versions.CLUSTER.oldest(), false);
        List<Message> told = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            Wiretap.unpack(to, parcel).stream()
                    .filter(ToHub.HotShares.class::isInstance)
                    .forEach(told::add);
            return true;
        });
        story.passMillis(500);

        assertThat(told.isEmpty()).isNotEqualTo(hasSwitched);
    }

    @Test
    void aFrozenFollowerLeavesThreeHopsByTheOther() {
        begin(3, Versions.CLUSTER.newest(), false);

        followers().get(0).process().pause(Micros.ofSeconds(3));
        story.passMillis(200);

        assertThat(hopsPerHandoff()).isLessThan(3.8);
    }

    /** The grant goes out as soon as the last holder's attempt is decided, and that may never commit. */
    @Test
    void noBodySeesTheLastHoldersWriteWhileOnlyTheLeaderHasIt() {
        begin(3, Versions.CLUSTER.newest(), false);
        SimulatedServer leader = story.leaderOf("share0");
        List<Message> grants = watch(ToProcess.TurnGrantedAt.class::isInstance);
        story.passMillis(20);
        followers().forEach(follower -> follower.process().pause(Micros.ofMillis(200)));
        story.passMillis(20);
        assertThat(grants).isNotEmpty();
        long grantedView = ((ToProcess.TurnGrantedAt) grants.get(grants.size() - 1)).view();
        List<Message> attempts = watch(ToGateway.Submit.class::isInstance);

        story.passMillis(150);

        assertThat(attempts).isEmpty();
        assertThat(crowd.all)
                .allMatch(writer -> writer.client.hawser().snapshot().time() < grantedView);
        leader.cutPower();
        story.passMillis(2_000);
        crowd.finish();
        story.passMillis(200);
        Writer any = crowd.all.get(0);
        assertThat(any.share("share0").counter("hot").get(any.client.hawser().snapshot()))
                .isEqualTo(crowd.commits());
    }

    @Test
    void theWritersNeedNoNewConnectionToTheNextLeader() {
        begin(3, Versions.CLUSTER.newest(), false);
        SimulatedServer former = story.leaderOf("share0");
        List<Message> welcomes = watch(ToProcess.Welcome.class::isInstance);

        former.cutPower();
        story.passMillis(1_200);

        assertThat(welcomes).hasSizeLessThan(crowd.all.size() / 4);
        assertThat(hopsPerHandoff()).isLessThan(3.8);
    }

    @Test
    void aWritersFirstTurnAfterAnElectionGoesStraightToTheNewLeader() {
        begin(3, Versions.CLUSTER.newest(), false);
        crowd.finish();
        story.leaderOf("share0").cutPower();
        story.passMillis(1_200);
        List<String> asked = new ArrayList<>();
        story.cluster
                .links()
                .setTap((from, to, fromProcess, bytes) -> Wiretap.unpack(fromProcess, bytes).stream()
                        .filter(ToGateway.AskTurn.class::isInstance)
                        .forEach(ask -> asked.add(to)));

        Writer writer = crowd.all.get(0);
        story.await(writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", "hot")));

        assertThat(asked).containsExactly(story.leaderOf("share0").host());
    }

    /** The process's first run waits for a thread as long as its next will. That is no reason to keep the queue waiting. */
    @Test
    void aProcessInASpellOfStallsBuysNoLongLease() {
        begin(3, Versions.CLUSTER.newest(), false);
        var stalling =
                new Writer(story, story.shares, List.of(story.cluster.gateways().get(0)));
        List<Message> asks = new ArrayList<>();
        story.cluster
                .links()
                .setTap((from, to, fromProcess, bytes) -> Wiretap.unpack(fromProcess, bytes).stream()
                        .filter(message -> message instanceof ToGateway.AskTurn && from.equals(stalling.client.name()))
                        .forEach(asks::add));

        for (int call = 0; call < 3; call++) {
            stalling.client.process().pause(Micros.ofMillis(150));
            story.await(stalling.client.hawser().runAsync(tx -> stalling.rewrite(tx, "share0", "hot")));
        }

        assertThat(asks)
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(ask -> ((ToGateway.AskTurn) ask).leaseMicros() < Micros.ofMillis(50));
    }

    /** A third of the processes are stopped for a fifth of the time, in slices of 5 to 45 ms. */
    @Test
    void holdersThatStutterAreRacedAndStillGetTheirTurns() {
        begin(3, Versions.CLUSTER.newest(), false);
        double calm = hopsPerHandoff();
        var random = new Random(1);
        crowd.all.subList(0, crowd.all.size() / 3).forEach(writer -> stutter(writer, random));
        crowd.resetScore();

        story.passMillis(5_000);

        assertThat(5_000 / HOP_MILLIS / crowd.commits()).isLessThan(1.12 * calm);
        assertThat(crowd.fewestCommits()).isGreaterThan(crowd.mostCommits() * 3 / 4);
    }

    /** A third of the processes run only for a fifth of the time, and for a few milliseconds at once. */
    @Test
    void aQueueDoesNotWaitForHoldersThatAreMostlyStopped() {
        begin(3, Versions.CLUSTER.newest(), false);
        double calm = hopsPerHandoff();
        var random = new Random(1);
        crowd.all.subList(0, crowd.all.size() / 3).forEach(writer -> starve(writer, random));
        story.passMillis(1_000);
        crowd.resetScore();

        story.passMillis(5_000);

        assertThat(5_000 / HOP_MILLIS / crowd.commits()).isLessThan(1.6 * calm);
        crowd.finish();
        assertThat(crowd.fewestCommits()).isPositive();
    }

    private void starve(Writer writer, Random random) {
        long pauseMicros = 1 + (long) (16_000 * random.nextExponential());
        writer.client.process().pause(pauseMicros);
        long runMicros = (long) (4_000 * random.nextExponential());
        story.cluster.timeline().after(pauseMicros + runMicros, () -> starve(writer, random));
    }

    private void stutter(Writer writer, Random random) {
        long pauseMicros = random.nextLong(5_000, 45_000);
        story.cluster.timeline().after((long) (100_000 * random.nextExponential()), () -> {
            writer.client.process().pause(pauseMicros);
            story.cluster.timeline().after(pauseMicros, () -> stutter(writer, random));
        });
    }

    private void begin(int voters, int version, boolean onStores) {
        story = new Scenario(Shape.plain(voters, voters, 1).withGatewaysOnStores(), 1, version);
        List<SimulatedServer> gateways = List.copyOf(story.cluster.gateways());
        if (!onStores) {
            gateways = List.of(story.cluster.addServer(false, true));
            gateways.get(0).start();
            story.cluster.awaitReady();
        }
        story.cluster.network().setWeather(Weather.calm(2_000));
        crowd = new Writers(story, 18, gateways)
                .repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(2_500);
    }

    private List<SimulatedServer> followers() {
        return story.cluster.servers().subList(0, 3).stream()
                .filter(server -> !server.equals(story.leaderOf("share0")))
                .toList();
    }

    private List<Message> watch(Predicate<Message> wanted) {
        List<Message> seen = new ArrayList<>();
        story.cluster
                .links()
                .setTap((from, to, fromProcess, bytes) -> Wiretap.unpack(fromProcess, bytes).stream()
                        .filter(wanted)
                        .forEach(seen::add));
        return seen;
    }

    private double hopsPerHandoff() {
        crowd.resetScore();
        story.passMillis(2_000);
        return 2_000 / HOP_MILLIS / crowd.commits();
    }
}
