package dev.hawser.server.directory.copy;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.History;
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
 *
 * <p>It builds only on versions of its own {@link History}. If it meets another that may be the true one, the server stops.
 */
public final class DirectoryCopy {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryCopy.class);
    private static final long SAVE_RETRY_MICROS = Micros.ofSeconds(5);

    private final int self;
    private final Loop loop;
    private final Loop diskLoop;
    private final DirectoryFile file;
    private final List<Consumer<Directory>> onLearned = new ArrayList<>();
    private final List<Consumer<Directory>> onSaved = new ArrayList<>();
    private volatile @Nullable Directory latest;
    private volatile @Nullable Directory saved;
    private volatile @Nullable String saveFailure;
    private @Nullable CompletableFuture<Void> closed;
    private final List<Runnable> onReplaced = new ArrayList<>();
    private final List<Runnable> onFork = new ArrayList<>();
    private volatile @Nullable Problem fork;
    private @Nullable History rival;
    private @Nullable History beaten;
    private boolean wantsWhole;
    private boolean saving;

    public DirectoryCopy(int self, Loop loop, Loop diskLoop, DirectoryFile file) {
        this.self = self;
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

    /** Tells the listener when the copy has been replaced by one that may be of another history, in which ids may mean other things. */
    public void onReplaced(Runnable listener) {
        onReplaced.add(listener);
    }

    /** Tells the listener when the server must stop serving, voting and discarding. */
    public void onFork(Runnable listener) {
        onFork.add(listener);
    }

    /** Returns why the server has stopped, if it has met another history that may be the true one. That lasts until it restarts. */
    public @Nullable Problem fork() {
        return fork;
    }

    /** Returns the history that has stopped the server, if one has. */
    public @Nullable History rival() {
        return rival;
    }

    /** Tells whether the bookmark lies in the copy's history. */
    public boolean holds(Bookmark bookmark) {
        Directory directory = latest;
        return directory == null ? bookmark.isNone() : directory.history().holds(bookmark);
    }

    /** Tells whether the bookmark lies in the copy's history, or further on in its present era. */
    public boolean agreesWith(Bookmark bookmark) {
        Directory directory = latest;
        return directory == null || directory.history().agreesWith(bookmark);
    }

    /** Tells whether the bookmark is of the last history that was found to have lost against this one. */
    public boolean isBeaten(Bookmark bookmark) {
        return beaten != null && beaten.bookmark().era() == bookmark.era() && beaten.version() >= bookmark.index();
    }

    /** Returns the revision of the shares that an update may build on. */
    public long knownRevision() {
        return wantsWhole ? 0 : shares().revision();
    }

    /** Takes an update from another server. */
    public void offer(int from, Slice update) {
        Directory known = latest;
        if (known == null) {
            Directory first = Directory.decodeUpdate(update, Shares.NONE);
            if (first != null) {
                take(first);
            }
            return;
        }
        History other = known.historyOf(update);
        if (other == null || !meet(from, other)) {
            return;
        }
        boolean isSurelyAhead = !other.hasForgotten(known.version());
        Directory decoded = Directory.decodeUpdate(update, isSurelyAhead ? known.shares() : Shares.NONE);
        if (decoded == null) {
            wantsWhole = !isSurelyAhead;
        } else if (isSurelyAhead) {
            take(decoded);
        } else {
            replace(decoded);
        }
    }

    /** Hears of another server's history, and tells whether that server's directory is wanted here. */
    public boolean meet(int from, History other) {
        Directory known = latest;
        if (known == null || fork != null) {
            return false;
        }
        History.Relation relation = known.history().relationOf(other);
        // In a tie nothing shows that this side has lost anything, and an operator has given that server up.
        boolean isTiedWithRemoved = relation == History.Relation.RIVAL
                && other.relationOf(known.history()) == History.Relation.RIVAL
                && known.layout().isRemoved(from);
        if (relation == History.Relation.BEATEN || isTiedWithRemoved) {
            beaten = other;
        } else if (relation == History.Relation.RIVAL) {
            stop(other, from);
        }
        return fork == null && relation == History.Relation.AHEAD;
    }

    /** Takes a version that this server's own replica of group 0 has applied. */
    public void offerOwn(Directory directory) {
        Directory known = latest;
        if (fork != null || (known != null && directory.cluster() != known.cluster())) {
            return;
        }
        switch (known == null ? History.Relation.AHEAD : known.history().relationOf(directory.history())) {
            case BEHIND -> {}
            case AHEAD -> take(directory);
            case BEATEN, RIVAL -> stop(directory.history(), self);
        }
    }

    private void replace(Directory directory) {
        LOG.warn("This server's directory is too old to be compared with the cluster's, and is replaced whole");
        take(directory);
        onReplaced.forEach(Runnable::run);
    }

    private void stop(History other, int from) {
        rival = other;
        var problem = new Problem(
                Problem.Code.TRY_ELSEWHERE,
                ("server %d has stopped and keeps its files, as it has heard from server %d of another history of the directory."
                                + " Some servers have been started from old disks. See 'Two histories' in docs/operations.md")
                        .formatted(self, from));
        fork = problem;
        LOG.error(problem.text());
        onFork.forEach(Runnable::run);
    }

    private void take(Directory directory) {
        latest = directory;
        wantsWhole = false;
        onLearned.forEach(listener -> listener.accept(directory));
        save();
    }

    /** Starts from what the disk holds. It is written again, as one of its two files may be damaged. */
    public void resume(Directory loaded) {
        offerOwn(loaded);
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
                    if (!directory.equals(latest)) {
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
