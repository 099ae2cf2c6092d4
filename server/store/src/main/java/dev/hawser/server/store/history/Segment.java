package dev.hawser.server.store.history;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.replication.world.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive blocks, which may be {@link Packed}. While blocks are added, its name ends in {@code .open}. It is then <em>finished</em> with one more block,
 * which sums up the others and has their {@link TimesOfDay} in place of records, and that block's length, so that a start need not read it. Only the name says that a file is finished, as
 * clients choose the last bytes of a torn one.
 */
final class Segment {
    static final Pattern NAME = Pattern.compile("history-(\\d{1,9})-[0-9a-f]{16}(\\.open)?");

    private static final String OPEN = ".open";
    private static final int EXTENT_BYTES = 64 << 10;

    /** Syncing this often keeps the disk's queue short, where the write-ahead log's fsync would wait behind it. */
    private static final int SYNC_EVERY_BYTES = 1 << 20;

    /**
     * Some blocks that are read together.
     *
     * @param plainBytes their length once they are unpacked
     */
    record Extent(int offset, int length, int plainBytes, Summary summary, TimesOfDay times) {
        static Extent of(int offset, int length, Block stored) {
            Slice records = stored.records();
            if (!Packed.is(stored)) {
                return new Extent(
                        offset, length, length, stored.summary(), TimesOfDay.of(HistoryRecord.readAll(records)));
            }
            Packed head = Packed.read(records.reader());
            return new Extent(
                    offset, length, length - records.length() + head.plainBytes(), stored.summary(), head.times());
        }
    }

    /** Says that a file does not hold what it should. */
    static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        final transient Segment segment;

