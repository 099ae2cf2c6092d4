package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recovered cluster has taken over.
 *
 * @param predecessors the clusters that it succeeds without any loss, the latest first. None of them can commit again
 * @param outcomesFrom see {@link Provenance#outcomesFrom}
 * @param closedShares see {@link Provenance#closedShares}
 * @param lineage null if the release that recovered it began a new history
 */
public record Succession(
        List<Long> predecessors,
        long outcomesFrom,
        IdRanges closedShares,
        @Nullable Lineage lineage) {
    void write(ByteWriter out) {
        out.writeList(predecessors, (Long cluster, ByteWriter list) -> list.writeLong(cluster));
        closedShares.write(out.writeVarint(outcomesFrom));
        if (lineage != null) {
            lineage.write(out);
        }
    }

    static Succession read(ByteReader in, boolean hasLineage, boolean hasVerdicts) {
        return new Succession(
                in.readList(ByteReader::readLong),
                in.readVarint(),
                IdRanges.read(in),
                hasLineage ? Lineage.read(in, hasVerdicts) : null);
    }
}
