package dev.hawser.server.directory.copy;

import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Directory;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says whose a data folder is. On another server's folder a server would discard replicas that it was never given, and
 * on another cluster's it could win elections with that cluster's log.
 *
 * <p>It is the name of an empty file, so it cannot be torn or rot. It is made before the first log.
 */
public record FolderLabel(long cluster, int server) {
    private static final Pattern NAME = Pattern.compile("server-(\\d{1,9})-of-([0-9a-f]{16})");

    /** The empty file that marks a folder into which a recovered cluster is still being written. */
    public static final String INSTALLING = "installing";

    /** Goes before the label of a sealed folder. Releases that know no seal then find a log without a label, and refuse it too. */
    private static final String SEALED = "sealed-";

    /**
     * Returns the label, or null if the folder has neither one nor any replica's files.
     *
     * @throws IOException if no server may start on the folder
     */
    public static @Nullable FolderLabel read(Disk disk) throws IOException {
        List<String> names = disk.list();
        FolderLabel sealed = readSealed(disk);
        if (names.contains(INSTALLING)) {
            throw new IOException("'hawser recover install' was interrupted on it. Run that again");
        } else if (sealed != null) {
            throw new IOException(
                    ("it was sealed for a recovery, and %s never starts on it again. Go on with 'hawser recover install':"
                                    + " see 'Recovery' in docs/operations.md")
                            .formatted(sealed.describe()));
        }
        List<Matcher> labels =
                names.stream().map(NAME::matcher).filter(Matcher::matches).toList();
        if (labels.size() > 1) {
            throw new IOException("it holds the files of more than one server: %s"
                    .formatted(names.stream().filter(NAME.asMatchPredicate()).toList()));
        }
        if (labels.size() == 1) {
            return of(labels.get(0));
        }
        if (names.stream().anyMatch(name -> name.startsWith("wal-") || name.startsWith("group-"))) {
            throw new IOException(
                    "it holds a log or checkpoints, but not the file 'server-ID-of-CLUSTER' that says whose"
                            + " they are. Put that file back, or use an empty folder");
        }
        return null;
    }

    /** Labels a folder that has no label, and refuses one that has another. */
    public void claim(Disk disk) throws IOException {
        FolderLabel found = read(disk);
        if (found == null) {
            disk.open(name()).close();
        } else if (!found.equals(this)) {
            throw new IOException(
                    ("it belongs to %s, and this is %s. Nothing in it was changed. Check the server's id, and"
                                    + " which volume it was given")
                            .formatted(found.describe(), describe()));
        }
        disk.syncFolder();
    }

    /** Returns the label of a sealed folder, or null if the folder is not sealed. */
    public static @Nullable FolderLabel readSealed(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(name -> name.startsWith(SEALED))
                .map(name -> NAME.matcher(name.substring(SEALED.length())))
                .filter(Matcher::matches)
                .map(FolderLabel::of)
                .findAny()
                .orElse(null);
    }

    /** Tells whether the folder has a label other than this one. That of a seal does not count. */
    public boolean hasRivalIn(Disk disk) throws IOException {
        return disk.list().stream().filter(NAME.asMatchPredicate()).anyMatch(other -> !other.equals(name()));
    }

    /** Seals the folder that has this label, for good, and changes nothing else in it. */
    public void seal(Disk disk) throws IOException {
        if (disk.list().contains(name())) {
            disk.rename(name(), sealedName());
        }
        disk.syncFolder();
    }

    public String name() {
        return String.format(Locale.ROOT, "server-%d-of-%016x", server, cluster);
    }

    public String sealedName() {
        return SEALED + name();
    }

    private static FolderLabel of(Matcher label) {
        return new FolderLabel(Long.parseUnsignedLong(label.group(2), 16), Integer.parseInt(label.group(1)));
    }

    public String describe() {
        return "server %d of cluster %s".formatted(server, Directory.nameOf(cluster));
    }
}
