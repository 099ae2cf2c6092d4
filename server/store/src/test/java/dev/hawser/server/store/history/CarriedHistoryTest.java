package dev.hawser.server.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.replication.world.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarriedHistoryTest {
    /** Server 1's files have the batches up to 8. One log yields those from 3 to 7, and another those from 5 to 10. */
    @ParameterizedTest
    @CsvSource({"1, 8, 2000", "1, 4, 6000", "2, 8, 8000"})
    void onlyWhatTheFolderWillLackNeedsRoom(int trustedStore, long lastKept, long bytes, @TempDir Path folder)
            throws IOException {
        try (FileDisk disk = FileDisk.lock(folder)) {
            var files = new GroupHistory(1, disk, HistorySettings.DEFAULT, Packer.leavingPlain());
            files.add(batches(1, 8));
            files.sync();

            long growth = new CarriedHistory(disk)
                    .leastGrowth(
                            1,
                            List.of(new CarriedHistory.Kept(1, lastKept, List.of(trustedStore))),
                            sink -> {
                                sink.accept(pieceOf(batches(3, 7)));
                                sink.accept(pieceOf(batches(5, 10)));
                            },
                            new CarriedHistory.Duty(List.of(1), List.of(), 0));

            assertThat(growth).isEqualTo(bytes);
        }
    }

    private static byte[] pieceOf(List<Block> blocks) {
        var out = new ByteWriter();
        blocks.forEach(block -> block.write(out.writeVarint(1)));
        return out.toArray();
    }

    private static List<Block> batches(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(CarriedHistoryTest::batch)
                .toList();
    }

    private static Block batch(int index) {
        HistoryPosition commit = HistoryPosition.after(index);
        var summary = new Summary(
                Recorder.lastSequenceOf(index - 1L),
                Recorder.lastSequenceOf(index),
                index - 1L,
                index,
                1,
                index,
                commit,
                commit,
                new TreeMap<>());
        var record = new ByteWriter();
        HistoryRecord.begin(record, commit, new HistoryRecord.Stamp(index, "", ""));
        HistoryRecord.finish(record.writeRaw(new byte[1_000 - record.size()]), 0);
        return new Block(summary, record.toSlice());
    }
}
