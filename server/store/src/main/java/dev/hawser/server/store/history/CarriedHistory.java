package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;

/**
 * Carries one folder's history into a recovered cluster. The files may hold many gigabytes, so they stay where they are, as far as the
 * checkpoints from which the recovery has replayed. The rest comes from that replay. Both steps can be repeated after an interruption.
 */
public final class CarriedHistory {
    /** It stands before the name of a shortened copy, until the original has left the folder. */
    private static final String SHORTENED = "shortened-";

    /**
     * What stays of one group's files.
     *
     * @param index of the last batch that stays
     * @param stores the others may have a history that the recovered log does not continue
     */
    public record Kept(int group, long index, List<Integer> stores) {
        public void write(ByteWriter out) {
            out.writeVarint(group).writeVarint(index).writeInts(stores);
        }

        public static Kept read(ByteReader in) {
            return new Kept(in.readInt(), in.readVarint(), in.readList(ByteReader::readInt));
        }
    }

    /**
     * What a store is to keep of the replayed history.
     *
     * @param keptElsewhere those of its groups for which another store has room
     * @param unreadAfter no consumer needs the commits up to this time
     */
    public record Duty(List<Integer> groups, List<Integer> keptElsewhere, long unreadAfter) {}

    /** Some of a group's blocks. The files that stay and the logs of several servers may all have the same one, which is written once. */
    private static final class Stretches {
        private final TreeMap<Long, Long> ends = new TreeMap<>();

        /** Tells whether any of these blocks is new. */
        boolean add(long after, long through) {
            Map.Entry<Long, Long> before = ends.floorEntry(after);
            if (through <= after || (before != null && through <= before.getValue())) {
                return false;
            }
            ends.put(before != null && after <= before.getValue() ? before.getKey() : after, through);
            return true;
        }
    }

    private final Disk disk;
    private final Map<Integer, GroupHistory> groups = new TreeMap<>();

    public CarriedHistory(Disk disk) {
        this.disk = disk;
    }

    /** Changes no old file, and returns the names that must stay in the folder when the others leave it. */
    public List<String> select(int server, List<Kept> kept) throws IOException {
        Map<Integer, Long> ends = endsOn(server, kept);
        List<String> staying = new ArrayList<>();
        for (String name : disk.list()) {
            long end = ends.getOrDefault(groupOf(name), 0L);
            Segment segment = end == 0 ? null : Segment.load(disk, name);
            if (segment != null && segment.summary().through() <= end) {
                staying.add(name);
            } else if (segment != null && segment.summary().after() < end) {
                segment.copyThrough(end, SHORTENED);
            }
        }
        disk.syncFolder();
        staying.addAll(shortenedCopies());
        return staying;
    }

    /** Returns the last block of each group that may stay in a server's files. */
    private static Map<Integer, Long> endsOn(int server, List<Kept> kept) {
        Map<Integer, Long> ends = new TreeMap<>();
        kept.stream()
                .filter(each -> each.stores.contains(server))
                .forEach(each -> ends.put(each.group, Recorder.lastSequenceOf(each.index)));
        return ends;
    }

    /** Tells whether so many bytes can be written with no history given up. */
    public static boolean fits(long bytes, long freeBytes) {
        return bytes <= freeBytes - Retention.LEAST_FREE_BYTES;
    }

    /** Returns by how much the files grow if all is given up that may be, which can be less than nothing. It changes no file. */
    public long leastGrowth(int server, List<Kept> kept, Archive.Source replayed, Duty duty) throws IOException {
        var bytes = new LongAdder();
        Map<Integer, Long> ends = endsOn(server, kept);
        Map<Integer, Stretches> had = new TreeMap<>();
        duty.groups.forEach(group -> had.put(group, new Stretches()));
        for (String name : disk.list()) {
            Stretches ofGroup = had.get(groupOf(name));
            Segment segment = ofGroup == null ? null : Segment.load(disk, name);
            if (ofGroup != null && segment != null) {
                Summary file = segment.summary();
                ofGroup.add(file.after(), Math.min(file.through(), ends.getOrDefault(groupOf(name), 0L)));
                if (file.endTime() <= duty.unreadAfter) {
                    bytes.add(-segment.bytes());
                }
            }
        }
        replayed.writeTo(piece -> blocksIn(piece).forEach((group, blocks) -> {
            Stretches ofGroup = had.get(group);
            if (ofGroup != null && !duty.keptElsewhere.contains(group)) {
                for (Block block : blocks) {
                    Summary summary = block.summary();
                    if (ofGroup.add(summary.after(), summary.through()) && summary.endTime() > duty.unreadAfter) {
                        bytes.add(block.records().length());
                    }
                }
            }
        }));
        return bytes.sum();
    }

    /**
     * Adds what the {@link OfflineHistory} has, once the other old files have left. For want of room, it gives up what has been read, and
     * then leaves out what another store keeps.
     */
    public void complete(Archive.Source replayed, Duty duty) throws IOException {
        for (String name : shortenedCopies()) {
            disk.rename(name, name.substring(SHORTENED.length()));
        }
        disk.syncFolder();
        for (String name : disk.list()) {
            if (duty.groups.contains(groupOf(name))) {
                historyOf(groupOf(name)).load(name);
            }
        }
        replayed.writeTo(piece -> {
            Map<Integer, List<Block>> blocks = blocksIn(piece);
            makeRoom(duty.unreadAfter);
            for (int group : duty.groups) {
                if (!duty.keptElsewhere.contains(group) || fits(0, disk.freeBytes())) {
                    historyOf(group).add(blocks.getOrDefault(group, List.of()));
                }
            }
        });
        for (GroupHistory history : groups.values()) {
            history.sync();
        }
    }

    private static Map<Integer, List<Block>> blocksIn(byte[] piece) {
        Map<Integer, List<Block>> blocks = new TreeMap<>();
        for (var in = new ByteReader(piece); in.hasMore(); ) {
            blocks.computeIfAbsent(in.readInt(), unused -> new ArrayList<>()).add(Block.read(in, piece));
        }
        return blocks;
    }

    private void makeRoom(long unreadAfter) throws IOException {
        while (disk.freeBytes() < Retention.LEAST_FREE_BYTES) {
            Optional<GroupHistory> oldest = groups.values().stream()
                    .filter(history -> history.oldest() != null && Retention.endOfOldest(history) <= unreadAfter)
                    .min(Comparator.comparingLong(Retention::endOfOldest));
            if (oldest.isEmpty()) {
                return;
            }
            oldest.get().dropOldest();
        }
    }

    private List<String> shortenedCopies() throws IOException {
        return disk.list().stream().filter(name -> name.startsWith(SHORTENED)).toList();
    }

    private GroupHistory historyOf(int group) {
        return groups.computeIfAbsent(
                group, unused -> new GroupHistory(group, disk, HistorySettings.DEFAULT, Packer.leavingPlain()));
    }

    /** Returns -1 if the file is no segment. */
    private static int groupOf(String name) {
        Matcher parts = Segment.NAME.matcher(name);
        return parts.matches() ? Integer.parseInt(parts.group(1)) : -1;
    }
}
