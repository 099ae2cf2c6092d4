package dev.hawser.server.store.ledger;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.Decided;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The commits across groups whose outcomes have been delivered, but that a partner may still hold prepared. A caller hears of a commit as
 * soon as all have voted yes, and a partner that was told <em>expired</em> after that would abort its half.
 */
final class Partners {
    private static final int BYTES_PER_COMMIT = 200;
    private static final int BYTES_PER_PARKED_ID = 80;

    /** The latest word of each group. It includes this group's own, which spares the ledger knowing its number. */
    private final Map<Integer, Decided> decided = new TreeMap<>();

    private final Map<TxId, Verdict> commits = new LinkedHashMap<>();
    private long parkedIds;
    private boolean keepsAll;

    long heldBytes() {
        return (long) BYTES_PER_COMMIT * commits.size() + BYTES_PER_PARKED_ID * parkedIds;
    }

    @Nullable
    Verdict commitOf(TxId id) {
        return commits.isEmpty() ? null : commits.get(id);
    }

    void keepIfNeeded(TxId id, Verdict commit) {
        if (keepsAll ? !commit.groups().isEmpty() : isNeeded(id, commit)) {
            commits.put(id, commit);
        }
    }

    void record(Decided word) {
        Decided former = decided.get(word.at().group());
        if (former != null && former.at().index() > word.at().index()) {
            // A recovery must find the furthest place on which the ledger has relied.
            return;
        }
        decided.put(word.at().group(), word);
        parkedIds +=
                word.parked().size() - (former == null ? 0 : former.parked().size());
        if (!keepsAll) {
            forgetUnneeded();
        }
    }

    private void forgetUnneeded() {
        commits.entrySet().removeIf(commit -> !isNeeded(commit.getKey(), commit.getValue()));
    }

    /** Takes a time up to which every group has decided everything. */
    void forgetBelow(long time) {
        commits.values().removeIf(commit -> commit.detail() < time);
    }

    /** Keeps every commit, whatever the partners say, until {@link #forgetWords}. */
    void keepAll() {
        keepsAll = true;
    }

    /** Forgets what the groups have said, which only makes commits wait for their next word. */
    void forgetWords() {
        keepsAll = false;
        forgetUnneeded();
        decided.clear();
        parkedIds = 0;
    }

    /** Returns the groups for whose word some commit waits. */
    NavigableSet<Integer> awaited() {
        NavigableSet<Integer> awaited = new TreeSet<>();
        commits.forEach((id, commit) -> {
            for (int group : commit.groups()) {
                if (mayAsk(group, id, commit)) {
                    awaited.add(group);
                }
            }
        });
        return awaited;
    }

    Collection<Decided> words() {
        return Collections.unmodifiableCollection(decided.values());
    }

    Map<TxId, Verdict> commits() {
        return Collections.unmodifiableMap(commits);
    }

    private boolean isNeeded(TxId id, Verdict commit) {
        for (int group : commit.groups()) {
            if (mayAsk(group, id, commit)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayAsk(int group, TxId id, Verdict commit) {
        Decided word = decided.get(group);
        return word == null || !word.covers(id, commit.detail());
    }
}
