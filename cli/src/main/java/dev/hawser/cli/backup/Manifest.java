package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.time.Instant;
import java.util.List;

/**
 * What a backup says of itself.
 *
 * @param id a random number other than 0, by which a cluster knows the backup that it is being filled from
 * @param time the cluster time of the cut: it holds exactly the commits up to then
 * @param takenAt when the cut was taken, by the clock of the machine that took it
 */
public record Manifest(long id, long time, Instant takenAt, List<String> shares, long objects) {
    void write(ByteWriter out) {
        out.writeLong(id)
                .writeVarint(time)
                .writeVarint(takenAt.toEpochMilli())
                .writeStrings(shares)
                .writeVarint(objects);
    }

    static Manifest read(ByteReader in) {
        return new Manifest(
                in.readLong(),
                in.readVarint(),
                Instant.ofEpochMilli(in.readVarint()),
                in.readList(ByteReader::readString),
                in.readVarint());
    }
}
