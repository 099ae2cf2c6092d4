package dev.hawser.replication.world;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder of the real file system, which only one server at a time may use. Any thread may call it. */
public final class FileDisk implements Disk, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final long PAUSE_NANOS = 20_000_000;
    private static final String LOCK_NAME = "lock";
    private static final String PROBE_NAME = "birth-probe";

    /**
     * Linux caches a file in pieces as large as the writes that made it, and each later write and sync goes through a
     * whole piece. Also, the JDK keeps for each thread a native buffer as large as its largest transfer.
     */
    private static final int MAX_TRANSFER_BYTES = 64 << 10;

    private static final Set<PosixFilePermission> PRIVATE_FOLDER = PosixFilePermissions.fromString("rwx------");
    private static final FileAttribute<?> PRIVATE_FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    private static final int STICKY_BIT = 0b1_000_000_000;

    /** The folders that this process holds. Merely trying a lock again would release it when the try is closed. */
    private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final FileChannel lock;
    private volatile @Nullable Boolean keepsBirths;

    private FileDisk(Path folder, FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    /**
     * Creates the folder if it is missing, makes it private to this user, and locks it until {@link #close} or the end
     * of the process.
     */
    public static FileDisk lock(Path folder) throws IOException {
        create(folder.toAbsolutePath());
        Path real = folder.toRealPath();
        if (!LOCKED.add(real)) {
            throw inUse();
        }
        try {
            return new FileDisk(real, takeLock(real));
        } catch (IOException e) {
            LOCKED.remove(real);
            throw e;
        }
    }

    private static void create(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            create(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    private static FileChannel takeLock(Path folder) throws IOException {
        FileChannel channel = openPrivately(folder.resolve(LOCK_NAME));
        try {
            if (channel.tryLock() == null) {
                throw inUse();
            }
            makePrivate(folder);
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /**
     * Leaves alone a folder that is somebody else's, as a volume's root may be, or that users share, as the sticky bit
     * says. The files in it are private all the same.
     */
    private static void makePrivate(Path folder) throws IOException {
        boolean ours = Files.getOwner(folder).equals(Files.getOwner(folder.resolve(LOCK_NAME)));
        if (ours && ((int) Files.getAttribute(folder, "unix:mode") & STICKY_BIT) == 0) {
            Files.setPosixFilePermissions(folder, PRIVATE_FOLDER);
        }
    }

    private static FileChannel openPrivately(Path file) throws IOException {
        return FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                PRIVATE_FILE);
    }

    interface Opening<T> {
        T open() throws IOException;
    }

    /** Waits out a lack of file descriptors. An open that failed for that has done nothing, and says nothing about the disk. */
    static <T> T awaitDescriptor(Opening<T> opening) throws IOException {
        for (boolean isFirst = true; ; isFirst = false) {
            try {
                return opening.open();
            } catch (FileSystemException failure) {
                // The JDK tells the number of the error in no other way.
                if (!String.valueOf(failure.getReason()).startsWith("Too many open files")) {
                    throw failure;
                } else if (isFirst) {
                    LOG.warn("Waiting to open {}. Raise the limit on open files.", failure.getMessage());
                }
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
    }

    private static IOException inUse() {
        return new IOException(
                "It is in use by another Hawser server. Stop that server, or give this one a folder of its own.");
    }

    /** Makes the creations, renames and deletions in a folder durable. */
    public static void sync(Path folder) throws IOException {
        try (var channel = awaitDescriptor(() -> FileChannel.open(folder, StandardOpenOption.READ))) {
            channel.force(true);
        }
    }

    @Override
    public List<String> list() throws IOException {
        return awaitDescriptor(this::listNow);
    }

    private List<String> listNow() throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_NAME))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public File open(String name) throws IOException {
        return new OpenFile(awaitDescriptor(() -> openPrivately(folder.resolve(name))));
    }

    @Override
    public long birthMillis(String name) throws IOException {
        return keepsBirths() ? creationMillis(folder.resolve(name)) : 0;
    }

    /** Tells whether files here have times of birth, by which a copy is told from its original. */
    public boolean keepsBirths() throws IOException {
        Boolean keeps = keepsBirths;
        if (keeps == null) {
            synchronized (this) {
                keeps = keepsBirths(folder);
            }
            keepsBirths = keeps;
        }
        return keeps;
    }

    /** Where the file system or the JDK knows no time of birth, the JDK gives that of the last change in its place. */
    public static boolean keepsBirths(Path folder) throws IOException {
        Path probe = folder.resolve(PROBE_NAME);
        Files.deleteIfExists(probe);
        Files.createFile(probe);
        long birth = creationMillis(probe);
        Files.setLastModifiedTime(probe, FileTime.fromMillis(birth + 60_000));
        boolean stays = birth != 0 && creationMillis(probe) == birth;
        Files.delete(probe);
        return stays;
    }

    private static long creationMillis(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class)
                .creationTime()
                .toMillis();
    }

    @Override
    public long freeBytes() {
        // Both are 0 if the file system does not tell.
        return folder.toFile().getTotalSpace() == 0
                ? Long.MAX_VALUE
                : folder.toFile().getUsableSpace();
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
    }

    @Override
    public void syncFolder() throws IOException {
        sync(folder);
    }

    /** Releases the folder. */
    @Override
    public void close() throws IOException {
        if (lock.isOpen()) {
            lock.close();
            LOCKED.remove(folder);
        }
    }

    /** Opens a file that lies outside any data folder, and creates it for this user alone if it is missing. */
    public static File openToWrite(Path file) throws IOException {
        return new OpenFile(openPrivately(file));
    }

    /** Opens a file that lies outside any data folder. */
    public static File openToRead(Path file) throws IOException {
        return new OpenFile(FileChannel.open(file, StandardOpenOption.READ));
    }

    /** Moves files into a subfolder in their order. The others have moved for good before the last does. */
    public void moveInto(String subfolder, List<String> names) throws IOException {
        Path target = folder.resolve(subfolder);
        create(target);
        for (String name : names) {
            if (name.equals(names.get(names.size() - 1))) {
                sync(target);
                sync(folder);
            }
            Files.move(folder.resolve(name), target.resolve(name));
        }
        sync(target);
    }

    private record OpenFile(FileChannel channel) implements File {
        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            long next = position;
            while (into.hasRemaining()) {
                int count = channel.read(nextTransfer(into), next);
                if (count < 0) {
                    throw new EOFException("the file ends at " + next);
                }
                into.position(into.position() + count);
                next += count;
            }
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            long next = position;
            while (from.hasRemaining()) {
                int count = channel.write(nextTransfer(from), next);
                from.position(from.position() + count);
                next += count;
            }
        }

        private static ByteBuffer nextTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
