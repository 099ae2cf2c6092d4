package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.safety.Effort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the tickets in the queues claim. Each claimed key has a <em>spot</em>, with a line of all who claim it, and one of those among them that
 * <em>lead</em>: are at the front or granted. A ticket finds its spots once, when it joins, and is moved and compared without another look-up.
 *
 * <p>A ticket that waits behind another holds its keys only in the share where it waits. That may take seconds, and would spread to all
 * the shares that it touches. But a key that many claim has a <em>queue</em>, in which all count.
 *
 * <p>Turns are only advice, so the keys of a share that hash alike are taken for one. Ranges are few, and are kept in {@link ClaimTable}s.
 */
final class TurnClaims {
    /** So many claims on a key are a queue. */
    static final int QUEUE = 4;

    private static final int SLOTS = 1 << 14;
    private static final int SHARE_SPREAD = 0x9E3779B9;

    /** A ticket with a claim that clashes, and a key on which it does. */
    record Rival(Ticket ticket, int share, Key key) {}

    private static final class Spot {
        final int share;
        final Key key;
        final Line all = new Line();
        final Line leading = new Line();

        /** Where the footprint that has last met it has put it. */
        int place;

        Spot(int share, Key key) {
            this.share = share;
            this.key = key;
        }
    }

    private static final class OfShare {
        /** By hash. Unlike an {@link IntMap}, it stays quick though a client chooses hashes that crowd it. */
        final Map<Integer, Spot> spots = new HashMap<>();

        /** Those that have queues. */
        final Set<Spot> queues = new LinkedHashSet<>(0);

        /** The same in order, from when a range is first asked about. Most shares never see one. */
        @Nullable
        NavigableMap<Key, Spot> ordered;
    }

    /** The spots of some claims. A ticket's is good while that is in the queues, and any other until they change. */
    static final class Footprint {
        static final Footprint NONE = new Footprint(0, List::of);

        private final Supplier<List<Claim>> claims;
        private final Spot[] spots;
        private final byte[] modes;
        private int spotCount;
        private List<Claim> ranges = List.of();

        private Footprint(int claimCount, Supplier<List<Claim>> claims) {
            this.claims = claims;
            spots = new Spot[claimCount];
            modes = new byte[claimCount];
        }

        private void add(@Nullable Spot spot, Claim.Mode mode) {
            if (spot != null) {
                if (spot.place >= spotCount || !spot.equals(spots[spot.place])) {
                    spot.place = spotCount++;
                    spots[spot.place] = spot;
                }
                modes[spot.place] |= (byte) Clash.bitOf(mode);
            }
        }

        private void addRange(Claim claim) {
            ranges = ranges.isEmpty() ? new ArrayList<>() : ranges;
            ranges.add(claim);
        }
    }

    private final IntMap<OfShare> shares = new IntMap<>();

    private final int[] spotsBySlot = new int[SLOTS];

    /** Has a bit for each slot with a spot. Nearly every key of every attempt is looked up in vain and ends here, so it must stay in the cache. */
    private final long[] usedSlots = new long[SLOTS / Long.SIZE];

    private final ClaimTable<Seniority> allRanges = newTable();
    private final ClaimTable<Seniority> leadingRanges = newTable();

    private static ClaimTable<Seniority> newTable() {
        return new ClaimTable<>(Seniority::rank, Comparator.<Seniority>naturalOrder());
    }

    void add(Ticket ticket) {
        Footprint own = footprintOf(ticket.claims(), /* makesSpots= */ true);
        ticket.footprint = own;
        for (int i = 0; i < own.spotCount; i++) {
            own.spots[i].all.add(ticket, own.modes[i]);
            if (own.spots[i].all.size() == QUEUE) {
                shareOf(own.spots[i]).queues.add(own.spots[i]);
            }
        }
        if (!own.ranges.isEmpty()) {
            allRanges.add(own.ranges, ticket.seniority);
        }
    }

    /** Removes a ticket that does not lead. */
    void remove(Ticket ticket) {
        Footprint own = ticket.footprint;
        ticket.footprint = Footprint.NONE;
        for (int i = 0; i < own.spotCount; i++) {
            own.spots[i].all.remove(ticket);
            if (own.spots[i].all.size() == 0) {
                forget(own.spots[i]);
            } else if (own.spots[i].all.size() == QUEUE - 1) {
                shareOf(own.spots[i]).queues.remove(own.spots[i]);
            }
        }
        if (!own.ranges.isEmpty()) {
            allRanges.remove(own.ranges, ticket.seniority);
        }
    }

    void beginLead(Ticket ticket) {
        Footprint own = ticket.footprint;
        for (int i = 0; i < own.spotCount; i++) {
            own.spots[i].leading.add(ticket, own.modes[i]);
        }
        if (!own.ranges.isEmpty()) {
            leadingRanges.add(own.ranges, ticket.seniority);
        }
    }

