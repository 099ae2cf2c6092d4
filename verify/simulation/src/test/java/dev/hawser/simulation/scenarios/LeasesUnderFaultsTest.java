package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Lease;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Servers of each role fail, shares move and groups merge, while a planner keeps reading all leased entries. No lease of a running holder
 * may end, and each of a dead or closed one must. {@code -Dlease.seeds=N} runs more.
 */
class LeasesUnderFaultsTest {
    private static final Duration SHORTEST = Duration.ofSeconds(2);

    /** A server takes some of the time between two faults to come back. */
    private static final long RECOVERY_MILLIS = 3_000;

    private static final long DEAD_WITHIN_MILLIS = SHORTEST.toMillis() + 12_000;
    private static final long CLOSED_WITHIN_MILLIS = 3_000;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("lease.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theLivingKeepTheirLeasesAndTheOthersLoseThem(long seed) {
        var run = new Run(seed);
        for (int round = 0; round < 8; round++) {
            run.play("round" + round);
        }
        run.restAndJudge(RECOVERY_MILLIS + DEAD_WITHIN_MILLIS);
    }

    private static final class Run {
        final Dice dice;
        final Scenario story;
        final SimulatedClient planner;
        final List<SimulatedClient> holders = new ArrayList<>();
        final List<String> living = new ArrayList<>();
        final List<String> faults = new ArrayList<>();

        /** How much longer each entry that must go may stay, in time without faults. */
        final Map<String, Long> millisLeft = new TreeMap<>();

        Run(long seed) {
            dice = new Dice(seed);
            Shape shape = Shape.plain(3, 3, 2);
            story = new Scenario(seed % 2 == 0 ? shape : shape.withGatewaysOnStores(), seed);
            planner = story.connect();
            holders.add(story.connect());
            holders.add(story.cluster.connect(List.of()));
            for (String share : story.shares) {
                story.await(holders.get(1).findRemote(share));
                for (SimulatedClient holder : holders) {
                    living.add(holder.name() + share);
                    acquire(holder, share, holder.name() + share, SHORTEST);
                }
            }
            plan();
        }

        void play(String round) {
            SimulatedClient dying = story.connect();
            acquire(dying, dice.pick(story.shares), "dead in " + round, SHORTEST);
            Lease<String> closing =
                    acquire(dice.pick(holders), dice.pick(story.shares), "closed in " + round, Duration.ofHours(1));
            millisLeft.put("dead in " + round, DEAD_WITHIN_MILLIS);
            millisLeft.put("closed in " + round, CLOSED_WITHIN_MILLIS);
            story.cluster.timeline().after(dice.scaled(1, 500_000), dying.process()::kill);
            story.cluster.timeline().after(dice.scaled(1, 500_000), closing::close);

            String move = "{\"share\": \"%s\", \"group\": %d}".formatted(dice.pick(story.shares), dice.between(1, 2));
            var unused = dice.chance(0.1)
                    ? planner.hawser().adminAsync("merge", "{}")
                    : planner.hawser().adminAsync("move", move);
            story.passMillis(dice.scaled(1, 300));
            Runnable mend = strike();
            story.passMillis(dice.scaled(500, 15_000));
            mend.run();
            restAndJudge(RECOVERY_MILLIS + dice.between(0, 4_000));
        }

        Runnable strike() {
            SimulatedServer one = dice.pick(story.cluster.servers());
            int kind = dice.between(0, 6);
            faults.add(kind + " on " + one);
            return switch (kind) {
                case 0 -> powerOff(List.of(one));
                case 1 -> powerOff(story.cluster.gateways());
                case 2 -> powerOff(story.cluster.stores());
                case 3 -> story.cluster.silenceGroup(dice.between(0, 2));
                case 4 ->
                    story.cluster
                            .network()
                            .partition(
                                    one.host()::equals,
                                    host -> SimulatedServer.isServer(host) && !host.equals(one.host()));
                case 5 -> {
                    one.process().pause(Micros.ofSeconds(60));
                    yield one.process()::resume;
                }
                default -> {
                    one.stop();
                    yield () -> powerOff(List.of(one)).run();
                }
            };
        }

        static Runnable powerOff(List<SimulatedServer> servers) {
            servers.forEach(SimulatedServer::cutPower);
            return () -> servers.forEach(SimulatedServer::start);
        }

        void restAndJudge(long millis) {
            story.passMillis(millis);
            millisLeft.replaceAll((key, left) -> left - (millis - RECOVERY_MILLIS));
            List<String> keys = new ArrayList<>();
            for (String share : story.shares) {
                keys.addAll(story.await(planner.hawser().fetchAsync(cranes(planner, share)::keys)));
            }
            assertThat(keys)
                    .as("the leases after the faults %s", faults)
                    .containsAll(living)
                    .allMatch(key -> millisLeft.getOrDefault(key, 1L) > 0);
        }

        Lease<String> acquire(SimulatedClient client, String share, String key, Duration timeToLive) {
            Lease<String> lease = client.hawser().lease(cranes(client, share), key, timeToLive);
            assertThat(story.await(client.hawser().runAsync(tx -> lease.acquire(tx, key))))
                    .as("an acquire after the faults %s", faults)
                    .isInstanceOf(Outcome.Committed.class);
            return lease;
        }

        void plan() {
            planner.when(
                    planner.hawser()
                            .runAsync(tx -> story.shares.forEach(share -> planner.share(share)
                                    .counter("cranes seen")
                                    .add(tx, cranes(planner, share).size(tx)))),
                    (outcome, failure) -> planner.loop().schedule(dice.scaled(1_000, 500_000), this::plan));
        }

        static SharedMap<String, String> cranes(SimulatedClient client, String share) {
            return Objects.requireNonNullElseGet(client.remotes().get(share), () -> client.share(share))
                    .map("cranes", String.class);
        }
    }
}
