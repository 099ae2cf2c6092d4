package dev.hawser.server;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.directory.Member;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.history.HistorySettings;
import java.util.List;

/**
 * What one server is told when it starts.
 *
 * @param self this server, as it registers in the directory
 * @param seeds servers to learn the directory from, which the mesh knows how to reach
 * @param storeLoops how many loops the replicas are spread over
 * @param lanes how many loops serve sessions
 * @param heapBytes the size of its heap, which limits the data
 * @param splitAfterMicros how long a group that it leads must have been near its limit before it splits, or 0 if none ever does
 */
public record ServerSettings(
        Member self,
        List<Integer> seeds,
        int storeLoops,
        int lanes,
        Silence silence,
        ReplicationSettings replication,
        StoreSettings store,
        HistorySettings history,
        GatewaySettings gateway,
        long heapBytes,
        long splitAfterMicros) {

    /** It outlasts a burst, and the seconds in which a new leader's code is compiled. */
    public static final int SPLIT_AFTER_SECONDS = 60;

    /** A loop that takes no work for so long hangs, and a replica that lacks what was committed so long ago is far behind. */
    public static final int STALL_TICKS = 50;

    /** Returns the settings of a small server. */
    public static ServerSettings of(Member self, List<Integer> seeds) {
        return new ServerSettings(
                self,
                List.copyOf(seeds),
                2,
                1,
                Silence.SHIPPED,
                ReplicationSettings.defaults(),
                StoreSettings.DEFAULT,
                HistorySettings.DEFAULT,
                GatewaySettings.DEFAULT,
                Long.MAX_VALUE,
                Micros.ofSeconds(SPLIT_AFTER_SECONDS));
    }

    public ServerSettings withLoops(int storeLoops, int lanes) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withSilence(Silence silence) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withReplication(ReplicationSettings replication) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withStore(StoreSettings store) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withHistory(HistorySettings history) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withGateway(GatewaySettings gateway) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withHeap(long heapBytes) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    public ServerSettings withSplitAfter(long splitAfterMicros) {
        return new ServerSettings(
                self,
                seeds,
                storeLoops,
                lanes,
                silence,
                replication,
                store,
                history,
                gateway,
                heapBytes,
                splitAfterMicros);
    }

    /** Checks the timeouts that belong to different parts. Each part's record checks its own. */
    void requireInOrder() {
        if (2 * replication.electionTimeoutMicros() >= silence.unreachableMicros()) {
            throw new IllegalArgumentException(
                    "A group must have time to replace its leader before gateways refuse what needs it.");
        }
    }
}
