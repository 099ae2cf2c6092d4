package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.CommitCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Makes the changes of batches that the history has already. Only that needs the order between shares, so each helper takes some of them. */
final class ParallelReplay {
    /** Each reads all commits, and more would outrun the group's own thread. */
    private static final int MAX_HELPERS = 5;

    private final IntMap<ShareObjects> shares;
    private final List<Partition> parts = new ArrayList<>();

    private record Partition(int number, SharedTasks tasks, ChangeQueue changes) {}

    ParallelReplay(IntMap<ShareObjects> shares, List<? extends Executor> helpers) {
        this.shares = shares;
        for (Executor helper : helpers.subList(0, Math.min(MAX_HELPERS, helpers.size()))) {
            parts.add(new Partition(
                    parts.size(),
                    new SharedTasks(helper),
                    new ChangeQueue(id -> Objects.requireNonNull(shares.get(id)))));
        }
    }

    /** See {@link LaggingShares#commit}. */
    void commit(Slice commits) {
        inEachPartition(commits.length(), part -> {
            var commit = new CommitCursor();
            ByteReader entries = commits.reader();
            IntPredicate isOwn = share -> has(part, share);
            for (ByteReader in = commits.reader(); commit.tryRead(in); ) {
                entries.startOn(commits.array(), commit.entriesStart(), commit.end());
                part.changes.addEntries(entries, isOwn);
            }
            part.changes.flush();
        });
    }

    void forgetDeletesThrough(long time) {
        inEachPartition(
                1,
                part -> shares.forEach((id, share) -> {
                    if (has(part, id)) {
                        share.forgetDeletesThrough(time);
                    }
                }));
    }

    /** Returns when no helper lags by more than so many bytes of commits. */
    void reduceTo(long bytes) {
        parts.forEach(part -> part.tasks.reduceTo(bytes));
    }

    private void inEachPartition(long weight, Consumer<Partition> work) {
        for (Partition part : parts) {
            part.tasks.add(weight, () -> work.accept(part));
            part.tasks.askForHelp();
        }
    }

    private boolean has(Partition part, int share) {
        return Math.floorMod(KeyHash.of(share), parts.size()) == part.number;
    }
}
