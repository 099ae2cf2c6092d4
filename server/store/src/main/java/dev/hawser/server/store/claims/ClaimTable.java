package dev.hawser.server.store.claims;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.PlainAttempts;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds who holds claims on some keys. It serves the marks of prepared attempts, and what turns keep by range. */
public final class ClaimTable<H> {
    /** Looking at a holder of ranges takes a search and several comparisons of keys. */
    private static final int STEPS_PER_RANGE = 6;

    private final IntMap<OfShare<H>> shares = new IntMap<>();
    private final ToLongFunction<? super H> rank;
    private final Comparator<? super H> order;

    /** Makes a table that keeps the holders of each key in the order, so that a long queue is never searched. */
    public ClaimTable(Comparator<? super H> order) {
        this(holder -> 0, order);
    }

    /** Makes one that is quicker with long queues. The order must put lower ranks first, and a search asks it only about equal ones. */
    public ClaimTable(ToLongFunction<? super H> rank, Comparator<? super H> order) {
        this.rank = rank;
        this.order = order;
    }

    /** Says whether a search may go on. One that may not returns what it has found so far. */
    public interface Allowance {
        Allowance UNLIMITED = steps -> true;

        boolean take(int steps);
    }

    /** What is kept in the order of holders. */
    interface Holding<H> {
        H holder();

        default int claimCount() {
            return 1;
        }
    }

    /** A claim and its holder. */
    public record Held<H>(Claim claim, H holder) implements Holding<H> {
        /** Returns a key that this claim shares with an overlapping one. */
        public Key keySharedWith(Claim other) {
            Key mine = claim.span().from();
            Key theirs = other.span().from();
            return mine.compareTo(theirs) >= 0 ? mine : theirs;
        }
    }

    public boolean isEmpty() {
        return shares.isEmpty();
    }

    public void add(List<Claim> claims, H holder) {
        boolean hasRanges = false;
        for (Claim claim : claims) {
            if (claim.span() instanceof Key key) {
                OfShare<H> share = ofShare(claim);
                share.claimCount += addOnce(share.peersOn(key), new Held<>(claim, holder)) ? 1 : 0;
            } else {
                hasRanges = true;
            }
        }
        if (hasRanges) {
            for (HeldRanges<H> held : HeldRanges.of(claims, holder)) {
                Peers<HeldRanges<H>> peers = ofShare(held.first()).ranges;
                peers.insert(countBefore(peers, holder), rank.applyAsLong(holder), held);
                ofShare(held.first()).claimCount += held.claimCount();
            }
        }
    }

    private OfShare<H> ofShare(Claim claim) {
        return shares.computeIfAbsent(claim.share(), unused -> new OfShare<>());
    }

    private boolean addOnce(Peers<Held<H>> peers, Held<H> held) {
        int index = countBefore(peers, held.holder());
        for (; isAt(peers, index, held.holder()); index++) {
            if (peers.get(index).claim().mode() == held.claim().mode()) {
                return false;
            }
        }
        peers.insert(index, rank.applyAsLong(held.holder()), held);
        return true;
    }

    /** Removes all that the holder holds, given the claims that it was added with. */
    public void remove(List<Claim> claims, H holder) {
        for (Claim claim : claims) {
            OfShare<H> share = shares.get(claim.share());
            if (share == null) {
                continue;
            }
            if (claim.span() instanceof Key key) {
                Peers<Held<H>> peers = share.keys.get(key);
                if (peers != null) {
                    share.claimCount -= removeFrom(peers, holder);
                    if (peers.isEmpty()) {
                        share.forget(key);
                    }
                }
            } else {
                share.claimCount -= removeFrom(share.ranges, holder);
            }
            if (share.keys.isEmpty() && share.ranges.isEmpty()) {
                shares.remove(claim.share());
            }
        }
    }

    /** Tells whether any of the attempt's claims might overlap one that is held, without making them. */
    public boolean mayMeet(Attempt attempt) {
        for (int part = 0; !shares.isEmpty() && part < attempt.parts().size(); part++) {
            OfShare<H> share = shares.get(attempt.shareOf(part));
            if (share != null
                    && (attempt.parts() instanceof PlainParts plain
                            ? share.mayMeet(plain, part)
                            : share.mayMeet(attempt.parts().get(part)))) {
                return true;
            }
        }
        return false;
    }

