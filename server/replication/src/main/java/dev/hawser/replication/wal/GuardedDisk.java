package dev.hawser.replication.wal;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A disk that is not used again after its first failure. A failed fsync may have dropped the writes that it was given,
 * so trying again could report as durable what is not. Any thread may call it.
 */
public final class GuardedDisk {
    /** Ends the name of a file that was found damaged and is kept for the operator. */
    public static final String DAMAGED_SUFFIX = ".damaged";

    private final Disk disk;
    private final Consumer<Throwable> onFailure;
    private final AtomicBoolean failed = new AtomicBoolean();

    public GuardedDisk(Disk disk, Consumer<Throwable> onFailure) {
        this.disk = disk;
        this.onFailure = onFailure;
    }

    /** Returns a name under which to keep a damaged file, and which nothing that was set aside before has. */
    public static String nameAside(Disk disk, String name) throws IOException {
        List<String> taken = disk.list();
        String aside = name + DAMAGED_SUFFIX;
        for (int number = 2; taken.contains(aside); number++) {
            aside = name + "." + number + DAMAGED_SUFFIX;
        }
        return aside;
    }

    /** Work that needs the disk. */
    public interface Work {
        void run(Disk disk) throws IOException;
    }

    /** Returns the disk itself, for a starting server, whose failures reach its caller. */
    public Disk unguarded() {
        return disk;
    }

    /** Does the work now, unless the disk has failed. */
    public void attempt(Work work) {
        if (!failed.get()) {
            try {
                work.run(disk);
            } catch (IOException e) {
                fail(e);
            }
        }
    }

    public void fail(IOException cause) {
        if (failed.compareAndSet(false, true)) {
            onFailure.accept(cause);
        }
    }

    public boolean hasFailed() {
        return failed.get();
    }
}
