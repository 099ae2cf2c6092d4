package dev.hawser.server.directory;

/** How a cluster chooses the group of a new share. It is set when the cluster is made. See {@code journal/decisions/cluster/placement.md}. */
public enum SharePlacement {
    /** Shares with neighbouring names tend to have one group, so that commits across them need no vote among groups. */
    NEIGHBOURS,
    // Off by default, as it puts neighbours into different groups: 88% of the pairs in 'peak', against 17%. It evens
    // the load: the busiest group of 'moves' gets 24% of the picks, against 29%. Both are computed
    // (journal/decisions/cluster/placement.md). Turn it on if busy shares have neighbouring names and seldom share a
    // commit.
    /** Shares are dealt out to the groups in turn, so that busy neighbours do not load one group. */
    SPREAD
}
