package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.index.Holders;
import dev.hawser.server.store.index.ValueIndex;
import dev.hawser.server.store.log.Obstacle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Denies the attempts that would give two objects one value in a unique index. It lives and dies with a term.
 *
 * <p><b>Why none gets through.</b> The directory keeps all shares of such an index in one group. Every object that may have a value when an
 * attempt is decided is either a holder in the index, which has all that is applied, or has been <em>reserved</em> here by an attempt that
 * has passed. A reservation lasts until its attempt has been applied, or aborted. An object that is found in either way is compared in the
 * decided state, and while a prepared attempt may still change it, the newcomer waits.
 */
final class UniqueValues {
    private static final int BUCKETS = 1 << 13;
    private static final int FEW_WRITES = 8;

    private record Place(int share, Key key) implements Comparable<Place> {
        /** A writer could choose keys that all hash alike. */
        @Override
        public int compareTo(Place other) {
            return share != other.share ? Integer.compare(share, other.share) : key.compareTo(other.key);
        }
    }

    private static final class Reservation {
        final long hash;
        final Place place;
        final long batch;

        /** Its attempt, if that has been prepared. */
        final @Nullable AttemptId attempt;

        /** The one before it in its bucket. */
        @Nullable
        Reservation older;

        Reservation(long hash, Place place, long batch, @Nullable AttemptId attempt) {
            this.hash = hash;
            this.place = place;
            this.batch = batch;
            this.attempt = attempt;
        }
    }

    private final GroupState applied;
    private final GroupView decided;

    /** The indexes have different seeds, so one table serves all. */
    private final @Nullable Reservation[] reserved = new Reservation[BUCKETS];

    private final Deque<Reservation> byBatch = new ArrayDeque<>();

    /** The indexes for which the attempts that were prepared earlier have reserved their values. */
    private final Set<ValueIndex> begun = new HashSet<>();

    // The writes of one plain attempt that set or remove a value. One that removes it has the hash 0.
    private final int[] ownShares = new int[FEW_WRITES];
    private final int[] ownWrites = new int[FEW_WRITES];
    private final long[] ownHashes = new long[FEW_WRITES];
    private int ownCount;

    private long appliedBatch;

    UniqueValues(GroupState applied, GroupView decided) {
        this.applied = applied;
        this.decided = decided;
    }

    boolean isOn() {
        return !decided.uniqueIndexes.all().isEmpty();
    }

