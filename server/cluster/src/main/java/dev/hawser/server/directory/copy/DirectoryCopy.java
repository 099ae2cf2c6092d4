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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest version of the directory that this server has heard of, and the newest that it has saved. Any thread may
 * read them; all else happens on the server's control loop.
 *
 * <p>It builds only on versions of its own {@link History}. One that an operator has forced replaces it whole. If it meets any other that
 * may be the true one, the server stops.
 */
public final class DirectoryCopy {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryCopy.class);
    private static final long SAVE_RETRY_MICROS = Micros.ofSeconds(5);

    private static final String FORKED =
            "of another history of the directory. Some servers have been started from old disks. See 'Two histories'"
                    + " in docs/operations.md";
    private static final String LEFT_BEHIND =
            "that the directory was forced to go on without some versions. Its data folder may have the only copies of"
                    + " some groups, so keep it. Ask a server that goes on for 'hawser status'";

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
    private final List<Runnable> onForced = new ArrayList<>();
    private volatile @Nullable Problem fork;
    private @Nullable History rival;
    private @Nullable History beaten;
    private @Nullable LeftBehind leftBehind;
    private @Nullable Directory forced;
    private boolean wantsWhole;
    private boolean saving;
    private boolean hasSavedForced;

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

    /** Tells the listener when the copy has been replaced by one of another history, in which ids may mean other things. */
    public void onReplaced(Runnable listener) {
        onReplaced.add(listener);
    }

    /** Tells the listener when the server must stop serving, voting and discarding. */
    public void onFork(Runnable listener) {
        onFork.add(listener);
    }

    /** Tells the listener when a server that a force has stopped first has the {@linkplain #forced forced directory}. */
    public void onForced(Runnable listener) {
        onForced.add(listener);
    }

    /** Returns why the server has stopped, if it has met another history that may be the true one. That lasts until it restarts. */
    public @Nullable Problem fork() {
        return fork;
    }

    /** Returns the history that has stopped the server, if one has. */
    public @Nullable History rival() {
        return rival;
    }

    /** Returns what this server holds, if a force has stopped it. */
    public @Nullable LeftBehind leftBehind() {
        return leftBehind;
    }

    /** Returns the newest version that it has of the forced directory, if a force has stopped this server. */
    public @Nullable Directory forced() {
        return forced;
    }

    /** Tells whether a force has stopped this server, and the bookmark may be of a forced version that it lacks. */
    public boolean lacksForced(Bookmark bookmark) {
        return leftBehind != null
                && !agreesWith(bookmark)
                && (forced == null || !forced.history().holds(bookmark));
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
        return wantsWhole || leftBehind != null ? 0 : shares().revision();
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
        if (other != null && leftBehind != null) {
            Directory later = isLaterForced(known, other) ? Directory.decodeUpdate(update, Shares.NONE) : null;
            if (later != null) {
                noteForced(leftBehind, later);
            }
            return;
        }
        if (other == null || !meet(from, other)) {
            return;
        }
        boolean isAhead = known.history().relationOf(other) == History.Relation.AHEAD;
        boolean isSurelyAhead = isAhead && !other.hasForgotten(known.version());
        Directory decoded = Directory.decodeUpdate(update, isSurelyAhead ? known.shares() : Shares.NONE);
        if (decoded == null) {
            wantsWhole = !isSurelyAhead;
        } else if (isSurelyAhead) {
            take(decoded);
        } else if (isAhead || LeftBehind.of(self, known).fits(decoded.layout())) {
            replace(decoded);
        } else {
            stopBehind(known, other, from);
            noteForced(LeftBehind.of(self, known), decoded);
        }
    }

    private boolean isLaterForced(Directory known, History other) {
        History.Relation toLast = (forced == null ? known : forced).history().relationOf(other);
        return known.history().relationOf(other) == History.Relation.FORCED
                && (toLast == History.Relation.AHEAD || toLast == History.Relation.FORCED);
    }

    /** A store that must first set some groups aside does so at its next start, by a {@link Changeover}. */
    private void noteForced(LeftBehind held, Directory directory) {
        boolean isFirst = forced == null;
        forced = directory;
        if (isFirst) {
            onForced.forEach(Runnable::run);
        }
        if (!held.fits(directory.layout()) && held.fitsWithoutGivenUp(directory.layout(), self)) {
            saveForced();
        }
    }

    /** One version will do, and the server hears of later ones once it has started. */
    private void saveForced() {
        Directory directory = Objects.requireNonNull(forced);
        if (hasSavedForced || closed != null) {
            return;
        }
        hasSavedForced = true;
        diskLoop.execute(() -> {
            try {
                file.saveForced(directory);
            } catch (IOException failure) {
                LOG.error("Cannot save the forced directory: {}", failure.toString());
                saveFailure = failure.toString();
            }
        });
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
            stop(other, from, FORKED);
        } else if (relation == History.Relation.FORCED
                && LeftBehind.of(self, known).holdsTheDirectory()) {
            stopBehind(known, other, from);
        }
        return fork == null && (relation == History.Relation.AHEAD || relation == History.Relation.FORCED);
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
            case FORCED -> takeOwnForced(Objects.requireNonNull(known), directory);
            case BEATEN, RIVAL -> stop(directory.history(), self, FORKED);
        }
    }

    /** The replica of group 0 has followed the force, but the copy was ahead of it, and the other replicas have followed the copy. */
    private void takeOwnForced(Directory lost, Directory directory) {
        LeftBehind held = LeftBehind.of(self, lost);
        if (held.otherGroupsFit(directory.layout())) {
            replace(directory);
        } else {
            stopBehind(lost, directory.history(), self);
            noteForced(held, directory);
        }
    }

    private void stopBehind(Directory lost, History other, int from) {
        leftBehind = LeftBehind.of(self, lost);
        stop(other, from, LEFT_BEHIND);
    }

    private void replace(Directory directory) {
        LOG.warn("This server's directory is not of the cluster's present history, and is replaced whole");
        take(directory);
        onReplaced.forEach(Runnable::run);
    }

    private void stop(History other, int from, String why) {
        rival = other;
        var problem = new Problem(
                Problem.Code.TRY_ELSEWHERE,
                "server %d has stopped and keeps its files, as it has heard from server %d %s"
                        .formatted(self, from, why));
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
