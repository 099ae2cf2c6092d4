package dev.hawser.client.transaction;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the places of calls that ended while they queued for a turn, each for the process's next call that wants the same.
 *
 * <p>When one round of a queue outlasts the deadline, a process that began at the back each time would never reach the
 * front. A place is kept however long the process pauses and whichever gateway it goes to, as it is only a rank. It goes to
 * one call, so a process gains no more turns by it than if it had had one long deadline.
 */
final class KeptPlaces {
    /** Beyond so many, the place that has been left for longest is lost. */
    private static final int MAX_PLACES = 1_024;

    private final Map<QueueName, Place> byQueue = new LinkedHashMap<>();

    /**
     * What a call queues for. The mode keeps a process's readers from using up the places of its writers.
     *
     * @param end where its keys end, which names them well enough, while the range of an append starts at each call's own snapshot
     */
    record QueueName(int share, Key end, Claim.Mode mode) {}

    /**
     * A place in the queues.
     *
     * @param hasWastedTurn whether an earlier call has had a turn in this place, and made no commit of it
     */
    record Place(QueueName queue, long rank, boolean hasWastedTurn) {}

    @Nullable
    Place take(QueueName queue) {
        return byQueue.remove(queue);
    }

    /** Keeps the place of a call that has ended without being served. */
    void keep(Place place, boolean hadTurn) {
        // A turn can come too late to be used, so one is forgiven. A body that is too slow for its deadline would else
        // stay at the front, and waste every turn there is.
        if (hadTurn && place.hasWastedTurn) {
            return;
        }
        byQueue.merge(
                place.queue,
                new Place(place.queue, place.rank, hadTurn || place.hasWastedTurn),
                (one, other) -> one.rank <= other.rank ? one : other);
        if (byQueue.size() > MAX_PLACES) {
            byQueue.remove(byQueue.keySet().iterator().next());
        }
    }
}
