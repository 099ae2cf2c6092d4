package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.store.claims.ClaimTable;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The attempts that a group has prepared and not yet decided, and their marks. */
public final class Undecided {
    private static final Comparator<Place> BY_PLACE =
            Comparator.comparingInt(Place::share).thenComparing(Place::key);

    /** By id and number alone, as at most one attempt of that name is ever prepared in a group. */
    private final Map<AttemptId, Prepared> attempts = new LinkedHashMap<>();

    private final ClaimTable<Prepared> marks = new ClaimTable<>(Comparator.comparing(Prepared::id));

    /** It is a tree, because a writer could choose keys that all hash alike. */
    private final Map<Place, CounterStakes> counters = new TreeMap<>(BY_PLACE);

    /** The marks and counters are filled only once somebody asks for them, which on a follower nobody does. */
    private boolean isIndexed;

    private record Place(int share, Key key) {}

    public @Nullable Prepared get(AttemptId id) {
        Prepared prepared = namesakeOf(id);
        return prepared != null && prepared.id().equals(id) ? prepared : null;
    }

    /** Returns the attempt that is prepared under this id and number, whatever its digest. */
    @Nullable
    Prepared namesakeOf(AttemptId id) {
        return attempts.isEmpty() ? null : attempts.get(nameOf(id));
    }

    private static AttemptId nameOf(AttemptId id) {
        return new AttemptId(id.id(), id.number());
    }

    boolean isEmpty() {
        return attempts.isEmpty();
    }

    public Collection<Prepared> all() {
        return Collections.unmodifiableCollection(attempts.values());
    }

    public ClaimTable<Prepared> marks() {
        indexAll();
        return marks;
    }

    void add(Prepared prepared) {
        invariant(attempts.put(nameOf(prepared.id()), prepared) == null, "%s is prepared twice", prepared.id());
        if (isIndexed) {
            index(prepared);
        }
    }

    private void indexAll() {
        if (!isIndexed) {
            isIndexed = true;
            attempts.values().forEach(this::index);
        }
    }

    private void index(Prepared prepared) {
        marks.add(prepared.claims(), prepared);
        for (Place place : countersOf(prepared)) {
            counters.computeIfAbsent(place, unused -> new CounterStakes())
                    .add(prepared.stakes().in(place.share, place.key));
        }
    }

    CounterStakes stakesIn(int share, Key key) {
        indexAll();
        CounterStakes stakes = counters.get(new Place(share, key));
        return stakes != null ? stakes : new CounterStakes();
    }

    private static Set<Place> countersOf(Prepared prepared) {
        Set<Place> places = new TreeSet<>(BY_PLACE);
        for (Claim claim : prepared.claims()) {
            if (claim.mode() == Claim.Mode.COMMUTE && claim.span() instanceof Key key) {
                places.add(new Place(claim.share(), key));
            }
        }
        return places;
    }

    @Nullable
    Prepared remove(AttemptId id) {
        Prepared prepared = get(id);
        if (prepared != null) {
            attempts.remove(nameOf(id));
        }
        if (prepared != null && isIndexed) {
            marks.remove(prepared.claims(), prepared);
            for (Place place : countersOf(prepared)) {
                CounterStakes stakes = stakesIn(place.share, place.key);
                stakes.remove(prepared.stakes().in(place.share, place.key));
                if (stakes.isEmpty()) {
                    counters.remove(place);
                }
            }
        }
        return prepared;
    }

    boolean hasAttemptOf(TxId id) {
        return attempts.keySet().stream().anyMatch(attempt -> attempt.id().equals(id));
    }

    boolean hasWriterOf(int share) {
        return attempts.values().stream()
                .flatMap(prepared -> prepared.attempt().parts().stream())
                .anyMatch(part -> part.share() == share && !part.writes().isEmpty());
    }

    /** Returns the lowest proposal of the attempts that hold views back, or the highest of all times. */
    public long lowestHoldingProposal() {
        long lowest = Long.MAX_VALUE;
        for (Prepared prepared : attempts.values()) {
            if (prepared.holdsViewsBack()) {
                lowest = Math.min(lowest, prepared.proposal());
            }
        }
        return lowest;
    }

    /** Returns the time, lowered to lie below the proposal of each attempt. */
    long belowAll(long time) {
        long result = time;
        for (Prepared prepared : attempts.values()) {
            result = Math.min(result, prepared.proposal() - 1);
        }
        return result;
    }

    /** Returns the shares whose logs could still get an entry at or below the time, and how far each is complete. */
    NavigableMap<Integer, Long> holdsBelow(long time) {
        NavigableMap<Integer, Long> heldByShare = new TreeMap<>();
        for (Prepared prepared : attempts.values()) {
            if (prepared.holdsViewsBack() && prepared.earliestTime() <= time) {
                for (Part part : prepared.attempt().parts()) {
                    if (!part.writes().isEmpty()) {
                        heldByShare.merge(part.share(), prepared.earliestTime() - 1, Math::min);
                    }
                }
            }
        }
        return heldByShare;
    }
}
