package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.CommitCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Makes the changes of batches that the history has already. Only that needs the order between shares. So it gathers a <em>window</em> of
 * the log, and each helper then takes some of the shares, one after another, which keeps a share in the processor's caches.
 */
final class ParallelReplay {
    /** More would outrun the group's own thread. */
    private static final int MAX_HELPERS = 5;

    /** A larger one gains little more, and the group's thread may have to wait for a whole one. */
    static final int WINDOW_BYTES = 16 << 20;

    private static final int ENTRIES_PER_TASK = 512;

    private final IntMap<ShareObjects> shares;
    private final int windowBytes;
    private final List<Partition> parts = new ArrayList<>();
    private final CommitCursor commit = new CommitCursor();
    private Window window = new Window();

    /** The queue belongs to whoever runs the tasks. */
    private record Partition(SharedTasks tasks, ChangeQueue changes) {}

    /** Says that deletes are forgotten just before the run of commits with this number. */
    private record Forgetting(int beforeRun, long time) {}

    /** It no longer changes once it has been handed over. */
    private static final class Window {
        final List<Slice> runs = new ArrayList<>();
        final List<Forgetting> forgettings = new ArrayList<>();
        final IntMap<Entries> byShare = new IntMap<>();
        long bytes;
    }

    /** A share's part of a window. Its tasks run in their order. */
    private static final class Entries {
        /** Each has the number of a run above the entry's position in that run's array. */
        long[] places = new long[4];

        int count;
        long bytes;
        int forgotten;

        /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
        @SuppressWarnings("UnusedVariable")
        int loaded;
    }

    ParallelReplay(IntMap<ShareObjects> shares, List<? extends Executor> helpers, int windowBytes) {
        this.shares = shares;
        this.windowBytes = windowBytes;
        for (Executor helper : helpers.subList(0, Math.min(MAX_HELPERS, helpers.size()))) {
            parts.add(new Partition(
                    new SharedTasks(helper), new ChangeQueue(id -> Objects.requireNonNull(shares.get(id)))));
        }
    }

    /** See {@link LaggingShares#commit}. The commits are in the caller's cache, so it finds each share's entries. */
    void commit(Slice commits) {
        long run = (long) window.runs.size() << Integer.SIZE;
        window.runs.add(commits);
        window.bytes += commits.length();
        ByteReader entry = commits.reader();
        for (ByteReader in = commits.reader(); commit.tryRead(in); ) {
            for (entry.startOn(commits.array(), commit.entriesStart(), commit.end()); entry.hasMore(); ) {
                int start = entry.position();
                Entries own = window.byShare.computeIfAbsent(entry.readInt(), unused -> new Entries());
                LogEntry.readTime(entry);
                entry.skipBytes();
                own.places = own.count < own.places.length ? own.places : Arrays.copyOf(own.places, 2 * own.count);
                own.places[own.count++] = run | start;
                own.bytes += entry.position() - start;
            }
        }
    }

    void forgetDeletesThrough(long time) {
        window.forgettings.add(new Forgetting(window.runs.size(), time));
    }

    /** Sees to it that no helper lags by more than a window. */
    void endBatch() {
        parts.forEach(part -> part.tasks.reduceTo(Math.max(0, windowBytes - window.bytes)));
        if (window.bytes >= windowBytes) {
            handOver();
        }
    }

    void catchUp() {
        if (!window.runs.isEmpty() || !window.forgettings.isEmpty()) {
            handOver();
        }
        parts.forEach(part -> part.tasks.reduceTo(0));
    }

    private void handOver() {
        Window full = window;
        window = new Window();
        if (!full.forgettings.isEmpty()) {
            shares.forEach((id, share) -> full.byShare.computeIfAbsent(id, unused -> new Entries()));
        }
        full.byShare.forEach((id, own) -> {
            ShareObjects share = Objects.requireNonNull(shares.get(id));
            Partition part = parts.get(Math.floorMod(KeyHash.of(id), parts.size()));
            int taskCount = 1 + own.count / ENTRIES_PER_TASK;
            for (int task = 0; task < taskCount; task++) {
                int from = task * ENTRIES_PER_TASK;
                part.tasks.add(1 + own.bytes / taskCount, () -> apply(full, share, own, from, part.changes));
            }
        });
        parts.stream().filter(part -> part.tasks.weight() > 0).forEach(part -> part.tasks.askForHelp());
    }

    private static void apply(Window window, ShareObjects share, Entries own, int from, ChangeQueue changes) {
        int to = Math.min(own.count, from + ENTRIES_PER_TASK);
        int sum = 0;
        for (int next = from; next < to; next++) {
            sum += window.runs.get(runOf(own.places[next])).array()[(int) own.places[next]];
        }
        own.loaded += sum;
        var entry = new ByteReader(Fields.NONE);
        for (int next = from; next < to; next++) {
            forgetBefore(runOf(own.places[next]), window, share, own, changes);
            Slice run = window.runs.get(runOf(own.places[next]));
            entry.startOn(run.array(), (int) own.places[next], run.offset() + run.length());
            changes.addEntry(entry);
        }
        changes.flush();
        if (to == own.count) {
            forgetBefore(window.runs.size(), window, share, own, changes);
        }
    }

    private static void forgetBefore(int run, Window window, ShareObjects share, Entries own, ChangeQueue changes) {
        while (own.forgotten < window.forgettings.size() && window.forgettings.get(own.forgotten).beforeRun <= run) {
            changes.flush();
            share.forgetDeletesThrough(window.forgettings.get(own.forgotten++).time);
        }
    }

    private static int runOf(long place) {
        return (int) (place >>> Integer.SIZE);
    }
}
