package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.access.Confinement;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.UsedShare;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.peers.ToGroup;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells leaders which shares are written by tokens that may not write all others, so that those cannot fill the cluster. Only much data
 * matters, and that takes many bytes. So a sample by size is enough, and it is random, so that no writer can slip between.
 */
final class WriterSamples {
    private static final int BYTES_PER_SAMPLE = 32 << 10;

    private final Routes routes;
    private final Catalog catalog;
    private final Confinement confinement = new Confinement();
    private boolean isNearlyFull;
    private long lookAtMicros = Long.MIN_VALUE;

    WriterSamples(Routes routes, Catalog catalog) {
        this.routes = routes;
        this.catalog = catalog;
    }

    void onAttempt(Identity writer, EncodedParts parts, UsedShare[] shares) {
        if (writer.owner() != Identity.UNRESTRICTED.owner()
                && routes.loop().random().nextInt(BYTES_PER_SAMPLE) < parts.heldBytes()
                && catalog.clusterVersion() >= ToGroup.WriterOf.FIRST_VERSION) {
            catalog.read(
                    false,
                    routes.loop(),
                    Answer.of(
                            directory -> tell(writer, confinement.holdsFor(writer, directory.shares()), parts, shares),
                            unavailable -> {}));
        }
    }

    private void tell(Identity writer, boolean isConfined, EncodedParts parts, UsedShare[] shares) {
        if (routes.loop().nowMicros() >= lookAtMicros) {
            lookAtMicros = routes.loop().nowMicros() + routes.silence().tickMicros();
            isNearlyFull = !Room.allStayBelow(routes.rooms(), Heap.WARN_PERCENT, 0);
        }
        if (isNearlyFull) {
            var tenancy = new ToGroup.TenancyOf(
                    writer.owner(), isConfined ? writer.tenancy().patterns() : List.of());
            Stream.of(shares).map(UsedShare::group).distinct().forEach(group -> routes.send(group, tenancy));
        }
        for (int part = 0; part < shares.length; part++) {
            if (parts.writes(part)) {
                routes.send(shares[part].group(), new ToGroup.WriterOf(shares[part].id(), isConfined));
            }
        }
    }
}
