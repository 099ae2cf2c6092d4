package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes leave a gateway that gets only a part of the time, also behind a load balancer. A writer fails the story unless every call commits. */
class SlowGatewayTest {
    private static final int PROCESSES = 24;
    private static final String BALANCER = "balancer:443";

    private final Scenario story = new Scenario(Shapes.withGatewaysApart(Shape.plain(3, 3, 1), 3));
    private final List<SimulatedServer> gateways = story.cluster.gateways().stream()
            .filter(server -> !server.member().store())
            .toList();
    private final Dice dice = new Dice(1);
    private int referrals;
    private int hellos;

    SlowGatewayTest() {
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            for (Object message : Wiretap.unpack(fromProcess, bytes)) {
                referrals += message instanceof ToProcess.Referral ? 1 : 0;
                hellos += message instanceof ToGateway.Hello ? 1 : 0;
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayWithThreeFifthsOfTheTimeIsLeftAndGetsItsPartBackOnceItIsWell(boolean isBehindBalancer) {
        Writers crowd = settled(isBehindBalancer ? behind(this::anyLiveGateway) : direct());
        assertThat(sessions().get(0)).isPositive();
        crowd.repeat(
                "add",
                (writer, tx) -> writer.share(story.shares.get(0)).counter("n").add(tx, 1));

        stutter(isBehindBalancer ? 6_000 : 3_500, index -> index == 0 ? 40 : 0);
        assertThat(sessions().get(0)).isZero();
        crowd.resetScore();
        stutter(1_000, index -> index == 0 ? 40 : 0);
        crowd.finish();
        assertThat(crowd.longestWaitMillis()).isLessThan(20);

        story.passMillis(90_000);
        assertThat(sessions()).allSatisfy(count -> assertThat(count).isBetween(5, 10));
    }

    @Test
    void aProcessThatHasJustMovedLeavesASlowGatewayToo() {
        settled(direct());
        restart(gateways.get(0));
        story.passMillis(20_000);
        assertThat(sessions().get(0)).isPositive();

        stutter(3_500, index -> index == 0 ? 40 : 0);

        assertThat(sessions().get(0)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"40, 40", "10, 0", "40, 25"})
    void nobodyMovesIfAllGatewaysAreSlowOrOneIsOnlyNoisy(int firstPercent, int othersPercent) {
        settled(direct());

        stutter(120_000, index -> index == 0 ? firstPercent : othersPercent);

        assertThat(referrals).isZero();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/a-short-pause-moves-idle-processes.md", withExceptions = AssertionError.class)
    void onePauseMovesNobodyWhoIsIdle() {
        settled(direct());
        hellos = 0;

        for (int phaseMillis : List.of(0, 100, 200)) {
            story.passMillis(phaseMillis);
            gateways.get(0).process().pause(Micros.ofMillis(300));
            story.passMillis(15_000 - phaseMillis);
        }

        assertThat(referrals).isZero();
        assertThat(hellos).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200})
    void onePauseMovesNobodyWhoIsBeingFed(int phaseMillis) {
        settled(direct());
        var writer = new Writer(story, story.shares, gateways.subList(1, 2));
        writer.repeat(
                "add", tx -> writer.share(story.shares.get(0)).counter("n").add(tx, 1));
        story.passMillis(100 + phaseMillis);
        hellos = 0;

        gateways.get(0).process().pause(Micros.ofMillis(300));
        writer.stop();
        story.passMillis(5_000);

        assertThat(referrals).isZero();
        assertThat(hellos).isZero();
    }

    @Test
    void aRestartedGatewayGetsItsPartBackBehindABalancerAndThenNobodyMoves() {
        Writers crowd = settled(behind(this::anyLiveGateway));
        restart(gateways.get(2));
        assertThat(sessions().get(2)).isZero();
        story.passMillis(13_000);

        crowd.repeat(
                "add",
                (writer, tx) -> writer.share(story.shares.get(0)).counter("n").add(tx, 1));
        story.passMillis(9_000);
        crowd.finish();

        assertThat(sessions()).allSatisfy(count -> assertThat(count).isBetween(6, 10));
        assertThat(crowd.longestWaitMillis()).isLessThan(60);
        referrals = 0;
        story.passMillis(65_000);
        assertThat(referrals).isZero();
    }

    @Test
    void anAddressThatLeadsToOnlyOneGatewayIsSeldomDialledInVain() {
        behind(() -> 0);

        story.passMillis(300_000);

        assertThat(sessions()).containsExactly(PROCESSES, 0, 0);
        assertThat(hellos).isEqualTo(PROCESSES * (1 + 4));
    }

    @Test
    void noHeartbeatTellsOfStallsWhileSomeServerCouldNotReadThat() {
        var old = new Scenario(Shapes.withGatewaysApart(Shape.plain(3, 3, 1), 3), 1, Versions.CLUSTER.oldest());
        SimulatedServer slow = old.cluster.gateways().get(old.cluster.gateways().size() - 1);
        slow.kill();
        slow.install(Versions.CLUSTER);
        slow.start();
        old.cluster.awaitReady();
        List<Integer> told = new ArrayList<>();
        old.cluster.meshes().tap((from, to, parcel) -> {
            for (Object message : Wiretap.unpackForServer(to, parcel)) {
                if (message instanceof ToServer.Alive heartbeat) {
                    told.add(heartbeat.stalledPercent());
                }
            }
            return true;
        });

        Stutter.run(old, List.of(slow), 5_000, dice, server -> 40);

        assertThat(told).containsOnly(0);
    }

    private Writers direct() {
        return new Writers(story, PROCESSES, gateways);
    }

    private Writers behind(IntSupplier balancer) {
        story.cluster
                .links()
                .balance(
                        BALANCER,
                        () -> gateways.get(balancer.getAsInt()).member().address());
        return new Writers(
                story, PROCESSES, () -> new Writer(story, story.shares, story.cluster.newClientAt(List.of(BALANCER))));
    }

    private int anyLiveGateway() {
        int[] live = IntStream.range(0, gateways.size())
                .filter(index -> gateways.get(index).isReady())
                .toArray();
        return live[dice.between(0, live.length - 1)];
    }

    private Writers settled(Writers crowd) {
        story.passMillis(90_000);
        referrals = 0;
        return crowd;
    }

    private void stutter(int millis, IntUnaryOperator percentOf) {
        Stutter.run(story, gateways, millis, dice, server -> percentOf.applyAsInt(gateways.indexOf(server)));
    }

    private void restart(SimulatedServer server) {
        var process = server.process();
        server.stop();
        story.cluster.await(() -> !process.isAlive(), Micros.ofSeconds(8), () -> server + " stops");
        server.start();
        story.cluster.awaitReady();
    }

    private List<Integer> sessions() {
        return gateways.stream()
                .map(server -> Objects.requireNonNull(
                                story.await(server.report()).gateway())
                        .sessions())
                .toList();
    }
}
