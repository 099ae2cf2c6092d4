package dev.hawser.replication.offline;

import dev.hawser.replication.checkpoint.Blocks;
import dev.hawser.replication.checkpoint.CheckpointFolder;
import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Admissions;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Terms;
import dev.hawser.replication.wal.FirstSegment;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.List;

/**
 * The state from which all founders of a group start, in place of an empty log.
 *
 * @param position the entry as of which the state is
 * @param chunks those of the state's checkpoint
 */
public record Seed(int group, List<Integer> founders, Position position, Archive.Source chunks) {
    /** Writes these replicas into a folder that has no log. No server may start on it until this has returned. */
    public static void plant(Disk disk, List<Seed> seeds) throws IOException {
        for (Seed seed : seeds) {
            seed.writeCheckpoint(disk);
        }
        FirstSegment.write(disk, seeds.stream().map(Seed::group).toList());
    }

    private void writeCheckpoint(Disk disk) throws IOException {
        var header = new CheckpointHeader(
                group, position, 0, new Members(founders, List.of()), Admissions.NONE, Terms.NONE.after(position));
        try (Disk.File file = disk.open(CheckpointFolder.name(group, position.index()))) {
            var blocks = new Blocks();
            blocks.write(file, header.encode());
            chunks.writeTo(chunk -> blocks.write(file, chunk));
            blocks.write(file, null);
            file.sync();
        }
    }
}
