package dev.hawser.server.directory;

/** How a cluster chooses the group of a new share. It is set when the cluster is made. See {@code journal/placement.md}. */
public enum SharePlacement {
    /** Shares with neighbouring names tend to have one group, so that commits across them need no vote among groups. */
    NEIGHBOURS,
    /** Shares are dealt out to the groups in turn, so that busy neighbours do not load one group. */
    SPREAD
}
