package dev.hawser.cli.backup;

import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.feed.StampedMoment;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.NamePatterns;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One moment of a continuous backup, and the base from which it is reached.
 *
 * @param isTimeOfDay whether it was asked for by its time of day, and not by its cluster time
 */
record RestorePoint(BackupFolder folder, int base, long time, Instant timeOfDay, boolean isTimeOfDay) {
    /**
     * A commit is stamped when it is applied, which for a parked one is long after its time, and leaders' clocks differ. But once all commits
     * have been too late for this much cluster time, an earlier stamp means that the time of day has come twice.
     */
    private static final long OVERSHOOT_MICROS = Micros.ofSeconds(60);

    private static final int MOST_DOUBTS_NAMED = 3;

    /** What must be just as it was, or else the moment is refused. The commits always are. */
    enum Exactness {
        COMMITS,
        SHARES,
        SHARES_AND_INDEXES
    }

    /** Finds a moment, or without one the latest. A time of day stands for the moment that has all commits that were stamped by then. */
    static RestorePoint find(BackupFolder folder, @Nullable TimeOption at) throws IOException {
        Instant timeOfDay = at == null ? null : at.timeOfDay();
        long time = at == null || timeOfDay != null ? Long.MAX_VALUE : at.clusterTime();
        Manifest next = null;
        for (int base : folder.bases().descendingSet()) {
            Manifest manifest = folder.manifest(base);
            if (timeOfDay == null
                    ? manifest.time() <= time
                    : !manifest.takenAt().isAfter(timeOfDay)) {
                var search = new Search(manifest, time, timeOfDay == null ? Long.MAX_VALUE : microsOf(timeOfDay));
                return findFrom(folder, base, search, at);
            }
            next = manifest;
        }
        throw new IllegalArgumentException(
                next == null
                        ? folder.path() + " holds no continuous backup. 'hawser backup --follow' makes one."
                        : "%s begins at %s (cluster time %d), which is after %s."
                                .formatted(folder.path(), next.takenAt(), next.time(), at));
    }

    /** A search for a time of day goes on past later bases, as a clock that was ahead has dated them after commits that they lack. */
    private static RestorePoint findFrom(BackupFolder folder, int first, Search search, @Nullable TimeOption at)
            throws IOException {
        Instant timeOfDay = at == null ? null : at.timeOfDay();
        BackupFolder.End end = folder.readOn(first, search::take);
        Integer afterGap = end.nextBase();
        String fault = end.fault();
        if (at == null ? fault != null : !search.hasArrived) {
            throw new IllegalStateException(
                    "%s reaches only as far as %s%s%s. To restore that moment, give --at cluster:%d."
                            .formatted(
                                    folder.path(),
                                    instantOf(search.wholeAtMicros),
                                    fault == null ? "" : ", because " + fault,
                                    afterGap == null
                                            ? ""
                                            : ", and begins again at "
                                                    + folder.manifest(afterGap).takenAt(),
                                    search.time));
        }
        if (search.secondTime != 0) {
            throw cameTwice(at, search.time, search.secondTime);
        } else if (search.stamps.isAmbiguous()) {
            throw cameTwice(at, search.stamps.withNoLater(), search.stamps.withAll());
        }
        int nearest = first;
        for (int base : folder.bases().subSet(first, false, end.base(), true)) {
            if (folder.manifest(base).time() > search.time) {
                break;
            }
            nearest = base;
        }
        return new RestorePoint(
                folder,
                nearest,
                search.time,
                Objects.requireNonNullElse(timeOfDay, instantOf(search.micros)),
                timeOfDay != null);
    }

    private static IllegalStateException cameTwice(@Nullable TimeOption at, long firstTime, long lastTime) {
        return new IllegalStateException(
                ("A server's clock was wrong, so %s has come more than once. Give --at cluster:%d for the first time, or"
                                + " --at cluster:%d for every commit that was stamped by then.")
                        .formatted(at, firstTime, lastTime));
    }

    /** Finds the last whole moment that is within two limits. */
    private static final class Search {
        private final long maxTime;
        private final long maxMicros;
        final StampedMoment stamps;
        private long wanted;
        long time;
        long micros;

        /** Every commit that was stamped by this time of day has been taken. One commit's stamp says nothing of the other groups. */
        long wholeAtMicros;

        boolean hasArrived;
        private boolean hasSeenLaterStamp;
        private boolean isOver;

        /** The last commit that has a fitting stamp, though the search was over, or 0. */
        long secondTime;

