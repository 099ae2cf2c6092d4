package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.server.directory.Catalog;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Objects;

/**
 * Makes the {@link Attempt#digest} from the attempt's fingerprint. It is short, as ledgers keep it, so it is made with the cluster's
 * secret, and no process can search for other work with the same one.
 *
 * <p>Every gateway must come to the same digest for every copy of an attempt, or one copy could be denied after another had committed.
 */
public final class Digests {
    private final Catalog catalog;
    private final Fingerprints fingerprints = new Fingerprints();
    private final MessageDigest hash = Fingerprints.sha256();
    private final ByteBuffer secretBytes = ByteBuffer.allocate(2 * Long.BYTES);

    public Digests(Catalog catalog) {
        this.catalog = catalog;
    }

    public int of(Attempt attempt) {
        return of(Slice.of(fingerprints.of(attempt)));
    }

    int of(Slice fingerprint) {
        var secret =
                Objects.requireNonNull(catalog.secret(), "a gateway has sessions only once it has found its cluster");
        hash.update(secretBytes
                .putLong(0, secret.high())
                .putLong(Long.BYTES, secret.low())
                .array());
        hash.update(fingerprint.array(), fingerprint.offset(), fingerprint.length());
        return ByteBuffer.wrap(hash.digest()).getInt();
    }
}
