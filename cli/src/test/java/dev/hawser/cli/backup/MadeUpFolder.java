package dev.hawser.cli.backup;

import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** A continuous backup that is written without a cluster. Both its cluster times and its times of day are given in seconds. */
record MadeUpFolder(BackupFolder files) {
    static final ListedShare YARD = new ListedShare(1, "yard", 0);
    private static final long HISTORY = 7;

    MadeUpFolder(Path path) {
        this(new BackupFolder(path));
    }

    void addBase(int number, long time, long timeOfDay) throws IOException {
        try (var scratch = new ScratchFile(files.path())) {
            Spool spool = scratch.newSpool();
            spool.addCopy(YARD).accept(new Change.Put(Key.of("slot"), Fields.NONE));
            Copies.write(
                    spool,
                    HISTORY,
                    Micros.ofSeconds(time),
                    Instant.ofEpochSecond(timeOfDay),
                    List.of(),
                    Revocations.NONE,
                    HistoryPosition.START,
                    List.of(),
                    Colocations.NONE,
                    Quotas.NONE,
                    new Closures(),
                    files.base(number));
        }
    }

    void addLog(int number, long afterTime, LoggedIncrement... records) throws IOException {
        try (RecordWriter log = files.beginLog(number, HISTORY, HistoryPosition.after(Micros.ofSeconds(afterTime)))) {
            for (LoggedIncrement record : records) {
                log.write(record::write);
            }
            log.sync();
        }
    }

    /** Returns what a backup logs that is still catching up. */
    static LoggedIncrement commit(long time, long stamp) {
        var records = new ByteWriter();
        HistoryRecord.begin(
                records,
                new HistoryPosition(Micros.ofSeconds(time), new TxId(1, 1, time), 0),
                new HistoryRecord.Stamp(Micros.ofSeconds(stamp), "", ""));
        HistoryRecord.finish(records, 0);
        var increment = new Increment(
                HistoryPosition.after(Micros.ofSeconds(time)), 0, List.of(), false, List.of(), records.toSlice());
        return new LoggedIncrement(increment, false, List.of(), null, Chronicle.NONE, null, null, null, null);
    }

    /** Returns a commit that a consumer is shown. */
    static LoggedIncrement lift(long time) {
        long micros = Micros.ofSeconds(time);
        var records = new ByteWriter();
        HistoryRecord.begin(
                records, new HistoryPosition(micros, new TxId(1, 1, time), 0), new HistoryRecord.Stamp(micros, "", ""));
        HistoryRecord.addChange(records, YARD.id(), new Change.Put(Key.of("slot"), Fields.NONE), null);
        HistoryRecord.finish(records, 0);
        var increment = new Increment(
                HistoryPosition.after(micros), micros, List.of(YARD), false, List.of(), records.toSlice());
        return new LoggedIncrement(increment, false, List.of(), null, Chronicle.NONE, null, null, null, null);
    }

    static LoggedIncrement caughtUp(long time) {
        return caughtUp(time, List.of(YARD), List.of(), Chronicle.NONE);
    }

    static LoggedIncrement caughtUp(
            long time, List<ListedShare> shares, List<IndexDefinition> indexes, Chronicle chronicle) {
        long micros = Micros.ofSeconds(time);
        var increment =
                new Increment(HistoryPosition.after(micros), micros, shares, true, List.of(), Slice.of(new byte[0]));
        return new LoggedIncrement(increment, true, indexes, Revocations.NONE, chronicle, null, null, null, null);
    }

    RestorePoint at(long timeOfDay) throws IOException {
        return RestorePoint.find(files, new TimeOption(Instant.ofEpochSecond(timeOfDay), 0));
    }

    Manifest restore(RestorePoint moment, RestorePoint.Exactness exactness) throws IOException {
        Path file = files.path().resolve("moment");
        Files.deleteIfExists(file);
        return moment.writeTo(file, "*", exactness);
    }
}