    /** Loads what {@link #tryReserve} will look at. */
    void prefetch(PlainAttempts attempts) {
        for (IndexEntry entry : decided.uniqueIndexes.all()) {
            ValueIndex index = applied.indexes().get(entry.serial());
            if (index == null) {
                return;
            }
            for (int attempt = 0; attempt < attempts.size(); attempt++) {
                for (int part = attempts.firstPart(attempt); part < attempts.partsThrough(attempt); part++) {
                    for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
                        Slice value = valueOf(attempts, attempt, write, index);
                        if (value != null && value.length() > 0) {
                            index.expect(value);
                        }
                    }
                }
            }
            index.prefetch();
        }
    }

    /**
     * Does what {@link #reserve} does for a plain attempt that commits at once, without decoding it. It returns false unless each of its values is
     * either new, or only where the attempt itself takes it away. A reservation that it leaves behind then costs a comparison at most.
     */
    boolean tryReserve(PlainAttempts attempts, int attempt, long batch) {
        for (IndexEntry entry : decided.uniqueIndexes.all()) {
            ValueIndex index = applied.indexes().get(entry.serial());
            if (index == null || !findOwnValues(attempts, attempt, index)) {
                return false;
            }
            beginWith(index, batch);
            for (int own = 0; own < ownCount; own++) {
                long hash = ownHashes[own];
                if (hash == 0) {
                    continue;
                }
                var place = new Place(ownShares[own], attempts.key(attempt, ownWrites[own]));
                if (!index.isWhole()
                        || entryOf(place, index) == null
                        || firstWith(hash, reserved[bucketOf(hash)]) != null) {
                    return false;
                }
                for (int holder = index.first(hash);
                        holder != Holders.NONE;
                        holder = index.holders().next(holder)) {
                    if (!isOwn(holder, index.holders(), attempts, attempt)) {
                        return false;
                    }
                }
                keep(new Reservation(hash, place, batch, null));
            }
        }
        return true;
    }

    private boolean findOwnValues(PlainAttempts attempts, int attempt, ValueIndex index) {
        ownCount = 0;
        for (int part = attempts.firstPart(attempt); part < attempts.partsThrough(attempt); part++) {
            for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
                Slice value = valueOf(attempts, attempt, write, index);
                if (value == null || !index.mayCover(attempts.share(part))) {
                    continue;
                }
                long hash = value.length() == 0 ? 0 : index.hashOf(value);
                if (ownCount == FEW_WRITES || (hash == 0 && value.length() > 0)) {
                    return false;
                }
                ownShares[ownCount] = attempts.share(part);
                ownWrites[ownCount] = write;
                ownHashes[ownCount++] = hash;
            }
        }
        return true;
    }

    private static @Nullable Slice valueOf(PlainAttempts attempts, int attempt, int write, ValueIndex index) {
        byte[] array = attempts.array(attempt);
        int keyEnd = attempts.keyEnd(write);
        if (!index.covers(array, attempts.keyStart(write), keyEnd)) {
            return null;
        }
        int kind = array[attempts.writeStart(write)];
        int end = attempts.writeEnd(write);
        boolean removes = kind == ChangeCursor.DELETE || kind == ChangeCursor.ADD;
        int start = removes ? end : new ByteReader(array, keyEnd, end - keyEnd).skipBytes();
        return index.valueIn(array, start, end, !removes && kind != ChangeCursor.PUT);
    }

    private boolean isOwn(int holder, Holders holders, PlainAttempts attempts, int attempt) {
        for (int own = 0; own < ownCount; own++) {
            int write = ownWrites[own];
            if (holders.share(holder) == ownShares[own]
                    && holders.hasKey(
                            holder, attempts.array(attempt), attempts.keyStart(write), attempts.keyEnd(write))) {
                return true;
            }
        }
        return false;
    }

    /** Reserves the values of an attempt that has passed all else, or returns what stands in its way. */
    @Nullable
    Obstacle reserve(List<Part> parts, @Nullable AttemptId prepared, long batch) {
        List<Reservation> wanted = new ArrayList<>(1);
        for (IndexEntry entry : decided.uniqueIndexes.all()) {
            ValueIndex index = applied.indexes().get(entry.serial());
            if (index == null) {
                return new Obstacle(Denial.of(Denial.Reason.ABANDONED), true);
            }
            beginWith(index, batch);
            Map<Place, Slice> values = valuesAfter(parts, index);
            Obstacle obstacle = obstacleTo(values, index);
            if (obstacle != null) {
                return obstacle;
            }
            addReservations(values, index, prepared, batch, wanted::add);
        }
        wanted.forEach(this::keep);
        return null;
    }

    /** Hears that a batch has been applied, to the indexes too. */
    void onApplied(long batch, long lastBegun) {
        appliedBatch = batch;
        while (!byBatch.isEmpty() && byBatch.element().batch <= batch) {
            Reservation old = byBatch.remove();
            old.older = null;
            if (old.equals(reserved[bucketOf(old.hash)])) {
                reserved[bucketOf(old.hash)] = null;
            }
            if (old.attempt != null && applied.undecided.get(old.attempt) != null) {
                keep(new Reservation(old.hash, old.place, lastBegun + 1, old.attempt));
            }
        }
        if (!begun.isEmpty()) {
            begun.retainAll(applied.indexes().values());
        }
    }

    private void beginWith(ValueIndex index, long batch) {
        if (begun.add(index)) {
            Stream.concat(applied.undecided.all().stream(), decided.undecided.all().stream())
                    .forEach(earlier -> addReservations(
                            valuesAfter(earlier.attempt().parts(), index), index, earlier.id(), batch, this::keep));
        }
    }

    private void keep(Reservation reservation) {
        reservation.older = reserved[bucketOf(reservation.hash)];
        reserved[bucketOf(reservation.hash)] = reservation;
        byBatch.add(reservation);
    }

    /** Returns the first reservation of the hash that still holds, from this one on. */
    private @Nullable Reservation firstWith(long hash, @Nullable Reservation start) {
        for (Reservation next = start; next != null && next.batch > appliedBatch; next = next.older) {
            if (next.hash == hash) {
                return next;
            }
        }
        return null;
    }

    private static int bucketOf(long hash) {
        return (int) hash & (BUCKETS - 1);
    }

    private static void addReservations(
            Map<Place, Slice> values,
            ValueIndex index,
            @Nullable AttemptId attempt,
            long batch,
            Consumer<Reservation> sink) {
        values.forEach((place, value) -> {
            if (value.length() > 0) {
                sink.accept(new Reservation(index.hashOf(value), place, batch, attempt));
            }
        });
    }

    /** Returns the places whose values the parts set or remove, each with its last value, or an empty one. */
    private static Map<Place, Slice> valuesAfter(List<Part> parts, ValueIndex index) {
        Map<Place, Slice> values = new TreeMap<>();
        for (Part part : parts) {
            for (Write write : index.mayCover(part.share()) ? part.writes() : List.<Write>of()) {
                Key key = write.key();
                if (index.covers(key.bytes(), 0, key.length())) {
                    byte[] fields = write.carriedFields();
                    Slice value = index.valueIn(fields, 0, fields.length, write.isPatch());
                    if (value != null) {
                        // Each append makes a key of its own.
                        values.put(
                                new Place(
                                        part.share(),
                                        write instanceof Write.Append ? Key.RESERVED.plusLong(values.size()) : key),
                                value);
                    }
                }
            }
        }
        return values;
    }

    private @Nullable Obstacle obstacleTo(Map<Place, Slice> values, ValueIndex index) {
        Map<Long, Place> own = new TreeMap<>();
        for (Map.Entry<Place, Slice> written : values.entrySet()) {
            Place place = written.getKey();
            Slice value = written.getValue();
            if (value.length() == 0) {
                continue;
            } else if (place.key.isReserved()) {
                // No library appends to a map, and the object could not be found again to compare it.
                return new Obstacle(Denial.of(Denial.Reason.DUPLICATE), false);
            } else if (!index.isWhole() || entryOf(place, index) == null) {
                return new Obstacle(Denial.of(Denial.Reason.ABANDONED), true);
            }
            long hash = index.hashOf(value);
            Place twin = own.put(hash, place);
            if (twin != null
                    && Values.same(value, Objects.requireNonNull(values.get(twin)))
                    && !(has(place, value, index) && has(twin, value, index))) {
                return duplicateOf(twin, index);
            }
            List<Place> others = new ArrayList<>(0);
            for (Reservation other = firstWith(hash, reserved[bucketOf(hash)]);
                    other != null;
                    other = firstWith(hash, other.older)) {
                others.add(other.place);
            }
            Holders holders = index.holders();
            for (int holder = index.first(hash); holder != Holders.NONE; holder = holders.next(holder)) {
                others.add(new Place(holders.share(holder), holders.key(holder)));
            }
            for (Place other : others) {
                Obstacle obstacle = values.containsKey(other) ? null : obstacleAt(other, place, value, index);
                if (obstacle != null) {
                    return obstacle;
                }
            }
        }
        return null;
    }

    private @Nullable Obstacle obstacleAt(Place other, Place own, Slice value, ValueIndex index) {
        // An object that was a duplicate before there was an index may keep its value.
        if (decided.deleted.contains(other.share) || has(own, value, index)) {
            return null;
        }
        ClaimTable.Held<Prepared> mark = decided.undecided
                .marks()
                .find(
                        new Claim(other.share, other.key, Claim.Mode.READ),
                        held -> held.claim().mode() != Claim.Mode.READ);
        if (mark != null) {
            return mark.holder().isParked()
                    ? Obstacle.lasting(Denial.Reason.IN_DOUBT, own.share, own.key)
                    : Obstacle.passing(own.share, own.key);
        }
        return has(other, value, index) ? duplicateOf(other, index) : null;
    }

    private boolean has(Place place, Slice value, ValueIndex index) {
        return index.has(decided.share(place.share).objectAt(place.key), value);
    }

    private @Nullable ShareEntry entryOf(Place place, ValueIndex index) {
        return index.followed(place.share, applied.moves.placeOf(place.share).move());
    }

    private Obstacle duplicateOf(Place holder, ValueIndex index) {
        ShareEntry share = entryOf(holder, index);
        Found name = share == null ? null : new Found(Key.of(share.name()).bytes());
        return new Obstacle(new Denial(Denial.Reason.DUPLICATE, holder.share, holder.key, name), false);
    }
}
