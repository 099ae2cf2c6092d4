package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.UsedShare;
import dev.hawser.server.peers.ToGroup;

/**
 * Tells leaders which shares are written by tokens that may not write all others, so that those cannot fill the cluster. Only a large share
 * matters, and that takes many bytes. So a sample by size is enough, and it is random, so that no writer can slip between.
 */
final class WriterSamples {
    private static final int BYTES_PER_SAMPLE = 32 << 10;

    private final Routes routes;
    private final Catalog catalog;
    private final Confinement confinement = new Confinement();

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
                            directory -> tell(confinement.holdsFor(writer, directory.shares()), parts, shares),
                            unavailable -> {}));
        }
    }

    private void tell(boolean isConfined, EncodedParts parts, UsedShare[] shares) {
        for (int part = 0; part < shares.length; part++) {
            if (parts.writes(part)) {
                routes.send(shares[part].group(), new ToGroup.WriterOf(shares[part].id(), isConfined));
            }
        }
    }
}