        DamagedException(Segment segment, boolean isFailedSync, @Nullable Exception cause) {
            super(segment.name + (isFailedSync ? " could not be synced" : " is damaged"), cause);
            this.segment = segment;
        }
    }

    private final Disk disk;
    private String name;
    private Summary summary;
    private @Nullable TimesOfDay times;

    /** The length of its blocks. */
    private int bytes;

    /** The unpacked length of the blocks that this run has added. */
    private long plainBytes;

    private int syncedBytes;
    private boolean isNew;

    /** A finished segment has these only while it is being read. */
    private List<Extent> extents = new ArrayList<>();

    /** For how many ticks nobody has read it. */
    long unreadTicks = Integer.MAX_VALUE;

    private Segment(Disk disk, String name, Summary summary, @Nullable TimesOfDay times, int bytes) {
        this.times = times;
        this.disk = disk;
        this.name = name;
        this.summary = summary;
        this.bytes = bytes;
    }

    /** Makes a segment whose file comes with the first {@link #append}, which must begin with this block. */
    static Segment startingWith(Disk disk, int group, Summary first) {
        return new Segment(
                disk,
                String.format(Locale.ROOT, "history-%d-%016x%s", group, first.after(), OPEN),
                first,
                TimesOfDay.NONE,
                0);
    }

    /** Opens a file of an earlier run, up to its first bad block. It returns null if that leaves nothing. */
    static @Nullable Segment load(Disk disk, String name) throws IOException {
        Segment finished = name.endsWith(OPEN) ? null : loadFinished(disk, name);
        return finished != null ? finished : salvage(disk, name);
    }

    private static @Nullable Segment loadFinished(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            int end = Math.toIntExact(file.size()) - Integer.BYTES;
            int length = end < 0
                    ? 0
                    : ByteBuffer.wrap(read(file, end, Integer.BYTES)).getInt();
            ByteReader.require(length > 0 && length < end, "a summary has the wrong length");
            byte[] last = read(file, end - length, length);
            Block sum = Block.read(new ByteReader(last), last);
            TimesOfDay times = sum.records().length() == 0
                    ? null
                    : TimesOfDay.read(sum.records().reader());
            return new Segment(disk, name, sum.summary(), times, end - length);
        } catch (MalformedException damaged) {
            return null;
        }
    }

    private static @Nullable Segment salvage(Disk disk, String name) throws IOException {
        List<Extent> intact = scan(disk, name);
        return intact.stream()
                .map(Extent::summary)
                .reduce(Summary::plus)
                .map(summary -> new Segment(disk, name, summary, timesOf(intact), endOf(intact)))
                .orElse(null);
    }

    /** Returns what lies before the first bad block, or null. */
    @Nullable
    Segment salvage() throws IOException {
        return salvage(disk, name);
    }

    Summary summary() {
        return summary;
    }

    /** Returns null for a file that was finished in folder format 8 or before, until it has been read. */
    @Nullable
    TimesOfDay times() {
        return times;
    }

    int bytes() {
        return bytes;
    }

    boolean isFinished() {
        return !name.endsWith(OPEN);
    }

    /** A file of an earlier run takes no more, since blocks that were cut off at the start could come to life behind the new ones. */
    boolean takesMore() {
        return !isFinished() && isNew;
    }

    /** Nothing here changes if the write fails. */
    void append(List<Block> blocks, Packer packer) throws IOException {
        ByteWriter room =
                packer.roomFor(blocks.stream().mapToInt(Block::usualBytes).sum());
        List<Extent> added = new ArrayList<>();
        try (Disk.File file = disk.open(name)) {
            var destination = new Appending(file, room, added);
            for (Block block : blocks) {
                packer.add(block, destination);
            }
            file.write(bytes, ByteBuffer.wrap(room.array(), 0, room.size()));
        }
        isNew = true;
        for (Extent extent : added) {
            long after = extent.summary.after();
            invariant(
                    extent.offset == 0 || after == summary.through(),
                    "the block after %s follows block %s",
                    after,
                    summary.through());
            summary = extent.offset == 0 ? extent.summary : summary.plus(extent.summary);
            extend(extents, extent);
        }
        times = Objects.requireNonNull(times).plus(timesOf(added));
        bytes += room.size();
        plainBytes += added.stream().mapToLong(Extent::plainBytes).sum();
    }

    /** The file, and behind its end the blocks that are about to be written. */
    private final class Appending implements Packer.Destination {
        private final Disk.File file;
        private final ByteWriter room;
        private final List<Extent> added;
        private long addedPlainBytes;

        Appending(Disk.File file, ByteWriter room, List<Extent> added) {
            this.file = file;
            this.room = room;
            this.added = added;
        }

        @Override
        public int salt() {
            return name.hashCode();
        }

        @Override
        public long spareBytes() {
            return Packer.MAX_RATIO * ((long) bytes + room.size()) - plainBytes - addedPlainBytes;
        }

        @Override
        public boolean has(int offset, byte[] array, int from, int to) throws IOException {
            int length = to - from;
            int inRoom = offset - bytes;
            if (inRoom >= 0) {
                return length <= room.size() - inRoom
                        && Arrays.equals(room.array(), inRoom, inRoom + length, array, from, to);
            }
            return length <= bytes - offset && Arrays.equals(read(file, offset, length), 0, length, array, from, to);
        }

        @Override
        public int add(Block stored) {
            int start = room.size();
            stored.write(room);
            Extent extent = Extent.of(bytes + start, room.size() - start, stored);
            added.add(extent);
            addedPlainBytes += extent.plainBytes;
            return bytes + room.size() - stored.records().length();
        }
    }

    void syncIfDue() throws IOException {
        if (bytes - syncedBytes >= SYNC_EVERY_BYTES) {
            sync();
        }
    }

    void sync() throws IOException {
        if (!isFinished() && syncedBytes < bytes) {
            try (Disk.File file = disk.open(name)) {
                sync(file);
            }
        }
    }

    /** A failed sync may have dropped what it was given, though that can still be read. It must count as missing, to be written again. */
    private void sync(Disk.File file) throws IOException {
        if (!isNew) {
            rewrite(file);
        }
        try {
            file.sync();
            syncedBytes = bytes;
        } catch (IOException failure) {
            file.truncate(isNew ? syncedBytes : bytes);
            throw new DamagedException(this, true, failure);
        }
    }

    /** What was found in a file may be only in the cache, where a failed sync has left it. No later sync saves that by itself. */
    private void rewrite(Disk.File file) throws IOException {
        for (int offset = syncedBytes; offset < bytes; offset += EXTENT_BYTES) {
            file.write(offset, ByteBuffer.wrap(read(file, offset, Math.min(EXTENT_BYTES, bytes - offset))));
        }
    }

    void finish() throws IOException {
        var out = new ByteWriter();
        new Block(summary, Objects.requireNonNull(times).write(new ByteWriter()).toSlice()).write(out);
        out.writeFixed32(out.size());
        try (Disk.File file = disk.open(name)) {
            file.truncate(bytes);
            file.write(bytes, ByteBuffer.wrap(out.toArray()));
            sync(file);
        }
        String finished = name.substring(0, name.length() - OPEN.length());
        disk.rename(name, finished);
        name = finished;
    }

    /** Copies its intact blocks up to the end of a batch into a durable, unfinished file, whose name has this prefix. */
    void copyThrough(long sequence, String prefix) throws IOException {
        var copy = new Segment(disk, prefix + name + (isFinished() ? OPEN : ""), summary, TimesOfDay.NONE, 0);
        // Each block is copied as it is stored, so that the values to which later ones refer keep their offsets.
        Packer unchanged = Packer.leavingPlain();
        for (Extent extent : scan(disk, name)) {
            // Only a block of idle batches can reach past the end of one.
            copy.append(
                    read(extent, false).stream()
                            .filter(block -> block.summary().after() < sequence)
                            .map(block -> new Block(block.summary().within(0, sequence), block.records()))
                            .toList(),
                    unchanged);
        }
        copy.sync();
    }

    void delete() throws IOException {
        disk.delete(name);
    }

    void forgetExtents() {
        if (isFinished()) {
            extents.clear();
        }
    }

    List<Extent> extents() throws IOException {
        if (extents.isEmpty()) {
            extents = scan(disk, name);
            times = timesOf(extents);
        }
        if (endOf(extents) != bytes) {
            throw new DamagedException(this, false, null);
        }
        unreadTicks = 0;
        return extents;
    }

    /** Reads all of it, to find damage. */
    void verify() throws IOException {
        List<Extent> intact = scan(disk, name);
        if (endOf(intact) < bytes) {
            throw new DamagedException(this, false, null);
        }
        times = timesOf(intact);
    }

    List<Block> read(Extent extent) throws IOException {
        return read(extent, true);
    }

    private List<Block> read(Extent extent, boolean unpacks) throws IOException {
        try (Disk.File file = disk.open(name)) {
            Packed.Earlier earlier =
                    (offset, target, position, length) -> file.read(offset, ByteBuffer.wrap(target, position, length));
            List<Block> blocks = new ArrayList<>();
            long sequence = extent.summary.after();
            for (Block block : Block.readAll(Slice.of(read(file, extent.offset, extent.length)))) {
                ByteReader.require(block.summary().after() == sequence, "a block is out of place");
                sequence = block.summary().through();
                blocks.add(unpacks ? Packed.unpack(block, earlier) : block);
            }
            return blocks;
        } catch (MalformedException | EOFException damaged) {
            throw new DamagedException(this, false, damaged);
        }
    }

    List<HistoryRecord> records(Extent extent) throws IOException {
        List<HistoryRecord> all = new ArrayList<>();
        read(extent).forEach(block -> all.addAll(HistoryRecord.readAll(block.records())));
        return all;
    }

    private static byte[] read(Disk.File file, int offset, int length) throws IOException {
        byte[] content = new byte[length];
        file.read(offset, ByteBuffer.wrap(content));
        return content;
    }

    /** Returns the extents up to the first block that is bad or does not follow, as the one that finishes a file does not. */
    private static List<Extent> scan(Disk disk, String name) throws IOException {
        List<Extent> found = new ArrayList<>();
        try (Disk.File file = disk.open(name)) {
            // Each piece starts with the first block that the one before did not hold whole.
            for (int offset = -1; endOf(found) > offset && endOf(found) < file.size(); ) {
                offset = endOf(found);
                long left = file.size() - offset;
                long firstBytes = left < Integer.BYTES
                        ? 0
                        : ByteBuffer.wrap(read(file, offset, Integer.BYTES)).getInt();
                scan(read(file, offset, (int) Math.min(left, Math.max(0, firstBytes) + 4 * EXTENT_BYTES)), found);
            }
        }
        return found;
    }

    private static void scan(byte[] piece, List<Extent> found) {
        var in = new ByteReader(piece);
        try {
            while (in.hasMore()) {
                int start = in.position();
                Block next = Block.read(in, piece);
                if (!found.isEmpty()
                        && next.summary().after()
                                != found.get(found.size() - 1).summary.through()) {
                    return;
                }
                extend(found, Extent.of(endOf(found), in.position() - start, next));
            }
        } catch (MalformedException cutOrDamaged) {
            // The caller sees how far it got.
        }
    }

    private static void extend(List<Extent> extents, Extent next) {
        int last = extents.size() - 1;
        if (last < 0 || extents.get(last).plainBytes >= EXTENT_BYTES) {
            extents.add(next);
        } else {
            Extent before = extents.get(last);
            extents.set(
                    last,
                    new Extent(
                            before.offset,
                            before.length + next.length,
                            before.plainBytes + next.plainBytes,
                            before.summary.plus(next.summary),
                            before.times.plus(next.times)));
        }
    }

    private static TimesOfDay timesOf(List<Extent> extents) {
        return extents.stream().map(Extent::times).reduce(TimesOfDay.NONE, TimesOfDay::plus);
    }

    private static int endOf(List<Extent> extents) {
        return extents.isEmpty() ? 0 : extents.get(extents.size() - 1).offset + extents.get(extents.size() - 1).length;
    }
}
