package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a backup says of itself.
 *
 * @param id a random number other than 0, by which a cluster knows the backup that it is being filled from
 * @param time the cluster time of the cut: it holds exactly the commits up to then
 * @param takenAt when the cut was taken, which is never before the stamp of its last commit
 * @param generations for each share, what references to it hold beside its name
 * @param history the id of the cluster in which the history began, or 0 if it is not known
 * @param ids for each share, what that history calls it. There are none if the backup cannot be rolled forward
 * @param witness a position at or after its time that names a commit. A cluster that was rolled back uses its times again, so only one that
 *     has this position may continue the backup. An older backup's names nothing
 * @param consumers a restored cluster has these, to tell them that their history is gone
 * @param closed the positions of the shares that an import or a restore had closed. It is null before format 6, where only their notes tell
 * @param unchecked the positions of those that a recovery had closed, as they may hold halves of commits
 */
public record Manifest(
        long id,
        long time,
        Instant takenAt,
        List<String> shares,
        long objects,
        List<Long> generations,
        long history,
        List<Integer> ids,
        List<IndexDefinition> indexes,
        Revocations revocations,
        HistoryPosition witness,
        List<ConsumerEntry> consumers,
        Colocations colocations,
        Quotas quotas,
        @Nullable List<Integer> closed,
        List<Integer> unchecked) {
    /** Makes the manifest of a backup that cannot be rolled forward. */
    Manifest(
            long id,
            long time,
            Instant takenAt,
            List<String> shares,
            long objects,
            List<Long> generations,
            long history,
            List<IndexDefinition> indexes,
            Revocations revocations,
            List<ConsumerEntry> consumers,
            Colocations colocations,
            Quotas quotas,
            @Nullable List<Integer> closed,
            List<Integer> unchecked) {
        this(
                id,
                time,
                takenAt,
                shares,
                objects,
                generations,
                history,
                List.of(),
                indexes,
                revocations,
                HistoryPosition.START,
                consumers,
                colocations,
                quotas,
                closed,
                unchecked);
    }

    void write(ByteWriter out) {
        out.writeLong(id)
                .writeVarint(time)
                .writeVarint(takenAt.toEpochMilli())
                .writeStrings(shares)
                .writeVarint(objects)
                .writeList(generations, (Long generation, ByteWriter list) -> list.writeVarint(generation))
                .writeLong(history)
                .writeInts(ids)
                .writeList(indexes, IndexDefinition::write);
        revocations.write(out);
        witness.write(out);
        out.writeList(consumers, ConsumerEntry::write);
        colocations.write(out);
        quotas.write(out);
        out.writeInts(Objects.requireNonNull(closed)).writeInts(unchecked);
    }

    static Manifest read(ByteReader in, int format) {
        long id = in.readLong();
        long time = in.readVarint();
        Instant takenAt = Instant.ofEpochMilli(in.readVarint());
        List<String> shares = in.readList(ByteReader::readString);
        long objects = in.readVarint();
        // The release that wrote format 1 could not delete shares.
        List<Long> generations =
                format == 1 ? Collections.nCopies(shares.size(), 0L) : in.readList(ByteReader::readVarint);
        ByteReader.require(generations.size() == shares.size(), "a share has no generation");
        return format < 3
                ? new Manifest(
                        id,
                        time,
                        takenAt,
                        shares,
                        objects,
                        generations,
                        0,
                        List.of(),
                        Revocations.NONE,
                        List.of(),
                        Colocations.NONE,
                        Quotas.NONE,
                        null,
                        List.of())
                : new Manifest(
                        id,
                        time,
                        takenAt,
                        shares,
                        objects,
                        generations,
                        in.readLong(),
                        in.readList(ByteReader::readInt),
                        in.readList(IndexDefinition::read),
                        format < 4 ? Revocations.NONE : Revocations.read(in),
                        in.hasMore() ? HistoryPosition.read(in) : HistoryPosition.START,
                        in.hasMore() ? in.readList(ConsumerEntry::read) : List.of(),
                        format < 5 ? Colocations.NONE : Colocations.read(in),
                        format >= 5 && in.hasMore() ? Quotas.read(in) : Quotas.NONE,
                        format < 6 ? null : in.readList(ByteReader::readInt),
                        format < 6 ? List.of() : in.readList(ByteReader::readInt));
    }
}
