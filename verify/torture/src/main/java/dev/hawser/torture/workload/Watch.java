package dev.hawser.torture.workload;

import dev.hawser.Changes;
import dev.hawser.Commit;
import dev.hawser.Snapshot;
import dev.hawser.Watcher;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** A watcher that records all that it is told, beside a sample of what its snapshots hold. */
final class Watch implements Watcher {
    private static final int SAMPLED_LISTS = 3;

    private final Witness witness;
    private final int number;
    private final Duration delay;
    private final RandomGenerator random;

    /** Makes a watcher that takes so long over each call. */
    Watch(Witness witness, int number, Duration delay, RandomGenerator random) {
        this.witness = witness;
        this.number = number;
        this.delay = delay;
        this.random = random;
    }

    @Override
    public void onChanges(Snapshot snapshot, Changes changes) {
        try {
            record(snapshot, changes);
        } catch (RuntimeException failure) {
            // The library would only log it.
            Notice.fail(failure);
        }
        LockSupport.parkNanos(delay.toNanos());
    }

    private void record(Snapshot snapshot, Changes changes) {
        List<String> shares = witness.sharesIn(snapshot);
        List<Event.DeliveredCommit> commits = changes.commits().stream()
                .map(commit -> new Event.DeliveredCommit(commit.id().toString(), listsChangedBy(commit, shares)))
                .toList();
        Set<ListId> sample = new LinkedHashSet<>(Lists.pick(SAMPLED_LISTS, shares, random));
        if (!commits.isEmpty()) {
            sample.addAll(commits.get(commits.size() - 1).lists());
        }
        List<Read> reads = witness.readAllBeyondDoubt(snapshot, List.copyOf(sample));
        witness.record(new Event.Delivered(
                witness.name(),
                System.nanoTime(),
                number,
                snapshot.time(),
                changes.isCatchUp(),
                shares,
                commits,
                reads));
    }

    private List<ListId> listsChangedBy(Commit commit, List<String> shares) {
        List<ListId> lists = new ArrayList<>();
        for (String share : shares) {
            Lists.in(witness.share(share)).changedKeys(commit).forEach(key -> lists.add(new ListId(share, key)));
        }
        return lists;
    }
}
