package dev.hawser.server.gateway.commits;

import dev.hawser.server.peers.AttemptId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lane's attempts in flight, by name and in the order of their arrival. They have left the processor's cache by the time that their votes
 * come, so the links are fields of the attempts themselves. The digest serves as the hash, as no process can choose it.
 */
final class Flights {
    private @Nullable InFlight[] buckets = new InFlight[64];
    private @Nullable InFlight oldest;
    private @Nullable InFlight newest;
    private int size;

    int size() {
        return size;
    }

    @Nullable
    InFlight get(AttemptId id) {
        InFlight flight = buckets[id.digest() & (buckets.length - 1)];
        while (flight != null && !flight.is(id)) {
            flight = flight.nextInBucket;
        }
        return flight;
    }

    /** Adds an attempt whose name is not there. */
    void add(InFlight flight) {
        if (++size > buckets.length / 2) {
            buckets = new InFlight[2 * buckets.length];
            for (InFlight each = oldest; each != null; each = each.newer) {
                addToBucket(each);
            }
        }
        addToBucket(flight);
        flight.older = newest;
        if (newest == null) {
            oldest = flight;
        } else {
            newest.newer = flight;
        }
        newest = flight;
    }

    private void addToBucket(InFlight flight) {
        int bucket = flight.digest & (buckets.length - 1);
        flight.nextInBucket = buckets[bucket];
        buckets[bucket] = flight;
    }

    /** Removes the attempt, if it is there. */
    @SuppressWarnings("ReferenceEquality")
    void remove(InFlight flight) {
        int bucket = flight.digest & (buckets.length - 1);
        InFlight before = null;
        for (InFlight each = buckets[bucket]; each != flight; each = each.nextInBucket) {
            if (each == null) {
                return;
            }
            before = each;
        }
        if (before == null) {
            buckets[bucket] = flight.nextInBucket;
        } else {
            before.nextInBucket = flight.nextInBucket;
        }
        if (flight.older == null) {
            oldest = flight.newer;
        } else {
            flight.older.newer = flight.newer;
        }
        if (flight.newer == null) {
            newest = flight.older;
        } else {
            flight.newer.older = flight.older;
        }
        flight.nextInBucket = null;
        flight.older = null;
        flight.newer = null;
        size--;
    }

    /** Returns those that were taken by the given time, the oldest first. */
    List<InFlight> takenBy(long micros) {
        List<InFlight> taken = new ArrayList<>();
        for (InFlight each = oldest; each != null && each.takenAtMicros <= micros; each = each.newer) {
            taken.add(each);
        }
        return taken;
    }
}
