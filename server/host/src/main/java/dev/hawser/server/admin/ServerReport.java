package dev.hawser.server.admin;

import dev.hawser.server.directory.Revocation;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.activity.ActivityReport;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.placement.Placer;
import dev.hawser.server.placement.ReplicaReport;
import dev.hawser.server.placement.ShareSizes;
import dev.hawser.server.store.history.HistoryReport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one server says of itself.
 *
 * @param whyUnfit why no other server may be restarted for its sake, or empty. Release 0.6.0 says only whether it is ready
 * @param directoryVersion the version of its copy of the directory, or 0 if it has none
 * @param fork why it has stopped, if it has met another history of the directory
 * @param diskFailure why it cannot write to its disk, if it cannot
 * @param diskHangs whether some work on its disk has not returned for seconds
 * @param diskIsSlow whether its syncs keep taking so long that calls which needed them would run out of time
 * @param keepsTime whether it answers time rounds, if the set of stores counts on it
 * @param lacksMajority whether its gateway refuses commits, as too few stores answer those
 * @param memoryShortage why it starts no replicas, if its heap is too small for them
 * @param certificateProblem empty unless its certificate has expired, its new files cannot be used, or it cannot renew its keys for tokens
 * @param slowStores those that it would have lead nothing. It is null in release 0.5.0
 * @param heldRevocations those that it enforces and has saved, though the directory has not recorded them. Release 0.5.0 leaves it out
 * @param activity what its gateway's sessions have done in the last minute. It is null in release 0.5.0, which also leaves the sizes out
 * @param gateway null if it is no gateway
 */
public record ServerReport(
        int id,
        boolean ready,
        String whyUnfit,
        boolean isStopping,
        long directoryVersion,
        @Nullable String fork,

        @Nullable String diskFailure,
        boolean diskHangs,
        boolean diskIsSlow,
        boolean keepsTime,
        boolean lacksMajority,
        @Nullable String memoryShortage,
        String certificateProblem,
        AwaitedWitnesses witnesses,
        Heap.Report heap,
        List<ReplicaReport> replicas,
        List<Placer.PastStep> steps,
        @Nullable List<Integer> slowStores,
        HistoryReport history,
        List<Revocation> heldRevocations,
        @Nullable ActivityReport activity,
        List<ShareSizes.Size> shareSizes,
        @Nullable GatewayReport gateway) {

    public ServerReport {
        whyUnfit = Objects.requireNonNullElse(whyUnfit, ready ? "" : "it is not ready");
        shareSizes = Objects.requireNonNullElse(shareSizes, List.of());
        heldRevocations = Objects.requireNonNullElse(heldRevocations, List.of());
    }
}
