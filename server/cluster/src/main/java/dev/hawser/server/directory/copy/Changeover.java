package dev.hawser.server.directory.copy;

import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.History;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a store that a force has left behind goes over to the forced directory, at its next start. It copies all its files, forgets the
 * groups that have been given up, and only then saves that directory. After a crash it goes on from the step that it had reached.
 *
 * @param givenUp the groups that the caller must forget durably, between {@link #begin} and {@link #finish}
 */
public record Changeover(Directory forced, List<Integer> givenUp) {
    private static final Logger LOG = LoggerFactory.getLogger(Changeover.class);

    /** The forced directory's name once the files have been copied. */
    private static final String TAKING = "directory.taking";

    private static final String COPY_PREFIX = "lost-";
    private static final String COPY_COMPLETE = "complete";
    private static final int COPY_STEP_BYTES = 1 << 20;

    /** Makes the copy, or returns null if there is no forced directory to go over to. It blocks. */
    public static @Nullable Changeover begin(Disk disk, int server, Directory own) throws IOException {
        List<String> names = disk.list();
        String name = names.contains(TAKING) ? TAKING : DirectoryFile.FORCED;
        if (!names.contains(name)) {
            return null;
        }
        Directory forced = new DirectoryFile(disk).load(name);
        LeftBehind held = LeftBehind.of(server, own);
        if (forced == null
                || forced.cluster() != own.cluster()
                || own.history().relationOf(forced.history()) != History.Relation.FORCED
                || !held.fitsWithoutGivenUp(forced.layout(), server)) {
            disk.delete(name);
            disk.syncFolder();
            return null;
        }
        List<Integer> givenUp = held.givenUpBy(forced.layout(), server);
        if (!name.equals(TAKING)) {
            String prefix = copyAll(disk, names);
            LOG.warn(
                    "This server takes the forced directory, and gives up its replicas of groups {}. The files '{}*' are"
                            + " a copy of its data folder as it was.",
                    givenUp,
                    prefix);
            disk.rename(name, TAKING);
        }
        disk.syncFolder();
        return new Changeover(forced, givenUp);
    }

    public void finish(Disk disk) throws IOException {
        new DirectoryFile(disk).save(forced);
        disk.delete(TAKING);
        disk.syncFolder();
    }

    /** The log is shared by all groups, so only a copy of everything can be started again. Returns the prefix of its names. */
    private static String copyAll(Disk disk, List<String> names) throws IOException {
        int number = 1;
        while (names.contains(prefixOf(number) + COPY_COMPLETE)) {
            number++;
        }
        String prefix = prefixOf(number);
        for (String name : names) {
            if (!name.startsWith(COPY_PREFIX) && !name.startsWith("spare-") && !name.equals(DirectoryFile.FORCED)) {
                copy(disk, name, prefix + name);
            }
        }
        disk.syncFolder();
        disk.open(prefix + COPY_COMPLETE).close();
        disk.syncFolder();
        return prefix;
    }

    private static String prefixOf(int copy) {
        return COPY_PREFIX + copy + ".";
    }

    private static void copy(Disk disk, String from, String to) throws IOException {
        try (Disk.File source = disk.open(from);
                Disk.File target = disk.open(to)) {
            long size = source.size();
            for (long offset = 0; offset < size; offset += COPY_STEP_BYTES) {
                ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(COPY_STEP_BYTES, size - offset));
                source.read(offset, bytes);
                target.write(offset, bytes.rewind());
            }
            target.truncate(size);
            target.sync();
        }
    }
}
