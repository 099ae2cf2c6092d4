package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.CommitCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;

/** Makes the changes of batches that the history has already. Only that needs the order between shares, so each helper takes some of them. */
final class ParallelReplay {
    /** More would outrun the group's own thread. */
    private static final int MAX_HELPERS = 5;

    private final IntMap<ShareObjects> shares;
    private final List<Partition> parts = new ArrayList<>();
    private final CommitCursor commit = new CommitCursor();

    /** The writer belongs to the group's thread, and the queue to whoever runs the tasks. */
    private record Partition(SharedTasks tasks, ChangeQueue changes, ByteWriter entryStarts) {
        void run(long weight, Runnable work) {
            tasks.add(weight, work);
            tasks.askForHelp();
        }
    }

    ParallelReplay(IntMap<ShareObjects> shares, List<? extends Executor> helpers) {
        this.shares = shares;
        for (Executor helper : helpers.subList(0, Math.min(MAX_HELPERS, helpers.size()))) {
            parts.add(new Partition(
                    new SharedTasks(helper),
                    new ChangeQueue(id -> Objects.requireNonNull(shares.get(id))),
                    new ByteWriter()));
        }
    }

    /** See {@link LaggingShares#commit}. The commits are in the caller's cache, so it finds each helper's entries. */
    void commit(Slice commits) {
        ByteReader entries = commits.reader();
        for (ByteReader in = commits.reader(); commit.tryRead(in); ) {
            for (entries.startOn(commits.array(), commit.entriesStart(), commit.end());
                    entries.hasMore();
                    entries.skipBytes()) {
                int start = entries.position();
                parts.get(partitionOf(entries.readInt())).entryStarts.writeVarint(start);
                LogEntry.readTime(entries);
            }
        }
        for (Partition part : parts) {
            var starts = new ByteReader(part.entryStarts.takeArray());
            part.run(commits.length(), () -> {
                ByteReader entry = commits.reader();
                while (starts.hasMore()) {
                    entry.startOn(commits.array(), starts.readInt(), commits.offset() + commits.length());
                    part.changes.addEntry(entry);
                }
                part.changes.flush();
            });
        }
    }

    void forgetDeletesThrough(long time) {
        List<List<ShareObjects>> byPartition = parts.stream()
                .<List<ShareObjects>>map(part -> new ArrayList<>())
                .toList();
        shares.forEach((id, share) -> byPartition.get(partitionOf(id)).add(share));
        for (int number = 0; number < parts.size(); number++) {
            List<ShareObjects> own = byPartition.get(number);
            parts.get(number).run(1, () -> own.forEach(share -> share.forgetDeletesThrough(time)));
        }
    }

    /** Returns when no helper lags by more than so many bytes of commits. */
    void reduceTo(long bytes) {
        parts.forEach(part -> part.tasks.reduceTo(bytes));
    }

    private int partitionOf(int share) {
        return Math.floorMod(KeyHash.of(share), parts.size());
    }
}
