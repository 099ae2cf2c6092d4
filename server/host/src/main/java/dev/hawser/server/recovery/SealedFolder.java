package dev.hawser.server.recovery;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.offline.LogExport;
import dev.hawser.replication.offline.SealedLog;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.FolderMemory;
import dev.hawser.server.HeldRevocations;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.HeldRevocation;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.server.directory.copy.FolderLabel;
import dev.hawser.server.store.history.HeldBlocks;
import dev.hawser.server.store.history.HistorySettings;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data folder on which its server never starts again, as one file. Whether the folder is a copy shows only on its own machine, so the
 * file has the verdict on each log, and may itself be copied.
 *
 * @param flushes how many its write-ahead log has
 * @param directory its copy, or null if that is damaged
 * @param history what its history's files have. Those stay in the folder
 * @param freeBytes the room on its disk. The file of an earlier release tells of no room, and of no history
 * @param limits how much history its server is set to keep
 * @param revocations those that its server has enforced though the directory had not recorded them
 */
public record SealedFolder(
        Archive archive,
        FolderLabel label,
        long flushes,
        FolderMemory memory,
        @Nullable Directory directory,
        List<SealedLog> logs,
        List<HeldBlocks> history,
        long freeBytes,
        HistorySettings limits,
        List<HeldRevocation> revocations) {

    /**
     * Seals a folder, unless it is sealed already, and writes it into an empty file. The caller must keep servers off it meanwhile.
     *
     * @param server the server whose folder it is meant to be
     */
    public static SealedFolder seal(Disk disk, int server, HistorySettings limits, Archive into) throws IOException {
        FolderLabel label = labelOf(disk);
        if (label == null) {
            throw new IOException(
                    "it holds nothing of any cluster, so there is nothing to seal. Leave this server out");
        } else if (label.server() != server) {
            throw new IOException("it belongs to %s, and this is server %d. Nothing in it was changed"
                    .formatted(label.describe(), server));
        }
        // A folder of a format that this release cannot read is refused before it is sealed.
        Directory directory = new DirectoryFile(disk).load();
        var export = new LogExport(disk);
        label.seal(disk);
        Archive.Writer writer = FileKind.SEALED.begin(into);
        var folder = new SealedFolder(
                into,
                label,
                export.flushes(),
                FolderMemory.on(disk),
                directory,
                export.writeTo(writer),
                HeldBlocks.on(disk),
                disk.freeBytes(),
                limits,
                HeldRevocations.on(disk));
        writer.finish(folder.manifest());
        return folder;
    }

    /** Returns the label of a folder, sealed or not, or null if it has none. */
    static @Nullable FolderLabel labelOf(Disk disk) throws IOException {
        FolderLabel sealed = FolderLabel.readSealed(disk);
        // An installation that was interrupted may have moved some of a sealed folder's files away.
        return sealed != null && !disk.list().contains(FolderLabel.INSTALLING) ? sealed : FolderLabel.read(disk);
    }

    public static SealedFolder open(Archive archive) throws IOException {
        return FileKind.SEALED.readManifest(
                archive,
                in -> new SealedFolder(
                        archive,
                        new FolderLabel(in.readLong(), in.readInt()),
                        in.readVarint(),
                        FolderMemory.read(in),
                        in.readBoolean() ? Directory.read(in) : null,
                        in.readList(SealedLog::read),
                        in.hasMore() ? in.readList(HeldBlocks::read) : List.of(),
                        in.hasMore() ? in.readVarint() : 0,
                        in.hasMore() ? HistorySettings.readLimits(in) : HistorySettings.DEFAULT,
                        in.hasMore() ? in.readList(HeldRevocation::read) : List.of()));
    }

    public int server() {
        return label.server();
    }

    /** A group forks only if most of its volumes were rolled back, and with them all the other groups there. */
    boolean hasForkedGroup() {
        return logs.stream().anyMatch(SealedLog::forked);
    }

    private byte[] manifest() {
        var out = new ByteWriter()
                .writeLong(label.cluster())
                .writeVarint(label.server())
                .writeVarint(flushes);
        memory.write(out);
        out.writeBoolean(directory != null);
        if (directory != null) {
            directory.write(out);
        }
        out.writeList(logs, SealedLog::write)
                .writeList(history, HeldBlocks::write)
                .writeVarint(freeBytes);
        limits.writeLimits(out);
        return out.writeList(revocations, HeldRevocation::write).toArray();
    }
}
