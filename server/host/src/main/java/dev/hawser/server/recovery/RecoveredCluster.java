package dev.hawser.server.recovery;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.offline.Seed;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.server.directory.copy.FolderLabel;
import dev.hawser.server.gateway.access.SharedKeys;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.store.history.CarriedHistory;
import dev.hawser.server.store.history.HistorySettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A new cluster before its first start, as one file from which each of its servers gets its data folder. So no server has to learn its
 * cluster from another, which might be an old one.
 *
 * @param predecessor the cluster that it was recovered from
 * @param sources the servers whose sealed folders it was built from
 * @param sections where each group's checkpoint is, by number
 * @param historySection where the history of the replayed logs is
 * @param kept how much of the earlier history stays in which folders
 * @param unreadAfter no consumer needs the history up to this time
 * @param roomy the stores that had room for all the replayed history when they were sealed. Another relies on those that are set
 *     to keep no less than it is
 */
public record RecoveredCluster(
        Archive archive,
        long predecessor,
        List<Integer> sources,
        Directory directory,
        List<Long> sections,
        long historySection,
        List<CarriedHistory.Kept> kept,
        long unreadAfter,
        List<Roomy> roomy) {

    /** A store with room, and how much history it is set to keep. */
    public record Roomy(int server, HistorySettings limits) {
        void write(ByteWriter out) {
            limits.writeLimits(out.writeVarint(server));
        }

        static Roomy read(ByteReader in) {
            return new Roomy(in.readInt(), HistorySettings.readLimits(in));
        }
    }

    /** Keeps the files of a sealed folder elsewhere. */
    public interface Attic {
        /** Moves these files out of the folder in their order, each durably before the last. */
        void moveIn(FolderLabel owner, List<String> names) throws IOException;
    }

    byte[] manifest() {
        var out = new ByteWriter().writeLong(predecessor).writeInts(sources);
        directory.write(out);
        out.writeList(sections, (Long section, ByteWriter list) -> list.writeVarint(section));
        return out.writeVarint(historySection)
                .writeList(kept, CarriedHistory.Kept::write)
                .writeVarint(unreadAfter)
                .writeList(roomy, Roomy::write)
                .toArray();
    }

    public static RecoveredCluster open(Archive archive) throws IOException {
        return FileKind.RECOVERED.readManifest(
                archive,
                in -> new RecoveredCluster(
                        archive,
                        in.readLong(),
                        in.readList(ByteReader::readInt),
                        Directory.read(in),
                        in.readList(ByteReader::readVarint),
                        in.readVarint(),
                        in.readList(CarriedHistory.Kept::read),
                        in.hasMore() ? in.readVarint() : 0,
                        in.hasMore() ? in.readList(Roomy::read) : List.of()));
    }

    /**
     * Makes a folder that of one of this cluster's servers. No server starts on it from the first change to the last, and after an
     * interruption this begins again. The caller must keep servers off it meanwhile.
     *
     * @return false if the folder belongs to this cluster already, in which case it has not been changed
     */
    public boolean install(Disk disk, int server, HistorySettings limits, Attic attic) throws IOException {
        if (directory.layout().server(server) == null) {
            throw new IOException("the recovered cluster has the servers %s, and this is server %d"
                    .formatted(
                            directory.layout().members().stream()
                                    .map(ServerEntry::id)
                                    .toList(),
                            server));
        }
        var label = new FolderLabel(directory.cluster(), server);
        boolean isResumed = disk.list().contains(FolderLabel.INSTALLING);
        if (isResumed && label.hasRivalIn(disk)) {
            throw new IOException(
                    "an installation of another file, or for another server, was interrupted on it, and has chosen which history"
                            + " stays. Nothing in it was changed. Run that one again, or move the folder away to give it up");
        }
        FolderLabel found = isResumed ? FolderLabel.readSealed(disk) : SealedFolder.labelOf(disk);
        if (found != null && found.server() != server) {
            throw new IOException("it belongs to %s, and this is server %d. Nothing in it was changed"
                    .formatted(found.describe(), server));
        } else if (found != null && FolderLabel.readSealed(disk) == null) {
            if (found.cluster() == directory.cluster()) {
                return false;
            }
            requireDispensable(found, false);
        } else if (found != null && found.cluster() == directory.cluster()) {
            throw new IOException(
                    "it was sealed as a folder of this very cluster, which this file would take back to its start");
        } else if (found != null) {
            requireDispensable(found, true);
        } else if (!isResumed && new DirectoryFile(disk).exists()) {
            throw new IOException(
                    "it belongs to a cluster that was made by 'hawser init', and has never started. Use an empty folder");
        }
        if (!isResumed) {
            requireRoom(disk, server, limits);
            if (found != null && FolderLabel.readSealed(disk) == null) {
                found.seal(disk);
            }
            disk.open(FolderLabel.INSTALLING).close();
        }
        disk.syncFolder();
        // The label comes before any file moves, so that a later run can tell whose work it finds.
        disk.open(label.name()).close();
        disk.syncFolder();
        var history = new CarriedHistory(disk);
        clear(disk, label, attic, history);
        new DirectoryFile(disk).save(directory);
        List<Seed> seeds = seedsOf(server);
        if (!seeds.isEmpty()) {
            Seed.plant(disk, seeds);
        }
        history.complete(archive.section(historySection), dutyOf(server, limits));
        disk.syncFolder();
        disk.delete(FolderLabel.INSTALLING);
        disk.syncFolder();
        return true;
    }

    private List<Seed> seedsOf(int server) {
        return directory.layout().groups().stream()
                .filter(group -> group.founders().contains(server))
                .map(group -> new Seed(
                        group.number(),
                        group.founders(),
                        group.watermark(),
                        archive.section(sections.get(group.number()))))
                .toList();
    }

    private CarriedHistory.Duty dutyOf(int server, HistorySettings limits) {
        IntFunction<List<Integer>> keepers =
                group -> HistorySources.keeperOf(group, directory.layout()).founders();
        List<Integer> held = IntStream.rangeClosed(1, directory.layout().highestGroup())
                .filter(group -> keepers.apply(group).contains(server))
                .boxed()
                .toList();
        boolean isRoomy = roomy.stream().anyMatch(store -> store.server == server);
        List<Integer> reliable = roomy.stream()
                .filter(store -> store.limits.keepsAsMuchAs(limits))
                .map(Roomy::server)
                .toList();
        List<Integer> keptElsewhere = held.stream()
                .filter(group -> !isRoomy && !Collections.disjoint(reliable, keepers.apply(group)))
                .toList();
        return new CarriedHistory.Duty(held, keptElsewhere, unreadAfter);
    }

    /** It refuses only what is sure not to fit. */
    private void requireRoom(Disk disk, int server, HistorySettings limits) throws IOException {
        long free = disk.freeBytes();
        if (CarriedHistory.fits(archive.file().size(), free)) {
            return;
        }
        var needed = new LongAdder();
        for (Seed seed : seedsOf(server)) {
            seed.chunks().writeTo(chunk -> needed.add(chunk.length));
        }
        needed.add(new CarriedHistory(disk)
                .leastGrowth(server, kept, archive.section(historySection), dutyOf(server, limits)));
        if (needed.sum() > free) {
            throw new IOException(
                    ("its disk has %,d MB free, and needs at least %,d MB for the shares and for the history that consumers have yet to"
                                    + " read. Nothing in it was changed. Make room, with 128 MB to spare, and run this again")
                            .formatted(free >> 20, (needed.sum() >> 20) + 1));
        }
    }

    /** A seal alone is no consent to give a folder up, as the file may be an old one, or another cluster's. */
    private void requireDispensable(FolderLabel found, boolean isSealed) throws IOException {
        if (directory.provenance().predecessors().contains(found.cluster())) {
            return;
        }
        if (found.cluster() != predecessor) {
            throw new IOException(
                    ("it belongs to %s, and this file was recovered from cluster %s, so it lacks what the folder has. Nothing"
                                    + " in it was changed. Build from newly sealed files, or move the folder away to give it up")
                            .formatted(found.describe(), Directory.nameOf(predecessor)));
        }
        ServerEntry entry = Objects.requireNonNull(directory.layout().server(found.server()));
        if (entry.member().store() && !(isSealed && sources.contains(found.server()))) {
            throw new IOException(
                    "this file was built without it, and it may hold commits that the recovery has lost. Nothing in it was"
                            + " changed. Run 'hawser recover seal' on it and build again with that file too, or move the folder away to give it up");
        }
    }

    /** The sealed label leaves last. So while it is there all files are old, and without it all are left from an interrupted run. */
    private void clear(Disk disk, FolderLabel label, Attic attic, CarriedHistory history) throws IOException {
        FolderLabel old = FolderLabel.readSealed(disk);
        List<String> names = new ArrayList<>(disk.list());
        names.remove(FolderLabel.INSTALLING);
        names.remove(label.name());
        // They are the provider's, which may be down too.
        names.remove(SharedKeys.FILE);
        if (old != null) {
            names.removeAll(history.select(old.server(), kept));
            names.remove(old.sealedName());
            names.add(old.sealedName());
            attic.moveIn(old, names);
        } else {
            for (String name : names) {
                if (name.matches("(wal|group)-.*")) {
                    disk.delete(name);
                }
            }
        }
        disk.syncFolder();
    }
}
