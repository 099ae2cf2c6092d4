package dev.hawser;

/**
 * A named consumer's way through the cluster's history. It gives every commit to the shares of a pattern, whole and in order, however long
 * the consumer has been away, and never leaves one out in silence. It holds nothing open, and so needs no closing. Use it from one thread at
 * a time.
 *
 * <pre>{@code
 * Feed feed = hawser.feed("billing", "yard/*");
 * while (running) {
 *     FeedBatch batch = feed.next();
 *     bill(batch.commits());
 *     feed.acknowledge(batch.position());
 * }
 * }</pre>
 *
 * <p>A <em>position</em> is a text of 81 characters. Those of one cluster sort as their commits do. After a crash the consumer goes on from
 * the last one that it acknowledged, so it may get commits again. For an effect that happens exactly once, store the position together with
 * the effect, and {@link #seek} to it at the start.
 */
public interface Feed {
    /** Where a new consumer begins. */
    enum Start {
        /** At the oldest commit from which the history is whole. */
        OLDEST,
        /** At the present. */
        NOW
    }

    /**
     * Shows only the changes to the collections of these names from now on, and leaves out the commits that have none and delete no share.
     * {@code "*"} stands for all of the applications' collections, which is the default. Hawser's own, such as {@code $leases}, must be named.
     *
     * @return this feed
     */
    Feed only(String... collections);

    /**
     * Waits for the next commits. If there are none for about a second, it returns an empty batch, whose position should be kept like
     * any other, or a consumer of quiet shares would fall behind the retention. After a failure the feed is where it was.
     *
     * @throws NotRetainedException if the history after the position is gone
     * @throws UnavailableException if the cluster has not answered by the connection's deadline. Call it again
     */
    FeedBatch next();

    /** Has the cluster keep the position, unless it keeps a later one. Its warnings go by this, even if you keep positions yourself. Blocks. */
    void acknowledge(String position);

    /**
     * Returns the position after the last batch. Right after {@link #seekAfter} it asks the cluster for the last commit of that snapshot, and may
     * then fail as {@link #next} does.
     */
    String position();

    /**
     * Goes on after the position, which may be earlier or later than the present one. If a restore has brought the consumer into a new
     * cluster, {@link #next} answers a position of the old one with a {@link NotRetainedException}.
     *
     * @throws IllegalArgumentException if the text is no position, or is otherwise one of another cluster
     */
    void seek(String position);

    /**
     * Goes on with the commits that follow a snapshot, such as one that has been copied. Store the {@link #position} with the copy.
     *
     * @throws IllegalArgumentException if the snapshot is of another connection. Only its own would notice that the cluster has lost it
     */
    void seekAfter(Snapshot snapshot);
}
