package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.shares.IdRanges;
import java.util.List;

/**
 * What a recovered cluster has taken over.
 *
 * @param predecessors the clusters that it succeeds without any loss, the latest first. None of them can commit again
 * @param outcomesFrom see {@link Provenance#outcomesFrom}
 * @param closedShares see {@link Provenance#closedShares}
 */
public record Succession(List<Long> predecessors, long outcomesFrom, IdRanges closedShares) {
    void write(ByteWriter out) {
        out.writeList(predecessors, (Long cluster, ByteWriter list) -> list.writeLong(cluster));
        closedShares.write(out.writeVarint(outcomesFrom));
    }

    static Succession read(ByteReader in) {
        return new Succession(in.readList(ByteReader::readLong), in.readVarint(), IdRanges.read(in));
    }
}
