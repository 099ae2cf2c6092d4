package dev.hawser.simulation.cluster;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.world.Dice;

/**
 * The layout and settings of a cluster.
 *
 * @param gatewaysApart how many servers are only gateways; with none, every store is a gateway too
 * @param zones how many zones the servers are dealt out to, or 0
 * @param clockTickMicros the resolution of the servers' clocks. Fine clocks that pull each other forward order most
 *     commits rightly by luck, which hides the mistakes that coarse ones show.
 * @param congestedBytes how much may wait on a link before it is congested
 * @param diskLagMicros the longest that a piece of disk work takes
 */
public record Shape(
        int replicas,
        int stores,
        int gatewaysApart,
        int zones,
        int groups,
        int loops,
        int latencyMicros,
        int diskLagMicros,
        int clockTickMicros,
        int congestedBytes,
        StoreSettings store,
        GatewaySettings gateway,
        ReplicationSettings replication) {

    /** Returns a cluster with the shipped settings, but for small log files, and with one gateway apart. */
    public static Shape plain(int replicas, int stores, int groups) {
        return new Shape(
                replicas,
                stores,
                1,
                0,
                groups,
                2,
                500,
                1_000,
                1,
                1 << 20,
                StoreSettings.DEFAULT,
                GatewaySettings.DEFAULT,
                ReplicationSettings.tiny());
    }

    /** Returns the same cluster with a gateway on every store, and none apart. */
    public Shape withGatewaysOnStores() {
        return new Shape(
                replicas,
                stores,
                0,
                zones,
                groups,
                loops,
                latencyMicros,
                diskLagMicros,
                clockTickMicros,
                congestedBytes,
                store,
                gateway,
                replication);
    }

    /** Returns the same cluster with so many data groups. */
    public Shape withGroups(int count) {
        return new Shape(
                replicas,
                stores,
                gatewaysApart,
                zones,
                count,
                loops,
                latencyMicros,
                diskLagMicros,
                clockTickMicros,
                congestedBytes,
                store,
                gateway,
                replication);
    }

    /** Returns the same cluster with other settings for its gateways. */
    public Shape with(GatewaySettings settings) {
        return new Shape(
                replicas,
                stores,
                gatewaysApart,
                zones,
                groups,
                loops,
                latencyMicros,
                diskLagMicros,
                clockTickMicros,
                congestedBytes,
                store,
                settings,
                replication);
    }

    /** Returns the same cluster with other settings for its logs. */
    public Shape with(ReplicationSettings settings) {
        return new Shape(
                replicas,
                stores,
                gatewaysApart,
                zones,
                groups,
                loops,
                latencyMicros,
                diskLagMicros,
                clockTickMicros,
                congestedBytes,
                store,
                gateway,
                settings);
    }

    /** Draws a cluster. Most sizes and retentions are tiny most of the time, so that rare paths are common. */
    public static Shape draw(Dice dice) {
        int replicas = dice.oneOf(1, 3, 3, 3, 3, 5);
        return new Shape(
                replicas,
                replicas + (replicas == 5 ? 0 : dice.oneOf(0, 0, 1, 2)),
                dice.oneOf(0, 0, 1, 2),
                dice.oneOf(0, 2, 3, 3),
                dice.chance(0.5) ? 1 : dice.oneOf(2, 2, 2, 3, 3, 3, 4, 5, 6),
                dice.between(1, 2),
                (int) dice.scaled(200, 4_000),
                (int) dice.scaled(200, 4_000),
                dice.oneOf(1, 1, 4_000, 16_000),
                (int) dice.scaled(200, 200_000),
                drawStore(dice),
                drawGateway(dice),
                drawReplication(dice));
    }

    ServerSettings applyTo(ServerSettings settings) {
        HistorySettings usual = settings.history();
        return settings.withHistory(new HistorySettings(
                        usual.retentionMicros(),
                        usual.maxBytes(),
                        Math.min(usual.segmentBytes(), replication.segmentBytes()),
                        // A drawn shape has so little room that replicas often wait, and batches spill.
                        store.equals(StoreSettings.DEFAULT) ? usual.backlogBytes() : store.feedTailBytes()))
                .withStore(store)
                .withGateway(gateway)
                .withReplication(replication);
    }

    String zoneOf(int server) {
        return zones == 0 ? "" : "zone-" + server % zones;
    }

    /** Returns how many replicas of a group may be missing or damaged at once. */
    public int minority() {
        return (replicas - 1) / 2;
    }

    /** Tells whether outcomes may be forgotten within a run. */
    public boolean forgetsSoon() {
        return store.shortRetentionMicros() < StoreSettings.DEFAULT.shortRetentionMicros();
    }

    /** Tells whether even commits that nobody has heard of may be forgotten within a run. */
    public boolean forgetsUnheardCommits() {
        return store.longRetentionMicros() < StoreSettings.DEFAULT.longRetentionMicros();
    }

    private static StoreSettings drawStore(Dice dice) {
        StoreSettings usual = StoreSettings.DEFAULT;
        boolean forgetful = dice.chance(0.3);
        long shortMicros = forgetful ? millisBetween(dice, 1_500, 4_000) : usual.shortRetentionMicros();
        return new StoreSettings(
                shortMicros,
                forgetful && dice.chance(0.4) ? 2 * shortMicros : usual.longRetentionMicros(),
                millisBetween(dice, 300, 20_000),
                millisBetween(dice, 10, 2_000),
                usual.askForVotesMicros(),
                usual.waitForMarkMicros(),
                usual.lingerMicros(),
                dice.chance(0.3) ? usual.hotGapMicros() : Micros.ofSeconds(2),
                usual.maxLagMicros(),
                usual.headroomFactor(),
                usual.slowTurnFactor(),
                usual.restFactor(),
                dice.oneOf(1, 2, usual.pipelinedCommands()),
                dice.oneOf(0, 0, 0, 1, 1, usual.crowdedCommits()),
                (int) dice.scaled(500, 200_000),
                (int) dice.scaled(64, 8_000),
                dice.oneOf(0, 0, 100, usual.handOverBytes()));
    }

    private static GatewaySettings drawGateway(Dice dice) {
        return GatewaySettings.DEFAULT
                .withLimits(100, dice.oneOf(4, 100, 100), dice.oneOf(20, 200, 200))
                .withBeat(millisBetween(dice, 20, 200))
                .withSteady(millisBetween(dice, 1, 2_000))
                .withTail(millisBetween(dice, 20, 5_000), (int) dice.scaled(200, 50_000))
                .withRetentions(millisBetween(dice, 100, 20_000), millisBetween(dice, 50, 20_000));
    }

    private static ReplicationSettings drawReplication(Dice dice) {
        ReplicationSettings usual = ReplicationSettings.defaults();
        return new ReplicationSettings(
                usual.heartbeatMicros(),
                usual.electionTimeoutMicros(),
                (int) dice.scaled(2_000, 32_000),
                (int) dice.scaled(256, 16_000),
                dice.scaled(4_000, 200_000),
                (int) dice.scaled(30, 1_000),
                dice.scaled(2 << 20, usual.checkpointBytesPerSecond()));
    }

    private static long millisBetween(Dice dice, long lowest, long highest) {
        return Micros.ofMillis(dice.scaled(lowest, highest));
    }
}
