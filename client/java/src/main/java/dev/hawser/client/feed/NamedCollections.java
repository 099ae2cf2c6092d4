package dev.hawser.client.feed;

import dev.hawser.FeedCommit;
import dev.hawser.client.raw.Notes;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import java.util.Collection;
import java.util.Set;

/** The collections whose changes a consumer is shown. See {@link dev.hawser.Feed#only}. */
public final class NamedCollections {
    private static final String ALL_OF_APPLICATIONS = "*";

    public static final NamedCollections DEFAULT = new NamedCollections(Set.of(ALL_OF_APPLICATIONS));

    private final Set<String> names;
    private final boolean hasAll;

    public NamedCollections(Collection<String> names) {
        if (names.isEmpty()) {
            throw new IllegalArgumentException("Name at least one collection, or \"*\" for all.");
        }
        // This refuses a name that no collection can have.
        names.forEach(name -> CollectionKey.of(name, CollectionKind.STRING_MAP));
        this.names = Set.copyOf(names);
        hasAll = names.contains(ALL_OF_APPLICATIONS);
    }

    /** Hides the commit's other changes. */
    public void narrow(FeedCommit commit) {
        ((RecordedCommit) commit)
                .showingOnly(
                        change -> names.contains(change.collection()) || (hasAll && !Notes.areIn(change.collection())));
    }

    /** Tells whether a commit that has been narrowed is to be left out. */
    public boolean skips(FeedCommit commit) {
        return !hasAll && commit.changes().isEmpty() && commit.deletedShares().isEmpty();
    }
}
