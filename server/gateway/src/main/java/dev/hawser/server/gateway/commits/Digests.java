package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.server.directory.Catalog;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;

/**
 * Makes the {@link Attempt#digest}. It is short, as ledgers keep it, so it is made with the cluster's secret, and no process can search
 * for other work with the same one.
 *
 * <p>Every gateway must come to the same digest for every copy of an attempt, or one copy could be denied after another had committed. So it
 * covers only the attempt's name, its snapshot and its parts.
 */
public final class Digests {
    private final Catalog catalog;
    private final MessageDigest hash;

    public Digests(Catalog catalog) {
        this.catalog = catalog;
        try {
            hash = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError("every JVM has SHA-256", impossible);
        }
    }

    /** Takes an attempt that came in so many bytes. */
    public int of(Attempt attempt, int bytes) {
        var out = new ByteWriter(bytes + 2 * Long.BYTES);
        var secret =
                Objects.requireNonNull(catalog.secret(), "a gateway has sessions only once it has found its cluster");
        attempt.id().write(out.writeLong(secret.high()).writeLong(secret.low()));
        out.writeVarint(attempt.number()).writeVarint(attempt.snapshot()).writeList(attempt.parts(), Part::write);
        hash.update(out.array(), 0, out.size());
        return ByteBuffer.wrap(hash.digest()).getInt();
    }
}
