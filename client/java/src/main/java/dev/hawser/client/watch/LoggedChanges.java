package dev.hawser.client.watch;

import dev.hawser.Changes;
import dev.hawser.Commit;
import dev.hawser.Snapshot;
import dev.hawser.client.raw.Difference;
import dev.hawser.client.raw.RawChanges;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commits between two views. Nothing is decoded until it is asked for. */
final class LoggedChanges implements Changes, RawChanges {
    private final Trail trail;
    private final View before;
    private final View view;
    private volatile @Nullable List<Commit> commits;

    LoggedChanges(View before, Trail trail, View view) {
        this.before = before;
        this.trail = trail;
        this.view = view;
    }

    @Override
    public boolean isCatchUp() {
        return false;
    }

    @Override
    public List<Commit> commits() {
        List<Commit> known = commits;
        if (known == null) {
            known = merge();
            commits = known;
        }
        return known;
    }

    @Override
    public Snapshot before() {
        return before;
    }

    @Override
    public RawSnapshot after() {
        return view;
    }

    @Override
    public List<String> deletedShares() {
        return before.sharesDeletedBy(view);
    }

    @Override
    public Difference differenceAt(String share, Key key) {
        return Difference.at(key, before.find(share), view.find(share));
    }

    @Override
    public Set<String> shares() {
        Set<String> shares = new LinkedHashSet<>();
        commits().forEach(commit -> shares.addAll(commit.shares()));
        return shares;
    }

    @Override
    public void forEachKey(String share, KeyRange range, Consumer<Key> visitor) {
        for (Trail.Stretch stretch : trail.stretches()) {
            if (stretch.share().equals(share) && view.holds(share)) {
                stretch.forEachEntry(entry -> LoggedCommit.visitKeys(entry, range, visitor));
            }
        }
    }

    /** Joins entries by id, not by time: a commit that was in doubt enters each share's log at a time of its own. */
    private List<Commit> merge() {
        var replay = new Replay(before, trail);
        Map<TxId, LoggedCommit> byId = new LinkedHashMap<>();
        for (Trail.Stretch stretch : trail.stretches()) {
            if (view.holds(stretch.share())) {
                stretch.forEachEntry(entry -> {
                    if (changesAnObject(entry)) {
                        byId.computeIfAbsent(entry.id(), id -> new LoggedCommit(entry, replay, view))
                                .add(stretch.share(), entry);
                    }
                });
            }
        }
        for (Trail.Stretch stretch : trail.stretches()) {
            if (!view.holds(stretch.share())) {
                // A commit keeps its place though the share in which it was on time has gone since.
                stretch.forEachEntry(entry -> {
                    LoggedCommit commit = byId.get(entry.id());
                    if (commit != null && changesAnObject(entry)) {
                        commit.placeNoLaterThan(entry);
                    }
                });
            }
        }
        List<LoggedCommit> merged = new ArrayList<>(byId.values());
        merged.sort(LoggedCommit.ORDER);
        return Collections.unmodifiableList(merged);
    }

    private static boolean changesAnObject(LogEntry entry) {
        for (ByteReader in = entry.changes().reader(); in.hasMore(); ) {
            if (!Change.read(in).key().isReserved()) {
                return true;
            }
        }
        return false;
    }
}
