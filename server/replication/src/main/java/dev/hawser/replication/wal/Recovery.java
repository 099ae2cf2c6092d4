package dev.hawser.replication.wal;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log when a server starts.
 *
 * <p>A flush is written only after the one before it was synced. So a bad flush with no intact one after it is a torn
 * tail, which was never acknowledged, and one with an intact flush after it is damage. The flushes before damage are the
 * log as it once was, and replicas recover from that as from any old disk. But it is known to be old, so every group is
 * marked as incomplete: nobody can tell whose entries the unreadable flush held.
 *
 * <p>A log that ends before its {@link Extent} is damaged too. One that lacks its oldest segments, or that was copied here
 * and so may be old, is kept as it is, but its groups are marked likewise.
 */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final Disk disk;
    private final Map<Integer, Long> checkpointIndexes;
    private final IncompleteGroups incomplete;
    private final Segments segments = new Segments();
    private final Map<Integer, List<Entry>> entries = new TreeMap<>();

    /** The newest states seen, even beyond damage. */
    private final Map<Integer, HardState> lastStates = new TreeMap<>();

    private long lastSequence;
    private int intactStart;
    private int intactEnd;
    private byte[] lastFlush = new byte[0];
    private boolean damaged;
    private boolean doubted;
    private Extent.@Nullable Found extent;

    private Recovery(Disk disk, Map<Integer, Long> checkpointIndexes) throws IOException {
        this.disk = disk;
        this.incomplete = new IncompleteGroups(disk);
        this.checkpointIndexes = checkpointIndexes;
    }

    /**
     * Reads the log, leaving out each group's entries before its checkpoint, and readies it for writing.
     *
     * @param soleGroups groups that have run here and have no other replica, which a log that is gone cannot tell
     */
    public static Recovery read(Disk disk, Map<Integer, Long> checkpointIndexes, List<Integer> soleGroups)
            throws IOException {
        Recovery recovery = inspect(disk, checkpointIndexes);
        recovery.refuseIfIrreplaceable(soleGroups);
        recovery.doubted = recovery.doubt();
        recovery.tidy(Segments.numbersOn(disk));
        if (recovery.extent == null || recovery.foundLoss()) {
            new Extent(recovery.segments.oldestNumber(), recovery.lastSequence).write(disk);
        }
        return recovery;
    }

    /** Reads the log likewise, but changes nothing on the disk, and so marks no group as incomplete. */
    public static Recovery inspect(Disk disk, Map<Integer, Long> checkpointIndexes) throws IOException {
        var recovery = new Recovery(disk, checkpointIndexes);
        List<Long> numbers = Segments.numbersOn(disk);
        // Fresh memory would cost more than the reading does.
        byte[] file = {};
        var payload = new ByteWriter();
        for (long number : numbers) {
            file = recovery.readFile(number, file);
            recovery.readSegment(file, number, number == numbers.get(0), payload);
        }
        // Only the very first segment can be torn with nothing before it.
        recovery.damaged |= recovery.lastSequence == 0 && numbers.stream().anyMatch(number -> number > 1);
        Extent.Found found = Extent.read(disk);
        recovery.damaged |=
                found != null && recovery.lastSequence < found.extent().sequence();
        recovery.extent = found;
        return recovery;
    }

    /** Returns why the log may lack something of any group, or null. */
    public @Nullable String flaw() {
        String damage = damage(!allGroups().isEmpty());
        return damage == null && extent != null && extent.copied()
                ? "The data folder is a copy, and so may be an old one"
                : damage;
    }

    private @Nullable String damage(boolean hasBeenUsed) {
        if (damaged) {
            return "The write-ahead log is damaged";
        } else if (extent == null) {
            return hasBeenUsed ? "The file that says how far the write-ahead log reaches is missing or damaged" : null;
        }
        long oldest = extent.extent().oldestSegment();
        return segments.oldestNumber() > oldest ? "The write-ahead log lacks " + Segments.name(oldest) : null;
    }

    public Map<Integer, HardState> states() {
        return segments.states();
    }

    /** Hands over a group's entries, which are consecutive. */
    public List<Entry> takeEntries(int group) {
        List<Entry> taken = entries.remove(group);
        return taken == null ? List.of() : taken;
    }

    public boolean isIncomplete(int group) {
        return incomplete.contains(group);
    }

    /** Tells whether the group was stopped because it had gone on without commits that it had confirmed. */
    public boolean isForked(int group) {
        return incomplete.forked().contains(group);
    }

    /** Tells whether all groups have been marked as incomplete. */
    public boolean foundLoss() {
        return damaged || doubted;
    }

    Segments segments() {
        return segments;
    }

    IncompleteGroups incomplete() {
        return incomplete;
    }

    /** Returns the number of the last flush that is intact. */
    public long lastSequence() {
        return lastSequence;
    }

    private void readSegment(byte[] file, long number, boolean isOldest, ByteWriter payload) throws IOException {
        int offset = 0;
        for (Flush flush = Flush.find(file, number, 0, payload);
                flush != null;
                flush = Flush.find(file, number, offset, payload)) {
            List<LogRecord> records = decode(flush, number);
            records.forEach(record -> lastStates.put(record.group(), record.state()));
            boolean follows = lastSequence == 0 ? isOldest : flush.sequence() == lastSequence + 1;
            damaged |= !follows || flush.offset() != offset;
            if (!damaged) {
                if (offset == 0) {
                    segments.begin(number);
                }
                segments.add(records, flush.end() - offset);
                for (LogRecord record : records) {
                    replay(record);
                }
                lastSequence = flush.sequence();
                intactStart = flush.offset();
                intactEnd = flush.end();
            }
            offset = flush.end();
        }
        if (segments.newestNumber() == number) {
            lastFlush = Arrays.copyOfRange(file, intactStart, intactEnd);
        }
    }

    /** Returns a segment's content, in the given array if that has its length. */
    private byte[] readFile(long number, byte[] spare) throws IOException {
        try (Disk.File file = disk.open(Segments.name(number))) {
            // A killed process leaves writes that can be read but are not durable yet.
            file.sync();
            byte[] bytes = spare.length == file.size() ? spare : new byte[Math.toIntExact(file.size())];
            file.read(0, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    private static List<LogRecord> decode(Flush flush, long number) throws IOException {
        if (flush.version() != Flush.VERSION) {
            throw new IOException(Segments.name(number) + " has format version " + flush.version()
                    + ", which this release of Hawser cannot read.");
        }
        try {
            List<LogRecord> records = new ArrayList<>();
            for (ByteReader in = flush.payload().reader(); in.hasMore(); ) {
                records.add(LogRecord.read(in));
            }
            return records;
        } catch (MalformedException e) {
            throw new IOException(Segments.name(number) + " holds a record that makes no sense: " + e.getMessage(), e);
        }
    }

    private void replay(LogRecord record) throws IOException {
        List<Entry> log = entries.computeIfAbsent(record.group(), group -> new ArrayList<>());
        if (record.truncateFrom() != LogRecord.KEEP_ALL) {
            while (!log.isEmpty() && log.get(log.size() - 1).index() >= record.truncateFrom()) {
                log.remove(log.size() - 1);
            }
        }
        long checkpointIndex = checkpointIndexes.getOrDefault(record.group(), 0L);
        for (Entry entry : record.entries()) {
            if (!log.isEmpty() && entry.index() != log.get(log.size() - 1).index() + 1) {
                throw new IOException("The log of group " + record.group() + " skips to index " + entry.index());
            }
            if (entry.index() >= checkpointIndex) {
                log.add(entry);
            }
        }
    }

    /** Marks all groups as incomplete if the log may lack something though it can be read, and tells whether it may. */
    private boolean doubt() throws IOException {
        String reason = flaw();
        if (reason == null) {
            // A newcomer's checkpoint can be durable before its first record, so this says nothing of other groups.
            Set<Integer> unlogged = allGroups();
            unlogged.removeAll(lastStates.keySet());
            incomplete.addAll(disk, unlogged);
            return false;
        }
        if (!damaged) {
            incomplete.addAll(disk, allGroups());
            LOG.warn(
                    "{}. This server's replicas do not vote until they have caught up with the others. A group in which"
                            + " that holds for most replicas stays stopped: see 'hawser status'.",
                    reason);
        }
        return true;
    }

    /** Returns the groups of which the disk has anything, even beyond damage. */
    public Set<Integer> allGroups() {
        Set<Integer> groups = new TreeSet<>(lastStates.keySet());
        groups.addAll(checkpointIndexes.keySet());
        return groups;
    }

    private void tidy(List<Long> numbers) throws IOException {
        long lastIntact = segments.newestNumber();
        if (damaged) {
            incomplete.addAll(disk, allGroups());
            LOG.error(
                    "The write-ahead log is damaged after byte {} of {}. The rest is set aside in *{} files, and"
                            + " will be fetched from the other replicas. A group in which most replicas are damaged stays"
                            + " stopped: see 'hawser status'.",
                    intactEnd,
                    Segments.name(lastIntact),
                    GuardedDisk.DAMAGED_SUFFIX);
            if (lastIntact > 0) {
                setTailAside(lastIntact);
            }
        }
        if (lastIntact > 0) {
            rewriteLastFlush(lastIntact);
        }
        for (long number : numbers) {
            String name = Segments.name(number);
            if (number > lastIntact && damaged) {
                disk.rename(name, GuardedDisk.nameAside(disk, name));
            } else if (number > lastIntact) {
                disk.delete(name);
            }
        }
        for (String name : disk.list()) {
            if (name.startsWith(SpareFiles.PREFIX)) {
                disk.delete(name);
            }
        }
        disk.syncFolder();
    }

    /**
     * Its fsync may have failed. Linux then keeps it in the cache but never writes it, so the log would go on behind a hole.
     * Nothing is written after a failure, so no earlier flush can be like that. It is not read again, as the cache may have let it go.
     */
    private void rewriteLastFlush(long number) throws IOException {
        try (Disk.File file = disk.open(Segments.name(number))) {
            file.write(intactStart, ByteBuffer.wrap(lastFlush));
            file.sync();
        }
    }

    private void refuseIfIrreplaceable(List<Integer> soleGroups) throws IOException {
        var sole = new TreeSet<>(soleGroups);
        lastStates.forEach((group, state) -> {
            if (state.soleVoter()) {
                sole.add(group);
            }
        });
        String damage = sole.isEmpty() ? null : damage(true);
        if (damage != null) {
            throw new IOException(damage + (damaged ? placeOfDamage() : "") + ", and group " + sole.first()
                    + " has no other replica. The log was left as it is. Put back any file that is missing. Otherwise run"
                    + " 'hawser recover', or restore a backup.");
        }
    }

    private String placeOfDamage() {
        return lastSequence == 0
                ? " from its start, or its wal-* files are missing"
                : " after byte " + intactEnd + " of " + Segments.name(segments.newestNumber());
    }

    private void setTailAside(long number) throws IOException {
        byte[] bytes = readFile(number, new byte[0]);
        try (Disk.File copy = disk.open(GuardedDisk.nameAside(disk, Segments.name(number)));
                Disk.File original = disk.open(Segments.name(number))) {
            copy.write(0, ByteBuffer.wrap(bytes));
            copy.sync();
            disk.syncFolder();
            original.truncate(intactEnd);
            original.sync();
        }
    }
}
