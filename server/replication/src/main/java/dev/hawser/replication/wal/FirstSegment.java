package dev.hawser.replication.wal;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/** Begins the log of a folder that starts with checkpoints. A checkpoint that no log mentions would count as incomplete. */
public final class FirstSegment {
    private FirstSegment() {}

    public static void write(Disk disk, Collection<Integer> groups) throws IOException {
        var payload = new ByteWriter();
        groups.forEach(group -> new LogRecord(group, HardState.NEW, LogRecord.KEEP_ALL, List.of()).write(payload));
        try (Disk.File file = disk.open(Segments.name(1))) {
            file.write(0, Flush.layOut(payload.toSlice(), 1, 1, new byte[Flush.sizeBytes(payload.size())]));
            file.sync();
        }
        new Extent(1, 1).write(disk);
    }
}
