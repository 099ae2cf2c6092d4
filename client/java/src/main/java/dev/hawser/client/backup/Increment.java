package dev.hawser.client.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import java.util.List;

/**
 * What has happened to some shares in one stretch of the history. A continuous backup stores these.
 *
 * @param wholeAtMicros if not 0, every commit that had been stamped by this time of day is in this increment or an earlier one
 * @param shares those that the records name, and those that have been created, which leaves no record
 * @param listsAll whether all other shares are gone
 * @param gone the ids of shares that are no longer listed. The deletion of one that was never written leaves no record either
 */
public record Increment(
        HistoryPosition through,
        long wholeAtMicros,
        List<ListedShare> shares,
        boolean listsAll,
        List<Integer> gone,
        Slice records) {
    public void write(ByteWriter out) {
        through.write(out);
        out.writeSigned(wholeAtMicros)
                .writeList(shares, ListedShare::write)
                .writeBoolean(listsAll)
                .writeInts(gone)
                .writeSlice(records);
    }

    public static Increment read(ByteReader in) {
        return new Increment(
                HistoryPosition.read(in),
                in.readSigned(),
                in.readList(ListedShare::read),
                in.readBoolean(),
                in.readList(ByteReader::readInt),
                in.readSlice());
    }
}
