package dev.hawser.simulation.workload;

import dev.hawser.ChangeSet;
import dev.hawser.Changes;
import dev.hawser.Snapshot;
import dev.hawser.Watcher;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A watcher that records all that it is told, beside what its snapshots hold. */
final class Watch implements Watcher {
    private final Audit audit;
    private final SimulatedClient client;
    private final int number;
    private final List<Mirror> mirrors;
    private Map<ListId, Integer> lastLengths = Map.of();

    Watch(Audit audit, SimulatedClient client, int number) {
        this.audit = audit;
        this.client = client;
        this.number = number;
        mirrors = List.of(new Mirror(client.name(), false), new Mirror(client.name(), true));
    }

    @Override
    public void onChanges(Snapshot snapshot, Changes changes) {
        client.guarded(() -> record(snapshot, changes));
    }

    private void record(Snapshot snapshot, Changes changes) {
        List<String> shares = client.sharesIn(snapshot);
        List<Event.DeliveredCommit> commits = changes.commits().stream()
                .map(commit -> new Event.DeliveredCommit(commit.id().toString(), listsChangedBy(commit, shares)))
                .toList();
        List<ListId> changed = listsChangedBy(changes, shares);
        Set<ListId> toRead = new LinkedHashSet<>(audit.lists().inUse(shares));
        toRead.addAll(changed);
        List<Read> reads = audit.readLists(client, snapshot, List.copyOf(toRead));
        audit.note(() -> "%s's watcher %d is at %d%s: %s"
                .formatted(client, number, snapshot.time(), changes.isCatchUp() ? " by a catch-up" : "", commits));
        audit.record(new Event.Delivered(
                client.name(), audit.nowNanos(), number, snapshot.time(), changes.isCatchUp(), shares, commits, reads));
        checkChangesCover(reads, changed, snapshot);
        checkTimesRise(changes, snapshot);
        mirrors.forEach(mirror -> mirror.follow(snapshot, changes, toRead));
        changes.commits().forEach(commit -> audit.told(client, commit));
    }

    private void checkChangesCover(List<Read> reads, List<ListId> changed, Snapshot snapshot) {
        Map<ListId, Integer> lengths = new HashMap<>();
        for (Read read : reads) {
            int length = read.values().length;
            Violation.require(
                    lastLengths.getOrDefault(read.list(), length) == length || changed.contains(read.list()),
                    () -> "%s's watcher was not told that %s had changed by %d"
                            .formatted(client, read.list(), snapshot.time()));
            lengths.put(read.list(), length);
        }
        // What has changed while a share was unavailable must be told when it is back.
        lastLengths.forEach((list, length) -> {
            if (snapshot.unavailableShares().contains(list.share())) {
                lengths.put(list, length);
            }
        });
        lastLengths = lengths;
    }

    private void checkTimesRise(Changes changes, Snapshot snapshot) {
        List<Long> times = new ArrayList<>();
        changes.commits().forEach(commit -> times.add(commit.visibleFrom()));
        times.add(snapshot.time());
        Violation.require(
                times.equals(times.stream().sorted().toList()),
                () -> client + "'s watcher was given commits and a snapshot at the times " + times);
    }

    private List<ListId> listsChangedBy(ChangeSet changes, List<String> shares) {
        List<ListId> lists = new ArrayList<>();
        for (String share : shares) {
            Lists.in(client.share(share)).changedKeys(changes).forEach(key -> lists.add(new ListId(share, key)));
        }
        return lists;
    }
}
