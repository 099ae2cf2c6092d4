package dev.hawser.server;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.SeenCommits.Seen;
import dev.hawser.server.peers.ToServer.Flushed;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what {@link Witnesses} know through a restart. A file that is old or damaged only makes a worse witness.
 *
 * <pre>
 * checksum of the rest (4 bytes) | trusted at (varint) | a list of the groups' progress | for each store: its id, flushes and time (varints)
 * </pre>
 */
final class WitnessFile {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);

    private final CheckedFile file;
    private final Loop diskLoop;
    private final AtomicInteger unfinishedSaves = new AtomicInteger();

    /** @param trustedAt a cluster time by which every earlier loss on this server's own disk had been noticed */
    record Memory(long trustedAt, Map<Integer, Flushed> heardByStore, Map<Integer, Seen> seenByGroup) {}

    WitnessFile(Disk disk, Loop diskLoop) {
        file = new CheckedFile(disk, "witness");
        this.diskLoop = diskLoop;
    }

    /** It blocks. */
    boolean exists() throws IOException {
        return file.exists();
    }

    /** It blocks. */
    Memory load() throws IOException {
        Map<Integer, Flushed> heard = new TreeMap<>();
        Map<Integer, Seen> seen = new TreeMap<>();
        ByteReader in = file.read();
        if (in == null) {
            return new Memory(0, heard, seen);
        }
        long trustedAt = in.readVarint();
        in.readList(Seen::read)
                .forEach(group -> seen.put(group.progress().bookmark().group(), group));
        while (in.hasMore()) {
            heard.put(in.readInt(), Flushed.readFields(in));
        }
        return new Memory(trustedAt, heard, seen);
    }

    boolean isSaving() {
        return unfinishedSaves.get() > 0;
    }

    /** Saves on the disk's loop, behind all that is waiting there. */
    void save(Memory memory) {
        unfinishedSaves.incrementAndGet();
        var out = new ByteWriter().writeVarint(memory.trustedAt());
        out.writeList(List.copyOf(memory.seenByGroup().values()), Seen::write);
        memory.heardByStore().forEach((store, flushed) -> flushed.writeFields(out.writeVarint(store)));
        byte[] bytes = out.toArray();
        diskLoop.execute(() -> {
            try {
                file.write(bytes);
            } catch (IOException failure) {
                // The log and the directory report a disk that has failed.
                LOG.debug("Cannot save what the stores have said of their disks", failure);
            }
            unfinishedSaves.decrementAndGet();
        });
    }
}