    void endLead(Ticket ticket) {
        Footprint own = ticket.footprint;
        for (int i = 0; i < own.spotCount; i++) {
            own.spots[i].leading.remove(ticket);
        }
        if (!own.ranges.isEmpty()) {
            leadingRanges.remove(own.ranges, ticket.seniority);
        }
    }

    boolean hasQueuesIn(int id) {
        OfShare share = shares.get(id);
        return share != null && !share.queues.isEmpty();
    }

    /** Returns the share's keys that have queues of at least so many, those that have had a queue for longest first. */
    Stream<Key> queuesIn(int id, int length) {
        OfShare share = shares.get(id);
        return share == null
                ? Stream.empty()
                : share.queues.stream()
                        .filter(spot -> spot.all.size() >= length)
                        .map(spot -> spot.key);
    }

    private OfShare shareOf(Spot spot) {
        return Objects.requireNonNull(shares.get(spot.share));
    }

    /** Tells whether comparing the claims with all ranges takes no more than one attempt may. */
    boolean canSearchFor(List<Claim> claims) {
        return allRanges.isEmpty() || Effort.canSearch(allRanges, claims);
    }

    Footprint footprintOf(List<Claim> claims) {
        return footprintOf(claims, /* makesSpots= */ false);
    }

    /** A plain attempt is decoded only if it has to be compared with ranges. */
    Footprint footprintOf(Attempt attempt) {
        if (!(attempt.parts() instanceof PlainParts plain)) {
            return footprintOf(Claim.of(attempt));
        }
        var own = new Footprint(plain.itemsThrough(plain.size() - 1), () -> Claim.of(attempt));
        for (int part = 0; part < plain.size(); part++) {
            for (int item = plain.firstRead(part); item < plain.itemsThrough(part); item++) {
                own.add(
                        spotAt(plain.share(part), plain.hash(item)),
                        item < plain.firstWrite(part) ? Claim.Mode.READ : Claim.Mode.WRITE);
            }
        }
        return own;
    }

    private Footprint footprintOf(List<Claim> claims, boolean makesSpots) {
        var own = new Footprint(claims.size(), () -> claims);
        for (Claim claim : claims) {
            if (claim.span() instanceof Key key) {
                Spot spot = spotAt(claim.share(), key.hashCode());
                own.add(spot == null && makesSpots ? makeSpot(claim.share(), key) : spot, claim.mode());
            } else {
                own.addRange(claim);
            }
        }
        return own;
    }

    private @Nullable Spot spotAt(int id, int hash) {
        int slot = slotOf(id, hash);
        OfShare share = (usedSlots[slot / Long.SIZE] & (1L << slot)) == 0 ? null : shares.get(id);
        return share == null ? null : share.spots.get(hash);
    }

    private static int slotOf(int share, int hash) {
        return (hash + share * SHARE_SPREAD) & (SLOTS - 1);
    }

    private void count(Spot spot, int change) {
        int slot = slotOf(spot.share, spot.key.hashCode());
        boolean wasUsed = spotsBySlot[slot] > 0;
        spotsBySlot[slot] += change;
        usedSlots[slot / Long.SIZE] ^= wasUsed == spotsBySlot[slot] > 0 ? 0 : 1L << slot;
    }

    private Spot makeSpot(int id, Key key) {
        OfShare share = shares.computeIfAbsent(id, unused -> new OfShare());
        var spot = new Spot(id, key);
        count(spot, 1);
        share.spots.put(key.hashCode(), spot);
        if (share.ordered != null) {
            share.ordered.put(key, spot);
        }
        return spot;
    }

    private void forget(Spot spot) {
        OfShare share = shareOf(spot);
        count(spot, -1);
        share.spots.remove(spot.key.hashCode());
        if (share.spots.isEmpty()) {
            shares.remove(spot.share);
        } else if (share.ordered != null) {
            share.ordered.remove(spot.key);
        }
    }

    /** Tells whether any of the attempt's claims might overlap a ticket's. */
    boolean mayMeet(Attempt attempt) {
        if (allRanges.mayMeet(attempt)) {
            return true;
        }
        for (int part = 0; !shares.isEmpty() && part < attempt.parts().size(); part++) {
            if (shares.get(attempt.shareOf(part)) != null) {
                Footprint own = footprintOf(attempt);
                return own.spotCount > 0 || !own.ranges.isEmpty();
            }
        }
        return false;
    }

    /** Tells the same of a plain attempt in a table. */
    boolean mayMeet(PlainAttempts attempts, int attempt) {
        for (int part = attempts.firstPart(attempt);
                !shares.isEmpty() && part < attempts.partsThrough(attempt);
                part++) {
            int share = attempts.share(part);
            for (int item = attempts.firstRead(part); item < attempts.itemsThrough(part); item++) {
                if (spotAt(share, attempts.hash(item)) != null) {
                    return true;
                }
            }
        }
        return allRanges.mayMeet(attempts, attempt);
    }

