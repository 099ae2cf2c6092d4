package dev.hawser.client.transaction;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import java.util.LinkedHashMap;
import java.util.Map;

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

    private final Map<Wish, Place> byWish = new LinkedHashMap<>();

    /**
     * What a call queues for. The mode keeps a process's readers from using up the places of its writers.
     *
     * @param end where its keys end, which names them well enough, while the range of an append starts at each call's own snapshot
     */
    record Wish(int share, Key end, Claim.Mode mode) {}

    /**
     * A place in the queues.
     *
     * @param hasWastedTurn whether an earlier call has had a turn in this place, and made no commit of it
     */
    record Place(Wish wish, long rank, boolean hasWastedTurn) {}

    /** Gives a call that is about to ask for its first turn on a key the place that was kept there, if any was. */
    void seat(Call call, Turn turn) {
        Wish wish = turn.wish();
        if (call.place != null || wish == null) {
            return;
        }
        Place kept = byWish.remove(wish);
        if (kept != null && (call.rank == 0 || kept.rank < call.rank)) {
            call.rank = kept.rank;
        }
        call.place = kept != null ? kept : new Place(wish, call.rank != 0 ? call.rank : turn.standInRank(), false);
    }

    /** Keeps the place of a call that has ended, unless it has been served. */
    void onEnded(Call call, Ending ending) {
        Place place = call.place;
        if (place == null || call.turn == null || !isUnserved(ending)) {
            return;
        }
        // A turn can come too late to be used, so one is forgiven. A body that is too slow for its deadline would else
        // stay at the front, and waste every turn there is.
        boolean hadTurn = call.turn.wasEverGranted();
        if (!(hadTurn && place.hasWastedTurn)) {
            keep(new Place(place.wish, place.rank, hadTurn || place.hasWastedTurn));
        }
    }

    private void keep(Place place) {
        byWish.merge(place.wish, place, (one, other) -> one.rank <= other.rank ? one : other);
        if (byWish.size() > MAX_PLACES) {
            byWish.remove(byWish.keySet().iterator().next());
        }
    }

    private static boolean isUnserved(Ending ending) {
        Outcome<?> outcome = ending.outcome();
        return outcome instanceof Outcome.Aborted<?> aborted
                ? aborted.reason() == AbortReason.CONFLICT
                : outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown;
    }
}
