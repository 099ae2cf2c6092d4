package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.cli.backup.RestorePoint.Exactness;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.backup.Increment;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder has a commit every 100 s, and a base after every fifth. */
class RestorePointTest {
    private static final long HISTORY = 7;
    private static final int COMMITS = 20;

    @ParameterizedTest
    @ValueSource(ints = {-250, 0, 250})
    void aTimeOfDayGoesByTheServersClocks(int secondsAhead, @TempDir Path path) throws IOException {
        var folder = new BackupFolder(path);
        fill(folder, Micros.ofSeconds(secondsAhead));

        for (int commit = 4; commit <= COMMITS; commit++) {
            assertThat(restore(folder, stampOf(commit))).isEqualTo(timeOf(commit));
            assertThat(restore(folder, stampOf(commit) - 1)).isEqualTo(timeOf(commit - 1));
        }
    }

    private static long restore(BackupFolder folder, long micros) throws IOException {
        RestorePoint point = RestorePoint.find(folder, new TimeOption(instantOf(micros), 0));
        return point.writeTo(folder.path().resolve("moment-" + micros), "*", Exactness.SHARES_AND_INDEXES)
                .time();
    }

    private static void fill(BackupFolder folder, long aheadMicros) throws IOException {
        try (var scratch = new ScratchFile(folder.path())) {
            Instant date = instantOf(stampOf(0) + Math.max(0, aheadMicros));
            Copies.write(
                    scratch.newSpool(),
                    HISTORY,
                    timeOf(0),
                    date,
                    List.of(),
                    Revocations.NONE,
                    HistoryPosition.START,
                    List.of(),
                    Colocations.NONE,
                    Quotas.NONE,
                    new Closures(),
                    folder.base(1));
        }
        // The backup goes on until the slowest clock has passed the last moment that is restored.
        for (int commit = 1; commit <= COMMITS + 3; commit++) {
            var records = new ByteWriter();
            HistoryRecord.begin(
                    records,
                    new HistoryPosition(timeOf(commit), new TxId(1, 1, commit), 0),
                    new HistoryRecord.Stamp(stampOf(commit), "", ""));
            HistoryRecord.finish(records, 0);
            var increment = new Increment(
                    HistoryPosition.after(timeOf(commit)),
                    stampOf(commit) + aheadMicros,
                    List.of(),
                    false,
                    List.of(),
                    records.toSlice());
            try (RecordWriter log = folder.beginLog(commit, HISTORY, HistoryPosition.after(timeOf(commit - 1)))) {
                log.write(
                        new LoggedIncrement(increment, false, List.of(), null, Chronicle.NONE, null, null, null, null)
                                ::write);
                log.sync();
            }
            if (commit % 5 == 0) {
                RestorePoint.find(folder, new TimeOption(null, timeOf(commit)))
                        .writeTo(folder.base(commit + 1), "*", Exactness.COMMITS);
            }
        }
    }

    private static long timeOf(int commit) {
        return Micros.ofSeconds(100) * (commit + 1);
    }

    private static long stampOf(int commit) {
        return Micros.ofSeconds(1_000_000) + timeOf(commit) + 500;
    }

    private static Instant instantOf(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
