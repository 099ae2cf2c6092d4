package dev.hawser.server.host.config;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.history.HistorySettings;
import java.util.concurrent.TimeUnit;

/** The settings of the store and the gateway that a configuration can change. */
public record Tuning(StoreSettings store, HistorySettings history, GatewaySettings gateway, long splitAfterMicros) {
    private static final int MAX_RETENTION_SECONDS = 30 * 24 * 3600;
    private static final int MAX_TURN_MILLIS = 3_600_000;

    /**
     * A tail takes several times its size while it grows, a stalled session holds an older one, and the rest of the
     * server needs room too.
     */
    private static final int HEAP_PER_TAIL_BYTE = 32;

    /** Data may take half of the heap, and this much more is for the old copies that slow links are sent. */
    private static final int HEAP_PER_OLD_COPY_BYTE = 5;

    /** For each replica. A hub that is within the tail resumes, where one that is not must copy all its shares again. */
    private static final int HEAP_PER_FEED_BYTE = 128;

    private static final int MAX_FEED_TAIL_BYTES = 128 << 20;

    private static final int USUAL_MAX_CONNECTIONS = 20_000;
    private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;

    static Tuning from(Settings settings, int maxConnections) {
        StoreSettings store = StoreSettings.DEFAULT;
        GatewaySettings gateway = GatewaySettings.DEFAULT;
        long outcomesMicros = retention(settings, "retention.outcomes-seconds", store.shortRetentionMicros());
        long unheardMicros = retention(settings, "retention.unheard-outcomes-seconds", store.longRetentionMicros());
        long deletesMicros = retention(settings, "retention.deletes-seconds", store.deleteRetentionMicros());
        if (unheardMicros < outcomesMicros) {
            settings.reject("retention.unheard-outcomes-seconds", "must be at least 'retention.outcomes-seconds'");
        }
        int beatMillis = settings.number("gateway.beat-millis", 1, 1_000, (int) (gateway.beatMicros() / 1_000));
        int unevenSeconds = settings.number("gateway.even-out-after-seconds", 0, MAX_RETENTION_SECONDS, (int)
                TimeUnit.MICROSECONDS.toSeconds(gateway.affinity().steadyMicros()));
        int turnMillis =
                settings.number("gateway.turn-millis", 10, MAX_TURN_MILLIS, (int) (gateway.turnMicros() / 1_000));
        int longTurnMillis = settings.number("gateway.long-turn-millis", turnMillis, MAX_TURN_MILLIS, (int)
                Math.max(turnMillis, gateway.longTurnMicros() / 1_000));
        return new Tuning(
                new StoreSettings(
                        outcomesMicros,
                        Math.max(outcomesMicros, unheardMicros),
                        deletesMicros,
                        store.parkAfterMicros(),
                        store.askForVotesMicros(),
                        store.waitForMarkMicros(),
                        store.lingerMicros(),
                        store.hotGapMicros(),
                        store.maxLagMicros(),
                        store.headroomFactor(),
                        store.slowTurnFactor(),
                        store.restFactor(),
                        store.pipelinedCommands(),
                        store.crowdedCommits(),
                        feedTailBytes(store.feedTailBytes()),
                        store.chunkBytes(),
                        store.handOverBytes()),
                history(settings),
                gateway.withBeat(Micros.ofMillis(beatMillis))
                        .withTurns(Micros.ofMillis(turnMillis), Micros.ofMillis(longTurnMillis))
                        .withTailBudget(Runtime.getRuntime().maxMemory() / HEAP_PER_TAIL_BYTE)
                        .withOldCopies(Runtime.getRuntime().maxMemory() / HEAP_PER_OLD_COPY_BYTE)
                        .withSteady(unevenSeconds == 0 ? Long.MAX_VALUE : Micros.ofSeconds(unevenSeconds))
                        .withRetentions(deletesMicros, gateway.idleShareMicros())
                        .withLimits(maxConnections, gateway.commitsPerSession(), gateway.commitsPerLane()),
                Micros.ofSeconds(settings.number(
                        "split.after-seconds", 0, MAX_RETENTION_SECONDS, ServerSettings.SPLIT_AFTER_SECONDS)));
    }

    /** Returns how many clients a server takes by default. An idle one needs a quarter of its part of the heap, and no account has that. */
    static int connectionsThatFit(long heapBytes) {
        return (int) Math.min(USUAL_MAX_CONNECTIONS, heapBytes / HEAP_BYTES_PER_CONNECTION);
    }

    private static HistorySettings history(Settings settings) {
        HistorySettings usual = HistorySettings.DEFAULT;
        int seconds = settings.number("history.seconds", 1, Integer.MAX_VALUE, (int)
                TimeUnit.MICROSECONDS.toSeconds(usual.retentionMicros()));
        return new HistorySettings(
                Micros.ofSeconds(seconds),
                settings.mebibytes("history.size").map(size -> size << 20).orElse(usual.maxBytes()));
    }

    private static int feedTailBytes(int leastBytes) {
        long affordable = Runtime.getRuntime().maxMemory() / HEAP_PER_FEED_BYTE;
        return (int) Math.max(leastBytes, Math.min(affordable, MAX_FEED_TAIL_BYTES));
    }

    private static long retention(Settings settings, String key, long defaultMicros) {
        int defaultSeconds = (int) TimeUnit.MICROSECONDS.toSeconds(defaultMicros);
        return Micros.ofSeconds(settings.number(key, 1, MAX_RETENTION_SECONDS, defaultSeconds));
    }
}