    /** Returns the youngest ticket that clashes, is older than the limit if there is one, and passes the test. */
    @Nullable
    Rival nearest(Footprint own, Query query, @Nullable Seniority limit, SearchRations.Search search) {
        if ((shares.isEmpty() && allRanges.isEmpty()) || !search.takeFor(own.spots.length)) {
            return null;
        }
        ClaimTable<Seniority> ranges = query.among == Among.LEADING ? leadingRanges : allRanges;
        Rival nearest = ranges.isEmpty() ? null : nearestRange(ranges, own, query, limit, search);
        if (search.brokeOff()) {
            return nearest;
        }
        for (int i = 0; i < own.spotCount; i++) {
            nearest = nearestAt(own.spots[i], own.modes[i], query, limit, search, nearest);
        }
        for (int i = 0; i < own.ranges.size(); i++) {
            nearest = nearestWithin(own.ranges.get(i), query, limit, search, nearest);
        }
        return nearest;
    }

    /** Whose claims count. */
    enum Among {
        LEADING,
        /** All but those who wait in another share, and claim a key without a queue here. */
        HOLDING,
        ALL
    }

    /** What to look for. */
    record Query(Clash clash, Among among, Predicate<Ticket> test) {
        static Query holding(Clash clash) {
            return new Query(clash, Among.HOLDING, ticket -> true);
        }

        static Query granted(Clash clash, Predicate<Ticket> test) {
            return new Query(clash, Among.LEADING, ticket -> ticket.hasBeenGranted() && test.test(ticket));
        }
    }

    private static @Nullable Rival nearestAt(
            Spot spot,
            int ownModes,
            Query query,
            @Nullable Seniority limit,
            SearchRations.Search search,
            @Nullable Rival nearest) {
        int clashing = query.clash.with(ownModes);
        if (clashing == 0) {
            return nearest;
        }
        Line line = query.among == Among.LEADING ? spot.leading : spot.all;
        boolean countsAll = query.among != Among.HOLDING || line.size() >= QUEUE;
        for (int i = (limit == null ? line.size() : line.countBefore(limit)) - 1; i >= 0 && search.take(1); i--) {
            if ((line.modesAt(i) & clashing) != 0
                    && (countsAll || line.get(i).holdsKeysIn(spot.share))
                    && query.test.test(line.get(i))) {
                return isNearer(line.get(i), nearest) ? new Rival(line.get(i), spot.share, spot.key) : nearest;
            }
        }
        return nearest;
    }

    private @Nullable Rival nearestWithin(
            Claim range, Query query, @Nullable Seniority limit, SearchRations.Search search, @Nullable Rival soFar) {
        Rival nearest = soFar;
        if (query.clash.with(Clash.bitOf(range.mode())) != 0) {
            for (Spot spot : spotsWithin(range.share(), (KeyRange) range.span())) {
                if (!search.take(1)) {
                    break;
                }
                nearest = nearestAt(spot, Clash.bitOf(range.mode()), query, limit, search, nearest);
            }
        }
        return nearest;
    }

    private Collection<Spot> spotsWithin(int id, KeyRange range) {
        OfShare share = shares.get(id);
        if (share == null) {
            return List.of();
        }
        if (share.ordered == null) {
            NavigableMap<Key, Spot> ordered = new TreeMap<>();
            share.spots.values().forEach(spot -> ordered.put(spot.key, spot));
            share.ordered = ordered;
        }
        return share.ordered.subMap(range.from(), range.to()).values();
    }

    private static @Nullable Rival nearestRange(
            ClaimTable<Seniority> ranges,
            Footprint own,
            Query query,
            @Nullable Seniority limit,
            SearchRations.Search search) {
        Rival nearest = null;
        for (Claim claim : search.toLookUp(own.claims.get(), ranges)) {
            ClaimTable.Held<Seniority> held = query.clash.with(Clash.bitOf(claim.mode())) == 0
                    ? null
                    : ranges.findLastRangeBefore(
                            limit,
                            claim,
                            search,
                            other -> query.clash.isBetween(claim, other.claim()) && query.test.test(ticketOf(other)));
            if (held != null && isNearer(ticketOf(held), nearest)) {
                nearest = new Rival(ticketOf(held), claim.share(), held.keySharedWith(claim));
            }
        }
        return nearest;
    }

    private static Ticket ticketOf(ClaimTable.Held<Seniority> held) {
        return Objects.requireNonNull(held.holder().ticket());
    }

    private static boolean isNearer(Ticket ticket, @Nullable Rival soFar) {
        return soFar == null || ticket.seniority.compareTo(soFar.ticket.seniority) > 0;
    }
}
