package dev.hawser.server.store.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;

/**
 * One entry of a group's Raft log: a format version, a header, and the effects that a leader has decided on. An empty batch is a tick.
 * It holds no {@link Command.Validate}.
 */
public record Batch(Header header, List<Command> effects) {
    private static final int VERSION = 2;

    /**
     * Where a batch belongs in the log. Its effects are right only on the state that its predecessor leaves.
     *
     * @param term that of its leader
     * @param baseIndex the index of the last batch before that term
     * @param number its place among the term's batches, from 1. The predecessor has the number before, or else is at the base index
     * @param stamp whatever this batch commits or prepares gets a later time
     * @param timeOfDayMicros the leader's wall clock, from the epoch. It is for people, and orders nothing
     */
    public record Header(int term, long baseIndex, long number, long stamp, long timeOfDayMicros) {
        /** Starts the encoding of a batch. Its effects are written after this, one after another. */
        public ByteWriter write(ByteWriter out) {
            return out.writeByte(VERSION)
                    .writeVarint(term)
                    .writeVarint(baseIndex)
                    .writeVarint(number)
                    .writeVarint(stamp)
                    .writeSigned(timeOfDayMicros);
        }

        public static Header read(ByteReader in) {
            ByteReader.require(in.readByte() == VERSION, "the log was written by a newer version of Hawser");
            return new Header(in.readInt(), in.readVarint(), in.readVarint(), in.readVarint(), in.readSigned());
        }
    }

    public static Batch decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new Batch(Header.read(in), Command.readAll(in));
    }
}
