package dev.hawser.replication.replica;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a replica saves at a planned stop, for {@link PlannedRestarts}. One file has the tokens of all groups:
 *
 * <pre>
 * the log's last flush (8 bytes) | for each group: its number (4) | trustee (4) | incarnation (8)
 * </pre>
 *
 * <p>It needs no checksum, since a damaged number matches neither the log nor what the trustee remembers.
 *
 * @param trustee the one server that was told of the stop
 * @param incarnation the incarnation that stopped
 */
record RestartToken(int group, int trustee, long incarnation) {
    private static final String NAME = "restart-tokens";
    private static final int BYTES = 2 * Integer.BYTES + Long.BYTES;

    /** Returns the tokens by group, or none unless they were saved with a log that ends at this flush. */
    static Map<Integer, RestartToken> readAll(Disk disk, long lastFlush) throws IOException {
        Map<Integer, RestartToken> tokens = new TreeMap<>();
        if (disk.list().contains(NAME)) {
            try (Disk.File file = disk.open(NAME)) {
                ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
                file.read(0, bytes);
                boolean matches = bytes.flip().remaining() >= Long.BYTES && bytes.getLong() == lastFlush;
                while (matches && bytes.remaining() >= BYTES) {
                    var token = new RestartToken(bytes.getInt(), bytes.getInt(), bytes.getLong());
                    tokens.put(token.group, token);
                }
            }
        }
        return tokens;
    }

    /** Saves the tokens. The log must be closed. */
    static void writeAll(Disk disk, long lastFlush, List<RestartToken> tokens) throws IOException {
        ByteBuffer bytes =
                ByteBuffer.allocate(Long.BYTES + tokens.size() * BYTES).putLong(lastFlush);
        tokens.forEach(token -> bytes.putInt(token.group).putInt(token.trustee).putLong(token.incarnation));
        try (Disk.File file = disk.open(NAME)) {
            file.truncate(0);
            file.write(0, bytes.flip());
            file.sync();
        }
        disk.syncFolder();
    }
}
