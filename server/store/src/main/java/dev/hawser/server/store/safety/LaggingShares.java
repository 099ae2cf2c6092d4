package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.history.Recorder;
import dev.hawser.server.store.log.CommitCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A group's shares, and the recorder of their history. Changing objects is mostly waiting for memory, and neither a vote nor the feed needs
 * it. So another thread does it, a little after each batch has been applied.
 *
 * <p>Nobody can tell. {@link #current} and {@link #recorder} catch up first, and what they return may be used until more is applied.
 * Only {@link #lagging} does not, and is for those who know that no change to their key is on its way.
 */
final class LaggingShares {
    /** So many bytes of commits take a few milliseconds, which is then the longest wait for catching up. */
    private static final int MAX_LAG_BYTES = 512 << 10;

    /** A helper that had kept up may lag by so much more for a while, so that the group goes on while the helper's core is withheld. */
    private static final int MAX_STALL_BYTES = 4 << 20;

    /** Those commits take memory, so they are at most this part of the shares. */
    private static final int STALL_PARTS = 64;

    /** Changing an object of more than this takes longer than its few bytes of log suggest. */
    private static final int SMALL_OBJECT_BYTES = 2 << 10;

    /** Reading a larger share takes longer than waking the helper. */
    private static final int SMALL_SHARE_BYTES = 64 << 10;

    /** Only the group's thread changes this map, and only when it has caught up. */
    private final IntMap<ShareObjects> byId = new IntMap<>();

    private final ShareObjects neverWritten = new ShareObjects();
    private final ChangeQueue changes = new ChangeQueue(id -> Objects.requireNonNull(byId.get(id)));
    private List<? extends Executor> helpers = List.<Executor>of(Runnable::run);
    private SharedTasks tasks = new SharedTasks(Runnable::run);

    /** It stands in for the tasks and the recorder, as long as the history has the batches already. */
    private @Nullable ParallelReplay replay;

    private int handOverBytes;
    private Recorder recorder = new Recorder();
    private long forgottenThrough;

    /** By how much more it may lag, since a stall of the helper or a large commit would otherwise hold up all that follow. */
    private long graceBytes;

    /** The grace that it has whenever the helper has kept up. */
    private volatile long stallBytes;

    private volatile long index;

    /** From now on the first helper gets all work on more than so many bytes of commits. The others help only with a replay. */
    void shareWorkWith(List<? extends Executor> given, int leastBytes) {
        catchUp();
        helpers = given;
        tasks = new SharedTasks(helpers.get(0));
        handOverBytes = leastBytes;
    }

    void recordWith(Recorder given) {
        catchUp();
        recorder = given;
        changes.observeWith(given);
    }

    void catchUp() {
        tasks.reduceTo(0);
        if (replay != null) {
            replay.catchUp();
        }
    }

    boolean isNearlyCaughtUp() {
        return tasks.weight() <= MAX_LAG_BYTES;
    }

    IntMap<ShareObjects> current() {
        catchUp();
        return byId;
    }

    Recorder recorder() {
        catchUp();
        return replay == null ? recorder : new Recorder();
    }

    void beginHistory() {
        catchUp();
        recorder.beginHistory();
    }

    /** Returns a share that another thread may be changing. See {@link ShareObjects} for what can be asked of it. */
    ShareObjects lagging(int id) {
        ShareObjects share = byId.get(id);
        return share == null ? neverWritten : share;
    }

    void createIfAbsent(int id) {
        if (!byId.containsKey(id)) {
            current().put(id, ShareObjects.withLargePages());
        }
    }

    int shareCount() {
        return byId.size();
    }

    /** Returns numbers that may be a moment old. */
    ShareTotals totals() {
        return ShareTotals.of(byId.values());
    }

    /** Returns how much of the heap each share took a moment ago, by id. */
    Map<Integer, Long> bytesByShare() {
        Map<Integer, Long> bytes = new HashMap<>();
        byId.forEach((id, share) -> bytes.put(id, share.heldBytes()));
        return bytes;
    }

    /** Has the loop take the totals after all that has been applied so far. If it lags, the helper adds them up, whose cache has the shares. */
    void countInTurn(Executor loop, Consumer<ShareTotals> taker) {
        inTurn(this::count, tasks.weight() > 0, loop, taker);
    }

    private ShareTotals count() {
        ShareTotals totals = totals();
        stallBytes = Math.min(MAX_STALL_BYTES, totals.heldBytes() / STALL_PARTS)
                / Math.max(1, totals.largestBytes() / SMALL_OBJECT_BYTES);
        return totals;
    }

    /** Returns the index of a batch whose changes have all been made. */
    long index() {
        return index;
    }

    /** Returns a time that the horizon of no share will pass by catching up. */
    long forgottenThrough() {
        return forgottenThrough;
    }

    /** Runs the task when the shares have all that has been applied so far, and nothing more. */
    void then(Runnable task) {
        if (tasks.weight() == 0) {
            catchUp();
            task.run();
        } else {
            tasks.add(1, task);
        }
    }

    /** Runs the task on the group's loop, once the shares have all that has been applied so far. */
    void whenCaughtUp(Executor loop, Runnable task) {
        if (tasks.weight() == 0) {
            task.run();
            return;
        }
        tasks.add(1, () -> loop.execute(task));
        tasks.askForHelp();
    }

    /** Reads a share as it is after all that has been applied so far, and has the loop take the result. The helper does all but a short reading. */
    <T> void readInTurn(int id, Function<ShareObjects, T> reader, Executor loop, Consumer<T> taker) {
        ShareObjects share = lagging(id);
        if (replay != null) {
            catchUp();
        }
        boolean isLong = replay == null && share.heldBytes() > SMALL_SHARE_BYTES;
        inTurn(() -> reader.apply(share), isLong || tasks.weight() > 0, loop, taker);
    }

    private <T> void inTurn(Supplier<T> reader, boolean isForHelper, Executor loop, Consumer<T> taker) {
        if (!isForHelper) {
            taker.accept(reader.get());
            return;
        }
        // With less weight, the next small batch would wait for it.
        tasks.add(handOverBytes + 1L, () -> {
            T result = reader.get();
            loop.execute(() -> taker.accept(result));
        });
        tasks.askForHelp();
    }

    void beginBatch(long previousIndex, long lastBefore, long batchIndex, long timeOfDayMicros) {
        if (recorder.hasRecorded(previousIndex, batchIndex) == (replay == null)) {
            catchUp();
            replay = replay == null ? new ParallelReplay(byId, helpers, ParallelReplay.WINDOW_BYTES) : null;
        }
        if (replay != null) {
            return;
        }
        graceBytes = tasks.weight() < MAX_LAG_BYTES / 2 ? stallBytes : graceBytes;
        then(() -> recorder.beginBatch(previousIndex, lastBefore, batchIndex, timeOfDayMicros));
    }

    /** Takes encoded commits, all of whose shares have been created. */
    void commit(Slice commits) {
        if (replay != null) {
            replay.commit(commits);
            return;
        }
        // The grace shrinks more slowly than the log grows, so the helper has to gain on that only gradually.
        graceBytes = Math.max(
                graceBytes - commits.length() / 2,
                commits.length() > MAX_LAG_BYTES / 2 ? commits.length() / 4 * 5L : 0);
        tasks.add(commits.length(), () -> {
            var commit = new CommitCursor();
            ByteReader entries = commits.reader();
            for (ByteReader in = commits.reader(); commit.tryRead(in); ) {
                recorder.expectCommit(commit, in.array());
                for (entries.startOn(in.array(), commit.entriesStart(), commit.end()); entries.hasMore(); ) {
                    changes.addEntry(entries);
                }
            }
            changes.flush();
        });
    }

    void forgetDeletesThrough(long time) {
        forgottenThrough = Math.max(forgottenThrough, time);
        if (replay != null) {
            replay.forgetDeletesThrough(time);
            return;
        }
        tasks.add(handOverBytes + 1L, () -> byId.values().forEach(share -> share.forgetDeletesThrough(time)));
    }

    void endBatch(long batchIndex, long settled, int expectedGroups) {
        if (replay != null) {
            replay.endBatch();
            return;
        }
        then(() -> {
            recorder.endBatch(settled, expectedGroups);
            index = batchIndex;
        });
        if (tasks.weight() > handOverBytes) {
            tasks.askForHelp();
            tasks.reduceTo(MAX_LAG_BYTES + graceBytes);
        } else {
            catchUp();
        }
    }
}
