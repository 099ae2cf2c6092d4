package dev.hawser.simulation.scenarios;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.stream.Stream;

/**
 * A small port with the ways of a large one: followers feed the gateways of a sole group, and the writers of a hot key take shortcuts to its
 * leader's server. No call may fail.
 */
final class BusyPort {
    final Scenario story;
    final List<SimulatedServer> gateways;
    final Writers ordinary;
    final Writers hot;

    BusyPort(int replicas, int groups, long seed) {
        Shape shape = Shape.plain(replicas, replicas, groups)
                .withGatewaysOnStores()
                .with(ReplicationSettings.defaults().withSizes(64 << 10, 8 << 10));
        story = new Scenario(Shapes.of(shape, 2, shape.latencyMicros(), Shapes.alwaysCrowded()), seed);
        gateways = Stream.generate(() -> story.cluster.addServer(false, true))
                .limit(2)
                .toList();
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        ordinary = new Writers(story, 4, gateways)
                .repeat(
                        "ordinary",
                        (writer, tx) -> story.shares.forEach(share -> writer.rewrite(tx, share, writer.client.name())));
        hot = new Writers(story, 4, gateways).repeat("hot", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        // The seed also decides where between two ticks a fault strikes.
        story.passMillis(1_500 + seed * 37 % 250);
        longestWaitMillisUntil(0);
    }

    SimulatedServer leader() {
        return story.leaderOf("share0");
    }

    /** Lets time pass, and returns the longest that a call has taken of those that have ended since this was last asked. */
    long longestWaitMillisUntil(long millis) {
        story.passMillis(millis);
        long longest = Math.max(ordinary.longestWaitMillis(), hot.longestWaitMillis());
        boolean isAnyStuck = Math.min(ordinary.fewestCommits(), hot.fewestCommits()) == 0;
        ordinary.resetScore();
        hot.resetScore();
        return isAnyStuck ? Long.MAX_VALUE : longest;
    }

    void restart(SimulatedServer server) {
        server.stop();
        story.cluster.await(() -> !server.isUp(), Micros.ofSeconds(8), () -> server + " stops");
        story.passMillis(500);
        server.start();
        story.cluster.awaitReady();
    }
}
