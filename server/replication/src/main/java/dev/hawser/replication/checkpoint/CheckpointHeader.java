package dev.hawser.replication.checkpoint;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import java.io.IOException;

/**
 * Says what a checkpoint is a checkpoint of.
 *
 * @param last the last entry that it includes
 * @param membersIndex the entry that set the members, or 0 for the founders
 */
public record CheckpointHeader(int group, Position last, long membersIndex, Members members) {
    private static final String MAGIC = "hawser checkpoint";
    private static final int VERSION = 1;

    byte[] encode() {
        var out = new ByteWriter().writeString(MAGIC).writeVarint(VERSION).writeVarint(group);
        last.write(out);
        members.write(out.writeVarint(membersIndex));
        return out.toArray();
    }

    static CheckpointHeader decode(byte[] bytes) throws IOException {
        var in = new ByteReader(bytes);
        ByteReader.require(in.readString().equals(MAGIC), "the file is not a checkpoint");
        int version = in.readInt();
        if (version != VERSION) {
            throw new IOException(
                    "A checkpoint has format version " + version + ", which this release of Hawser cannot read.");
        }
        var header = new CheckpointHeader(in.readInt(), Position.read(in), in.readVarint(), Members.read(in));
        in.expectEnd();
        return header;
    }
}
