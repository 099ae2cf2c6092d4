package dev.hawser;

import java.time.Instant;
import java.util.List;

/** All that one transaction did to the shares of a {@link Feed}, or else the deletion of one of those. */
public interface FeedCommit {
    /** Returns the id of the transaction, which is all zeros for a deletion. */
    TransactionId id();

    /** Returns its cluster time. Commits come in this order, and unrelated ones may share a time. */
    long time();

    /** Returns the time of day on the server that committed it. It is for people, and may go backwards. */
    Instant timeOfDay();

    /** Returns the subject of its sender's token, which is {@code anonymous} without access control, and empty for a deletion. */
    String identity();

    /** Returns the {@linkplain TransactionOptions#label label} of the transaction, or the empty string. */
    String label();

    /** Returns the position just after it. */
    String position();

    /** Returns each object that it wrote, once. */
    List<FeedChange> changes();

    /** Returns the shares that have been deleted. Their objects went with them, and are not among the changes. */
    List<String> deletedShares();
}
