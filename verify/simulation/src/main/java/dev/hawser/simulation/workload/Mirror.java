package dev.hawser.simulation.workload;

import dev.hawser.ChangeSet;
import dev.hawser.Changes;
import dev.hawser.EntryChange;
import dev.hawser.InDoubtException;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.checker.history.ListId;
import dev.hawser.simulation.world.Violation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the lists that is kept from a watcher's changes alone, as an application would. It must have just what the watcher's
 * snapshot has, and so no value that is in doubt there.
 */
final class Mirror {
    private static final String ABSENT = "absent";
    private static final String IN_DOUBT = "in doubt";

    private final String owner;
    private final boolean followsCommits;
    private final Map<ListId, Object> states = new LinkedHashMap<>();

    Mirror(String owner, boolean followsCommits) {
        this.owner = owner + (followsCommits ? "'s copy from commits" : "'s copy from changes");
        this.followsCommits = followsCommits;
    }

    /** Takes a call, and then compares some lists with its snapshot, or all after a catch-up. */
    void follow(Snapshot snapshot, Changes changes, Collection<ListId> sample) {
        Snapshot before = changes.before();
        Set<ListId> toCompare = new LinkedHashSet<>(sample);
        if (changes.isCatchUp()) {
            states.keySet()
                    .removeIf(list -> !before.holds(list.share())
                            && !before.unavailableShares().contains(list.share()));
            toCompare.addAll(states.keySet());
        }
        List<? extends ChangeSet> steps = followsCommits && !changes.isCatchUp() ? changes.commits() : List.of(changes);
        for (ChangeSet step : steps) {
            for (String share : snapshot.shares()) {
                listsIn(snapshot, share).changes(step).forEach(change -> apply(share, change));
            }
        }
        for (ListId list : toCompare) {
            if (snapshot.holds(list.share())) {
                require(list, read(snapshot, list), "the snapshot at " + snapshot.time());
            }
        }
    }

    private void apply(String share, EntryChange<String, Lists.Values> change) {
        var list = new ListId(share, change.key());
        require(list, stateOf(change.before(), change.wasInDoubt()), "the start of its change");
        states.put(list, stateOf(change.after(), change.isInDoubt()));
    }

    private void require(ListId list, Object expected, String source) {
        Object kept = states.getOrDefault(list, ABSENT);
        Violation.require(
                kept.equals(expected),
                () -> "%s has %s as %s, but %s has it as %s".formatted(owner, list, kept, source, expected));
    }

    private static Object read(Snapshot snapshot, ListId list) {
        try {
            return stateOf(listsIn(snapshot, list.share()).get(snapshot, list.key()), false);
        } catch (InDoubtException inDoubt) {
            return IN_DOUBT;
        }
    }

    private static Object stateOf(Lists.@Nullable Values values, boolean inDoubt) {
        if (values != null) {
            return values;
        }
        return inDoubt ? IN_DOUBT : ABSENT;
    }

    private static SharedMap<String, Lists.Values> listsIn(Snapshot snapshot, String share) {
        return Lists.in(snapshot.share(share));
    }
}
