package dev.hawser.cli.backup;

import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.Revocations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a continuous backup. {@code N.backup} is a <em>base</em>, which is an ordinary backup. {@code N.log} and the logs with the
 * next numbers have the increments that follow it. No file is ever changed but by appending, and a new run begins a new log.
 *
 * <pre>
 * "HWBL" | format (4 bytes) | the history's id, and the position after which the log starts | increments
 * </pre>
 */
record BackupFolder(Path path) {
    private static final int LOG_MAGIC = 0x4857424C;
    private static final Pattern NAME = Pattern.compile("(\\d{8})\\.(backup|log)");

    /**
     * Where a reading of logs has stopped.
     *
     * @param fault what has kept it from going on, other than a last record that was still being written
     * @param nextBase the base whose logs it has not read. One that has been merged since the reading began does not count
     */
    record End(
            int base,
            HistoryPosition position,
            @Nullable String fault,
            @Nullable Integer nextBase) {}

    /** Returns a random text that tells it from other folders, and draws that the first time. A restore does not need it. */
    String id() throws IOException {
        Path file = path.resolve("id");
        if (!Files.exists(file) || Files.size(file) == 0) {
            Files.writeString(file, UUID.randomUUID() + "\n", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        }
        return Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    }

    Path base(int number) {
        return path.resolve(String.format(Locale.ROOT, "%08d.backup", number));
    }

    Path log(int number) {
        return path.resolve(String.format(Locale.ROOT, "%08d.log", number));
    }

    NavigableSet<Integer> bases() throws IOException {
        return numbers("backup");
    }

    NavigableSet<Integer> logs() throws IOException {
        return numbers("log");
    }

    private NavigableSet<Integer> numbers(String kind) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> NAME.matcher(String.valueOf(file.getFileName())))
                    .filter(name -> name.matches() && name.group(2).equals(kind))
                    .map(name -> Integer.valueOf(name.group(1)))
                    .collect(Collectors.toCollection(TreeSet::new));
        }
    }

    Manifest manifest(int base) throws IOException {
        try (BackupFile file = BackupFile.open(base(base))) {
            return file.manifest();
        }
    }

    RecordWriter beginLog(int number, long history, HistoryPosition after) throws IOException {
        var log = new RecordWriter(log(number), LOG_MAGIC);
        log.write(out -> after.write(out.writeLong(history)));
        log.publish();
        return log;
    }

    /** Its writer may have ended between a write and its sync. A power cut could then take what the next log goes on from. */
    void syncLastLog() throws IOException {
        NavigableSet<Integer> logs = logs();
        if (!logs.isEmpty()) {
            try (FileChannel last = FileChannel.open(log(logs.last()))) {
                last.force(true);
            }
        }
    }

    /** Gives the visitor the increments from a base to the next, until it returns false. */
    End readLogs(int base, Predicate<LoggedIncrement> visitor) throws IOException {
        return readLogs(base, bases().higher(base), visitor);
    }

    private End readLogs(int base, @Nullable Integer nextBase, Predicate<LoggedIncrement> visitor) throws IOException {
        Manifest manifest = manifest(base);
        HistoryPosition position = HistoryPosition.after(manifest.time());
        String fault = null;
        for (int number : logs().subSet(base, Objects.requireNonNullElse(nextBase, Integer.MAX_VALUE))) {
            boolean hasHead = false;
            try (var in = new RecordReader(log(number))) {
                int format = in.readHead(LOG_MAGIC);
                HistoryPosition reached = position;
                if (!in.read(head ->
                        head.readLong() == manifest.history() && areAlike(HistoryPosition.read(head), reached))) {
                    // A later run may have read the missing part again.
                    fault = Objects.requireNonNullElse(fault, "something is missing before " + log(number));
                    continue;
                }
                // A run that was killed may have left half a record, and the next has gone on before that.
                fault = null;
                hasHead = true;
                while (in.hasMore()) {
                    LoggedIncrement next = in.read(record -> LoggedIncrement.read(record, format));
                    position = next.increment().through();
                    if (!visitor.test(next)) {
                        return new End(base, position, null, nextBase);
                    }
                }
            } catch (RecordReader.DamagedException damaged) {
                // A log gets its name only once its head is durable.
                fault = damaged.isCutShort && hasHead ? fault : damaged.getMessage();
            }
        }
        return new End(base, position, fault, nextBase);
    }

    /** Does the same, and goes on past later bases as far as the next gap. */
    End readOn(int first, Predicate<LoggedIncrement> visitor) throws IOException {
        var wantsMore = new AtomicBoolean(true);
        Predicate<LoggedIncrement> watched = next -> {
            wantsMore.set(visitor.test(next));
            return wantsMore.get();
        };
        // A running backup may merge a base among the logs that are being read, so the bases are listed only once.
        NavigableSet<Integer> bases = bases();
        End end = readLogs(first, bases.higher(first), watched);
        for (int base : bases.tailSet(first, false)) {
            // A cluster that was rolled back uses its times again, so a fresh copy may also be the earlier.
            if (!wantsMore.get() || manifest(base).time() != end.position().wholeTime()) {
                break;
            }
            end = readLogs(base, bases.higher(base), watched);
        }
        return end;
    }

    /** What a restore takes as the backup last knew it. That the data goes back makes no token safer, and no consumer new. */
    record Latest(Revocations revocations, List<ConsumerEntry> consumers, Colocations colocations, Quotas quotas) {}

    Latest latest() throws IOException {
        int base = bases().last();
        Manifest manifest = manifest(base);
        var latest = new AtomicReference<>(
                new Latest(manifest.revocations(), manifest.consumers(), manifest.colocations(), manifest.quotas()));
        readLogs(base, next -> {
            // Release 0.6.0 logged empty lists while it was catching up, and so had not read the directory.
            boolean isRead = next.listsIndexes();
            latest.updateAndGet(before -> new Latest(
                    Objects.requireNonNullElse(next.revocations(), before.revocations),
                    Objects.requireNonNullElse(next.consumers(), before.consumers),
                    Objects.requireNonNullElse(isRead ? next.colocations() : null, before.colocations),
                    Objects.requireNonNullElse(isRead ? next.quotas() : null, before.quotas)));
            return true;
        });
        return Objects.requireNonNull(latest.get());
    }

    private static boolean areAlike(HistoryPosition one, HistoryPosition other) {
        return one.equals(other) || (one.wholeTime() == other.time() && other.wholeTime() == one.time());
    }

    /**
     * Deletes the files that only moments need which lie so long before the last base. Any clock may have been wrong, so that long must
     * have passed by the bases' dates and also in cluster time, which follows no clock that can be set.
     */
    void keepOnly(Duration keep) throws IOException {
        Manifest later = manifest(bases().last());
        Instant oldest = later.takenAt().minus(keep);
        long ranMicros = 0;
        for (int base : bases().descendingSet()) {
            Manifest manifest = manifest(base);
            long stepMicros = later.time() - manifest.time();
            // A recovery's leap is no time that has passed.
            ranMicros += stepMicros > 0 && stepMicros < Lineage.LEAP_MICROS / 2 ? stepMicros : 0;
            later = manifest;
            if (!manifest.takenAt().isAfter(oldest)
                    && Duration.of(ranMicros, ChronoUnit.MICROS).compareTo(keep) >= 0) {
                // The earlier files are the only other way to the moments after this base.
                BackupFile.verify(base(base));
                for (int earlier : bases().headSet(base)) {
                    Files.delete(base(earlier));
                }
                for (int earlier : logs().headSet(base)) {
                    Files.delete(log(earlier));
                }
                return;
            }
        }
    }
}
