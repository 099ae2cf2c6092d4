package dev.hawser.server.host.mesh;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Tagged;
import dev.hawser.server.host.config.ServerConfig;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What two servers tell each other before anything else. Releases of different versions must read it, so its layout never changes again.
 *
 * @param clusterId zero while the speaker does not know its cluster
 * @param run a random number that tells the speaker's process from any other with its id
 * @param loop the index of the receiver's loop that the connection is for, or {@link #RUN_QUERY}
 * @param address where the speaker listens
 */
record Greeting(Versions versions, long clusterId, int from, long run, int to, int loop, String address) {
    private static final int FIRST_WITH_THIS_LAYOUT = 8;

    /** A query that names these is answered by every release that can read it. */
    static final Versions ANY_VERSION = new Versions(FIRST_WITH_THIS_LAYOUT, Integer.MAX_VALUE);

    /** Asks only for the answering greeting. */
    static final int RUN_QUERY = -1;

    static final int MAX_BYTES = 1024;

    Greeting speaking(Versions others) {
        return new Greeting(others, clusterId, from, run, to, loop, address);
    }

    boolean isOfOlderRelease() {
        return versions.newest() < Versions.CLUSTER.newest();
    }

    byte[] encode() {
        var out = ByteBuffer.allocate(MAX_BYTES)
                .putInt(versions.oldest())
                .putInt(versions.newest())
                .putLong(clusterId)
                .putInt(from)
                .putLong(run)
                .putInt(to)
                .putInt(loop)
                .put(address.getBytes(StandardCharsets.UTF_8));
        return Arrays.copyOf(out.array(), out.position());
    }

    static Greeting decode(Tagged first) {
        if (first.tag() != Tags.GREETING) {
            throw new MalformedException("expected a greeting");
        }
        try {
            var in = ByteBuffer.wrap(first.message());
            int oldest = in.getInt();
            if (oldest < FIRST_WITH_THIS_LAYOUT) {
                return new Greeting(new Versions(oldest, oldest), 0, 0, 0, 0, 0, "");
            }
            var greeting = new Greeting(
                    new Versions(oldest, in.getInt()),
                    in.getLong(),
                    in.getInt(),
                    in.getLong(),
                    in.getInt(),
                    in.getInt(),
                    StandardCharsets.UTF_8.decode(in).toString());
            Addresses.parse(greeting.address);
            return greeting;
        } catch (BufferUnderflowException | IllegalArgumentException wrong) {
            throw new MalformedException("a greeting is malformed");
        }
    }

    /** Returns why the server that hears this greeting must not talk to its speaker, or null. */
    @Nullable
    String objection(int self, long ownClusterId, Versions spoken) {
        if (!versions.overlaps(spoken)) {
            return "server %d speaks protocol %s, not %s: run releases that can work together"
                    .formatted(self, spoken, versions);
        }
        // A cluster may still have such a server's version. But that server would answer by rules that have been mended
        // since.
        if (versions.newest() < spoken.newest() - 1) {
            return "server %d is several releases ahead of server %d: upgrade all at once, as 'Upgrading' in docs/operations.md says"
                    .formatted(self, from);
        }
        if (clusterId != 0 && ownClusterId != 0 && clusterId != ownClusterId) {
            return "server %d is in cluster %016x and server %d in cluster %016x: check their seeds and data folders"
                    .formatted(self, ownClusterId, from, clusterId);
        }
        if (to != self) {
            return "this address is server %d's, not server %d's: check the seeds and routes".formatted(self, to);
        }
        return from == self || from < 1 || from > ServerConfig.MAX_ID
                ? "a server may not have the id " + from + ": each needs its own"
                : null;
    }
}