    /** Tells the same of a plain attempt in a table. */
    public boolean mayMeet(PlainAttempts attempts, int attempt) {
        for (int part = attempts.firstPart(attempt);
                !shares.isEmpty() && part < attempts.partsThrough(attempt);
                part++) {
            OfShare<H> share = shares.get(attempts.share(part));
            if (share != null && share.mayMeet(attempts, attempt, part)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns about how many held claims a search for each of the given ones could meet. Those must be {@link
     * Claim#withoutOverlaps}, so that all their ranges together meet each held claim only a few times.
     */
    public long mostComparisonsFor(List<Claim> claims) {
        long comparisons = 0;
        Set<Integer> scannedShares = new HashSet<>();
        for (Claim claim : claims) {
            OfShare<H> share = shares.get(claim.share());
            if (share == null) {
                continue;
            }
            comparisons += share.ranges.size();
            if (claim.span() instanceof Key key) {
                Peers<Held<H>> peers = share.keys.get(key);
                comparisons += peers == null ? 0 : peers.size();
            } else if (scannedShares.add(claim.share())) {
                comparisons += share.claimCount;
            }
        }
        return comparisons;
    }

    /** Returns a held claim that overlaps the given one and passes the test, or null. */
    public @Nullable Held<H> find(Claim claim, Predicate<Held<H>> test) {
        return find(claim, Allowance.UNLIMITED, test);
    }

    /** Does the same, and takes steps for each held claim that it looks at. */
    public @Nullable Held<H> find(Claim claim, Allowance allowance, Predicate<Held<H>> test) {
        OfShare<H> share = shares.get(claim.share());
        if (share == null) {
            return null;
        }
        for (HeldRanges<H> ranges : share.ranges) {
            if (!allowance.take(STEPS_PER_RANGE)) {
                return null;
            }
            Held<H> held = ranges.find(claim.span(), allowance, test);
            if (held != null) {
                return held;
            }
        }
        for (Peers<Held<H>> peers : share.keysWithin(claim.span())) {
            for (Held<H> held : peers) {
                if (!allowance.take(1)) {
                    return null;
                }
                if (test.test(held)) {
                    return held;
                }
            }
        }
        return null;
    }

    public void forEachOverlapping(Claim claim, Consumer<Held<H>> action) {
        find(claim, held -> {
            action.accept(held);
            return false;
        });
    }

    /** Returns, of the overlapping ranges that pass the test, the one whose holder comes last, and before the given one if there is any. */
    public @Nullable Held<H> findLastRangeBefore(
            @Nullable H limit, Claim claim, Allowance allowance, Predicate<Held<H>> test) {
        OfShare<H> share = shares.get(claim.share());
        if (share == null) {
            return null;
        }
        Held<H> last = null;
        for (int i = (limit == null ? share.ranges.size() : countBefore(share.ranges, limit)) - 1;
                i >= 0 && last == null && allowance.take(STEPS_PER_RANGE);
                i--) {
            last = share.ranges.get(i).find(claim.span(), allowance, test);
        }
        return last;
    }

    /** Returns how many claims it has removed. */
    private int removeFrom(Peers<? extends Holding<H>> peers, H holder) {
        int from = countBefore(peers, holder);
        int to = from;
        while (isAt(peers, to, holder)) {
            to++;
        }
        int removed = 0;
        while (to > from) {
            removed += peers.remove(--to).claimCount();
        }
        return removed;
    }

    private boolean isAt(Peers<? extends Holding<H>> peers, int index, H holder) {
        return index < peers.size()
                && peers.rankAt(index) == rank.applyAsLong(holder)
                && peers.get(index).holder().equals(holder);
    }

    private int countBefore(Peers<? extends Holding<H>> peers, H holder) {
        long own = rank.applyAsLong(holder);
        int low = 0;
        int high = peers.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            long other = peers.rankAt(middle);
            if (other < own || (other == own && order.compare(peers.get(middle).holder(), holder) < 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static final class OfShare<H> {
        final Map<Key, Peers<Held<H>>> keys = new HashMap<>();
        final Peers<HeldRanges<H>> ranges = new Peers<>();
        long claimCount;

        /** Has a bit for the hash of each key that was ever claimed. Most shares have a few for a moment, and are then dropped. */
        private long hashBits;

        /** The same in order, from when a range is first asked about. Most shares never see one. */
        private @Nullable NavigableMap<Key, Peers<Held<H>>> ordered;

        Peers<Held<H>> peersOn(Key key) {
            hashBits |= 1L << key.hashCode();
            Peers<Held<H>> peers = keys.computeIfAbsent(key, unused -> new Peers<>());
            if (ordered != null) {
                ordered.put(key, peers);
            }
            return peers;
        }

        boolean mayMeet(PlainParts plain, int part) {
            for (int item = plain.firstRead(part); item < plain.itemsThrough(part); item++) {
                if ((hashBits & (1L << plain.hash(item))) != 0 && keys.containsKey(plain.key(item))) {
                    return true;
                }
            }
            return !ranges.isEmpty();
        }

        boolean mayMeet(PlainAttempts attempts, int attempt, int part) {
            for (int item = attempts.firstRead(part); item < attempts.itemsThrough(part); item++) {
                if ((hashBits & (1L << attempts.hash(item))) != 0 && keys.containsKey(attempts.key(attempt, item))) {
                    return true;
                }
            }
            return !ranges.isEmpty();
        }

        boolean mayMeet(Part part) {
            if (!ranges.isEmpty() || !part.guards().isEmpty()) {
                return true;
            }
            for (int i = 0; i < part.reads().size(); i++) {
                if (!(part.reads().get(i) instanceof Key key) || keys.containsKey(key)) {
                    return true;
                }
            }
            for (int i = 0; i < part.writes().size(); i++) {
                Write write = part.writes().get(i);
                if (write.changesAnOrder() || keys.containsKey(write.key())) {
                    return true;
                }
            }
            return false;
        }

        void forget(Key key) {
            keys.remove(key);
            if (ordered != null) {
                ordered.remove(key);
            }
        }

        Collection<Peers<Held<H>>> keysWithin(Span span) {
            if (span instanceof KeyRange range) {
                if (ordered == null) {
                    ordered = new TreeMap<>(keys);
                }
                return ordered.subMap(range.from(), range.to()).values();
            }
            Peers<Held<H>> peers = keys.get(span.from());
            return peers == null ? List.of() : List.of(peers);
        }
    }
}
