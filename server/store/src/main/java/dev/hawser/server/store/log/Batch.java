package dev.hawser.server.store.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a group's Raft log: a format version, its times, and commands. An empty batch is a tick.
 *
 * @param stamp whatever this batch commits or prepares gets a later time
 * @param earliestProposal attempts that are prepared in this batch propose no lower time
 */
public record Batch(long stamp, long earliestProposal, List<Command> commands) {
    private static final int VERSION = 1;

    /** Starts the encoding of a batch. Its commands are written after this, one after another. */
    public static ByteWriter header(long stamp, long earliestProposal, ByteWriter out) {
        return out.writeByte(VERSION).writeVarint(stamp).writeVarint(earliestProposal);
    }

    public static long stampOf(byte[] bytes) {
        return new ByteReader(bytes, 1, bytes.length - 1).readVarint();
    }

    public static Batch decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        ByteReader.require(in.readByte() == VERSION, "the log was written by a newer version of Hawser");
        var batch = new Batch(in.readVarint(), in.readVarint(), new ArrayList<>());
        while (in.hasMore()) {
            batch.commands.add(Command.read(in));
        }
        return batch;
    }
}
