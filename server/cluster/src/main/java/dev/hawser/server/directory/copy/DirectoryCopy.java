package dev.hawser.server.directory.copy;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Shares;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest version of the directory that this server has heard of, and the newest that it has saved. Any thread may
 * read them; all else happens on the server's control loop.
 */
public final class DirectoryCopy {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryCopy.class);
    private static final long SAVE_RETRY_MICROS = Micros.ofSeconds(5);

    private final Loop loop;
    private final Loop diskLoop;
    private final DirectoryFile file;
    private final List<Consumer<Directory>> onLearned = new ArrayList<>();
    private final List<Consumer<Directory>> onSaved = new ArrayList<>();
    private volatile @Nullable Directory latest;
    private volatile @Nullable Directory saved;
    private volatile @Nullable String saveFailure;
    private @Nullable CompletableFuture<Void> closed;
    private boolean saving;

    public DirectoryCopy(Loop loop, Loop diskLoop, DirectoryFile file) {
        this.loop = loop;
        this.diskLoop = diskLoop;
        this.file = file;
    }

    /** Returns the newest version, or null until this server has found its cluster. */
    public @Nullable Directory latest() {
        return latest;
    }

    /** Returns the newest version on the disk. Replicas follow this one, so a disk never holds any that it can't explain. */
    public @Nullable Directory saved() {
        return saved;
    }

    /** Returns why the copy cannot be saved just now, if it cannot. */
    public @Nullable String saveFailure() {
        return saveFailure;
    }

    public long version() {
        Directory directory = latest;
        return directory == null ? 0 : directory.version();
    }

    public Shares shares() {
        Directory directory = latest;
        return directory == null ? Shares.NONE : directory.shares();
    }

    public void onLearned(Consumer<Directory> listener) {
        onLearned.add(listener);
    }

    public void onSaved(Consumer<Directory> listener) {
        onSaved.add(listener);
    }

    /** Takes an update from another server. */
    public void offer(Slice update) {
        Directory decoded = Directory.decodeUpdate(update, shares());
        if (decoded != null) {
            offer(decoded);
        }
    }

    /** Takes a version, if it is of this server's cluster and newer than the copy. */
    public void offer(Directory directory) {
        Directory known = latest;
        if (known == null || (directory.cluster() == known.cluster() && directory.version() > known.version())) {
            latest = directory;
            onLearned.forEach(listener -> listener.accept(directory));
            save();
        }
    }

    /** Starts from what the disk holds. It is written again, as one of its two files may be damaged. */
    public void resume(Directory loaded) {
        offer(loaded);
        noteSaved(loaded);
    }

    /** Stops saving. The result completes once the disk is no longer in use. */
    public CompletableFuture<Void> close() {
        if (closed == null) {
            var done = new CompletableFuture<Void>();
            closed = done;
            diskLoop.execute(() -> done.complete(null));
        }
        return closed;
    }

    private void save() {
        Directory directory = latest;
        if (saving || closed != null || directory == null) {
            return;
        }
        saving = true;
        diskLoop.execute(() -> {
            try {
                file.save(directory);
                saveFailure = null;
                loop.execute(() -> {
                    saving = false;
                    noteSaved(directory);
                    if (version() > directory.version()) {
                        save();
                    }
                });
            } catch (IOException failure) {
                LOG.error("Cannot save the directory, so no replica can start here: {}", failure.toString());
                saveFailure = failure.toString();
                loop.schedule(SAVE_RETRY_MICROS, () -> {
                    saving = false;
                    save();
                });
            }
        });
    }

    private void noteSaved(Directory directory) {
        saved = directory;
        onSaved.forEach(listener -> listener.accept(directory));
    }
}
