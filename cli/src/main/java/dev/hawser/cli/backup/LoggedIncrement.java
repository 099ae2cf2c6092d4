package dev.hawser.cli.backup;

import dev.hawser.client.backup.Increment;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record in the log of a continuous backup.
 *
 * @param listsIndexes whether the indexes may have changed. If so, it has all that there are from here on
 * @param revocations all that there are from here on, or null if they have not changed
 * @param chronicle the next part of the directory's, which may begin and end at other times than the increment
 * @param colocations all that there are from here on, or null if they have not changed
 * @param quotas likewise
 * @param closures the latest listing as of the increment's end, or null if there is no new one
 * @param consumers all that there are from here on, or null if they have not changed
 */
record LoggedIncrement(
        Increment increment,
        boolean listsIndexes,
        List<IndexDefinition> indexes,
        @Nullable Revocations revocations,
        Chronicle chronicle,
        @Nullable Colocations colocations,
        @Nullable Quotas quotas,
        Closures.@Nullable Listing closures,
        @Nullable List<ConsumerEntry> consumers) {
    private static final int HAS_COLOCATIONS = 1;
    private static final int HAS_QUOTAS = 2;
    private static final int HAS_CLOSURES = 4;

    void write(ByteWriter out) {
        increment.write(out);
        out.writeBoolean(listsIndexes)
                .writeList(indexes, IndexDefinition::write)
                .writeBoolean(revocations != null);
        if (revocations != null) {
            revocations.write(out);
        }
        chronicle.write(out);
        out.writeByte((colocations == null ? 0 : HAS_COLOCATIONS)
                | (quotas == null ? 0 : HAS_QUOTAS)
                | (closures == null ? 0 : HAS_CLOSURES));
        if (colocations != null) {
            colocations.write(out);
        }
        if (quotas != null) {
            quotas.write(out);
        }
        if (closures != null) {
            closures.write(out);
        }
        if (consumers != null) {
            out.writeList(consumers, ConsumerEntry::write);
        }
    }

    static LoggedIncrement read(ByteReader in, int format) {
        int parts;
        return new LoggedIncrement(
                Increment.read(in),
                in.readBoolean(),
                in.readList(IndexDefinition::read),
                format >= 4 && in.readBoolean() ? Revocations.read(in) : null,
                format >= 4 ? Chronicle.read(in) : Chronicle.NONE,
                ((parts = format >= 5 ? in.readByte() : 0) & HAS_COLOCATIONS) != 0 ? Colocations.read(in) : null,
                (parts & HAS_QUOTAS) != 0 ? Quotas.read(in) : null,
                (parts & HAS_CLOSURES) != 0 ? Closures.Listing.read(in) : null,
                format >= 4 && in.hasMore() ? in.readList(ConsumerEntry::read) : null);
    }
}