        Search(Manifest base, long maxTime, long maxMicros) {
            this.maxTime = maxTime;
            this.maxMicros = maxMicros;
            time = base.time();
            stamps = new StampedMoment(maxMicros, time);
            wanted = maxMicros == Long.MAX_VALUE ? maxTime : time;
            micros = microsOf(base.takenAt());
            wholeAtMicros = micros;
            hasArrived = time == maxTime || micros == maxMicros;
        }

        boolean take(LoggedIncrement logged) {
            Increment increment = logged.increment();
            long wholeTime = increment.through().wholeTime();
            for (HistoryRecord record : HistoryRecord.readAll(increment.records())) {
                long stamp = record.stamp().timeOfDayMicros();
                stamps.take(record.position().time(), stamp);
                if (stamp <= maxMicros && isOver) {
                    secondTime = record.position().time();
                } else if (stamp <= maxMicros && record.position().time() <= maxTime) {
                    wanted = Math.max(wanted, record.position().time());
                    micros = Math.max(micros, stamp);
                }
                hasSeenLaterStamp |= stamp >= maxMicros;
            }
            if (wholeTime <= maxTime) {
                micros = Math.max(micros, increment.wholeAtMicros());
            }
            if (!hasSeenLaterStamp && increment.wholeAtMicros() != 0 && increment.wholeAtMicros() <= maxMicros) {
                // Shares may have been created since the last commit.
                wanted = Math.max(wanted, Math.min(maxTime, wholeTime));
            }
            time = Math.min(wanted, wholeTime);
            wholeAtMicros = increment.wholeAtMicros() == 0 ? wholeAtMicros : increment.wholeAtMicros();
            // A clock that has gone back takes the arrival back too.
            hasArrived = isOver || wholeTime >= maxTime || wholeAtMicros >= maxMicros;
            isOver |= hasArrived && hasSeenLaterStamp && wholeTime - wanted >= OVERSHOOT_MICROS;
            return wholeTime < maxTime;
        }
    }

    private static Instant instantOf(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    /** Tells whether something with that date had happened by this moment. */
    boolean follows(Chronicle.Dating date) {
        return isTimeOfDay ? date.timeOfDayMicros() <= microsOf(timeOfDay) : date.time() <= time;
    }

    private static long microsOf(Instant instant) {
        return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, instant));
    }

    /** Writes an ordinary backup of this moment, with the shares of the pattern. */
    Manifest writeTo(Path path, String pattern, Exactness exactness) throws IOException {
        try (var scratch = new ScratchFile(BackupFile.folderOf(path));
                BackupFile file = BackupFile.open(folder.base(base))) {
            Predicate<String> isWanted = name -> NamePatterns.matches(pattern, name);
            Spool spool = scratch.newSpool(isWanted);
            Manifest manifest = file.manifest();
            List<Consumer<Change>> copies = new ArrayList<>();
            for (int i = 0; i < manifest.shares().size(); i++) {
                copies.add(spool.addCopy(new ListedShare(
                        manifest.ids().get(i),
                        manifest.shares().get(i),
                        manifest.generations().get(i))));
            }
            for (Block block = file.nextBlock(); block != null; block = file.nextBlock()) {
                block.objects().forEach(copies.get(block.share()));
            }
            var inventory = new Inventory(this, manifest);
            BackupFolder.End end = folder.readOn(base, next -> {
                spool.add(next.increment(), time);
                return inventory.take(next);
            });
            if (end.position().wholeTime() < time) {
                throw new IOException(folder.path() + " has lost a file while it was being read");
            }
            inventory.correct(spool);
            if (exactness == Exactness.SHARES_AND_INDEXES) {
                refuseIfAny(inventory.indexesInDoubt());
            }
            if (exactness != Exactness.COMMITS) {
                refuseIfAny(inventory.sharesInDoubt(spool, isWanted));
            }
            BackupFolder.Latest latest = folder.latest();
            return Copies.write(
                    spool,
                    manifest.history(),
                    time,
                    timeOfDay,
                    inventory.indexes(),
                    latest.revocations(),
                    end.position(),
                    latest.consumers(),
                    latest.colocations(),
                    latest.quotas(),
                    inventory.closures(),
                    path);
        }
    }

    private void refuseIfAny(List<String> doubts) {
        if (!doubts.isEmpty()) {
            int named = Math.min(doubts.size(), MOST_DOUBTS_NAMED);
            throw new IllegalStateException(
                    ("%s does not tell whether %s%s existed at %s. Choose another moment, or add --inexact to get just this moment's"
                                    + " commits, with the indexes and empty shares that the backup had last seen before it.")
                            .formatted(
                                    folder.path(),
                                    String.join(", ", doubts.subList(0, named)),
                                    named < doubts.size() ? " and " + (doubts.size() - named) + " more" : "",
                                    timeOfDay));
        }
    }
}
