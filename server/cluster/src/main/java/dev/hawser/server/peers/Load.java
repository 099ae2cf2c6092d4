package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;

/**
 * What a leader has been asked to do since its last report. Work is counted in operations: one for each share that an attempt uses,
 * and one for each read, guard and write.
 *
 * @param busyPercent how busy the leader's thread was, with this group and any others, or 0 if that is not known
 * @param samples operations picked at random, so that each stands for an equal part of the work
 * @param hotShares the shares that had a hot key
 */
public record Load(
        int group, long operationsPerSecond, int busyPercent, List<Sample> samples, List<Integer> hotShares) {
    /**
     * One operation.
     *
     * @param partner one of the other shares that its attempt used, or 0 if there was none
     */
    public record Sample(int share, int partner) {}

    public Load withBusyPercent(int percent) {
        return new Load(group, operationsPerSecond, percent, samples, hotShares);
    }

    void write(ByteWriter out) {
        out.writeVarint(group).writeVarint(operationsPerSecond).writeVarint(busyPercent);
        out.writeList(samples, (sample, to) -> to.writeVarint(sample.share).writeVarint(sample.partner));
        out.writeInts(hotShares);
    }

    static Load read(ByteReader in) {
        return new Load(
                in.readInt(),
                in.readVarint(),
                in.readInt(),
                in.readList(from -> new Sample(from.readInt(), from.readInt())),
                in.readList(ByteReader::readInt));
    }
}
