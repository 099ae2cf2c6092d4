package dev.hawser.replication.checkpoint;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Admissions;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Terms;
import java.io.IOException;

/**
 * Says what a checkpoint is a checkpoint of.
 *
 * @param last the last entry that it includes
 * @param membersIndex the entry that set the members, or 0 for the founders
 */
public record CheckpointHeader(
        int group, Position last, long membersIndex, Members members, Admissions admissions, Terms terms) {
    private static final String MAGIC = "hawser checkpoint";
    private static final int VERSION = 1;

    /** Returns the header of a log in which no replica has rejoined. */
    public CheckpointHeader(int group, Position last, long membersIndex, Members members) {
        this(group, last, membersIndex, members, Admissions.NONE, Terms.NONE);
    }

    /** Returns the header of a checkpoint that includes the next entry too. */
    public CheckpointHeader after(Entry entry) {
        return entry.operation() instanceof Members changed
                ? new CheckpointHeader(
                        group, entry.position(), entry.index(), changed, admissions, terms.after(entry.position()))
                : new CheckpointHeader(
                        group,
                        entry.position(),
                        membersIndex,
                        members,
                        admissions.after(entry),
                        terms.after(entry.position()));
    }

    public byte[] encode() {
        var out = new ByteWriter().writeString(MAGIC).writeVarint(VERSION).writeVarint(group);
        last.write(out);
        members.write(out.writeVarint(membersIndex));
        admissions.write(out);
        terms.write(out);
        return out.toArray();
    }

    public static CheckpointHeader decode(byte[] bytes) throws IOException {
        var in = new ByteReader(bytes);
        ByteReader.require(in.readString().equals(MAGIC), "the file is not a checkpoint");
        int version = in.readInt();
        if (version != VERSION) {
            throw new IOException(
                    "A checkpoint has format version " + version + ", which this release of Hawser cannot read.");
        }
        var header = new CheckpointHeader(
                in.readInt(),
                Position.read(in),
                in.readVarint(),
                Members.read(in),
                Admissions.read(in),
                Terms.read(in));
        in.expectEnd();
        return header;
    }
}
