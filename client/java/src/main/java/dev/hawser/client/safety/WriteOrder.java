package dev.hawser.client.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.client.safety.WriteMarks.Mode;
import dev.hawser.client.safety.WriteMarks.Name;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes one thread's overlapping writes of an entry end as the last that was started (journal/decisions/client/order-of-writes.md).
 *
 * <p>Calls are numbered as they begin. Once a call's body has run, it has a <i>seat</i> in the <i>line</i> of each entry and field that it
 * writes, and keeps that until none of its attempts can commit any more. Two seats <i>clash</i> unless they commute with each other.
 * There are three rules.
 *
 * <ol>
 *   <li>A call is not sent while an earlier call has a seat that clashes with its own.
 *   <li>A call is never sent once a later one that clashes has been. It is <i>overtaken</i>, and must be refused. A line remembers what has
 *       been sent for as long as an earlier call may still join it.
 *   <li>A call that has read nothing that it writes need not wait for one that is under way as a link of a <i>chain</i>. It becomes the next link: its attempt names that
 *       one's, and a leader passes it only if that has committed. A link that is denied may be sent again, since those behind it are denied too.
 * </ol>
 *
 * <p>Take two calls that clash and both commit. If the earlier was sent first, it had its seat. So by rule 1 it had committed before the later
 * was sent, or by rule 3 a chain leads from the later's attempt to its own. By rule 2 it was not sent second. So they commit in order.
 *
 * <p>A call is a link only while a later one waits behind it. So a few overlapping writes cost the leader nothing, and a backlog takes three
 * round trips, however long it is.
 *
 * <p>How long to wait for a body whose writes are unknown is policy, and decides only how many calls are refused. Only {@link #begin} may be
 * called off the loop, and only by the one thread.
 *
 * @param <T> what stands for a call
 */
public final class WriteOrder<T> {
    /** A body may hang for ever. Once it keeps this many calls or lines in memory, it counts as overtaken wherever it has no seat. */
    private static final int MOST_REMEMBERED = 1 << 18;

    /** The guard by which a link names the one before it in a share. */
    public record Link(String share, Guard.Follows guard) {}

    private final Predicate<T> mayBeLink;
    private final Consumer<T> onFollowed;
    private final Map<Line, Line> lines = new HashMap<>();

    /** The lines that have been left empty, and that an earlier call may still join. */
    private final ArrayDeque<Line> remembered = new ArrayDeque<>();

    /** Neither this call nor any before it needs to know what has been sent. */
    private Place lastSettled = new Place(0, null);

    private Place lastBegun = lastSettled;

    /** Takes what tells whether a call's attempt can carry the guards of a link, and what to tell of a call that may have become free to be one. */
    public WriteOrder(Predicate<T> mayBeLink, Consumer<T> onFollowed) {
        this.mayBeLink = mayBeLink;
        this.onFollowed = onFollowed;
    }

    public Place begin(T call) {
        var place = new Place(lastBegun.number + 1, call);
        lastBegun.next = place;
        lastBegun = place;
        return place;
    }

    public boolean hasWriterOf(Name name) {
        Line line = lines.get(new Line(name, name.hashCode()));
        return line != null && !line.isEmpty();
    }

    private void forgetWhatNobodyNeeds(long knownNumber) {
        for (Place next = lastSettled.next; next != null; next = lastSettled.next) {
            if (next.mayBeOvertaken
                    && knownNumber - next.number < MOST_REMEMBERED
                    && remembered.size() < MOST_REMEMBERED) {
                break;
            }
            lastSettled.next = null;
            lastSettled = next;
            while (!remembered.isEmpty() && remembered.getFirst().rememberedFor <= next.number) {
                Line line = remembered.removeFirst();
                line.rememberedFor = 0;
                dropIfEmpty(line);
            }
        }
    }

    private void dropIfEmpty(Line line) {
        if (!line.isEmpty() || line.rememberedFor != 0) {
            return;
        } else if (line.lastSent <= lastSettled.number + 1) {
            lines.remove(line);
        } else {
            line.rememberedFor = line.lastSent - 1;
            remembered.addLast(line);
        }
    }

    /** One call's standing. */
    public final class Place {
        private final long number;
        private @Nullable T call;
        private volatile @Nullable Place next;
        private WriteMarks marks = WriteMarks.NONE;
        private List<Seat> seats = List.of();

        /** Those of its first whole run, once there has been one. */
        private @Nullable WriteMarks firstMarks;

        private boolean mayBeOvertaken = true;

        /** Where it has taken a seat after a later call was sent. */
        private Set<Name> joinedLate = Set.of();

        /** What names its attempt, while that is under way as a link. */
        private Guard.@Nullable Follows asLink;

        /** Those of its last attempt. If that is denied, another behind the same would be too. */
        private Set<Link> links = Set.of();

        private Place(long number, @Nullable T call) {
            this.number = number;
            this.call = call;
        }

        public WriteMarks marks() {
            return marks;
        }

        /** Takes a run that could not read an entry yet. The call may be about to write that, and a seat there spares it a refusal. */
        public void onRunStoppedAt(Name entry) {
            if (firstMarks == null) {
                sit(marks.withAwaited(entry));
            }
        }

        public void onWholeRun(WriteMarks written) {
            WriteMarks known = firstMarks == null ? WriteMarks.NONE : marks;
            sit(firstMarks == null ? written : written.ofRerun(firstMarks, marks));
            firstMarks = firstMarks == null ? written : firstMarks;
            boolean isForgotten = number <= lastSettled.number;
            for (Seat seat : seats) {
                if ((isForgotten || seat.isPassed()) && !known.modes.containsKey(seat.line.name)) {
                    joinedLate = joinedLate.isEmpty() ? new HashSet<>() : joinedLate;
                    joinedLate.add(seat.line.name);
                }
            }
        }

        /** Is for a call that has asked to go later. It gives up its seats until it has run again, and may then follow later calls. */
        public void giveWay() {
            firstMarks = null;
            settle();
            sit(WriteMarks.NONE);
        }

        /**
         * Hears that the call will send nothing more, though what it has sent may still commit. It needs no seat at an entry that it has found,
         * since a later write there makes it lose. It does where it has found none, since a delete leaves that read standing.
         */
        public void endAsUnknown(Set<Name> entriesFound) {
            settle();
            sit(marks.without(entriesFound));
        }

        /** The links behind it must fail too, so nothing follows those any more. Else each later call would be sent once in vain, for ever. */
        public void onAttemptFailed() {
            var doomed = new ArrayDeque<>(List.of(this));
            for (Place place = doomed.poll(); place != null; place = doomed.poll()) {
                Guard.Follows failed = place.asLink;
                place.asLink = null;
                for (Seat seat : place.seats) {
                    Seat next = seat.after();
                    if (failed != null
                            && next != null
                            && next.place.links.contains(new Link(seat.line.name.share(), failed))) {
                        doomed.add(next.place);
                    }
                }
            }
        }

        /** Tells whether its last attempt has named another, and so may have been denied only for that one's sake. */
        public boolean hasFollowed() {
            return links.stream().anyMatch(link -> link.guard.attempt() != 0);
        }

        private void settle() {
            asLink = null;
            mayBeOvertaken = false;
            forgetWhatNobodyNeeds(number);
        }

        /** Hears that none of the call's attempts can commit any more. */
        public void end() {
            giveWay();
            call = null;
        }

        /** Returns an earlier call that it must wait for, or null. */
        public @Nullable T blocker() {
            Seat blocked = blockedSeat();
            return blocked == null ? null : Objects.requireNonNull(blocked.clashing()).place.call;
        }

        /** Returns an entry or field at which it must wait, or null. */
        public @Nullable Name blockedAt() {
            Seat blocked = blockedSeat();
            return blocked == null ? null : blocked.line.name;
        }

        private @Nullable Seat blockedSeat() {
            boolean leads = false;
            for (Seat seat : seats) {
                Seat earlier = seat.clashing();
                if (earlier != null) {
                    if (!seat.mayFollow(earlier) || !(leads || mayLead())) {
                        return seat;
                    }
                    leads = true;
                }
            }
            return null;
        }

        /** Tells whether it would be sent as a link. It may follow in one line and lead in another. */
        private boolean mayLead() {
            for (Seat seat : seats) {
                if (seat.mayLead()) {
                    return true;
                }
            }
            return false;
        }

        public boolean isOvertaken() {
            boolean isOvertaken = false;
            for (Seat seat : seats) {
                isOvertaken |= (!joinedLate.isEmpty() && joinedLate.contains(seat.line.name))
                        || (seat.isPassed() && !seat.hasBeenLink);
            }
            return isOvertaken && mayBeOvertaken;
        }

        /** Must be called before each attempt that writes is sent. Returns the guards that it must then carry. */
        public Set<Link> beforeSending(TxId id, int attempt) {
            invariant(blocker() == null && !isOvertaken(), "call %s of a thread is sent out of order", number);
            boolean isLink = mayLead();
            for (Seat seat : seats) {
                seat.line.onSent(seat);
            }
            links = isLink ? new LinkedHashSet<>() : Set.of();
            asLink = isLink ? new Guard.Follows(id, attempt) : null;
            for (int i = 0; isLink && i < seats.size(); i++) {
                Seat seat = seats.get(i);
                if (seat.suitsChain) {
                    Seat before = seat.before();
                    seat.hasBeenLink = true;
                    links.add(new Link(
                            seat.line.name.share(),
                            before == null ? Guard.Follows.NOTHING : Objects.requireNonNull(before.place.asLink)));
                }
            }
            return links;
        }

        private void sit(WriteMarks next) {
            if (next.isSameAs(marks)) {
                return;
            }
            List<Seat> former = seats;
            Set<Line> linkedIn = Set.of();
            for (Seat seat : former) {
                seat.line.remove(seat);
                if (seat.hasBeenLink && !next.isEmpty()) {
                    linkedIn = linkedIn.isEmpty() ? new HashSet<>() : linkedIn;
                    linkedIn.add(seat.line);
                }
            }
            marks = next;
            seats = next.isEmpty() ? List.of() : new ArrayList<>(next.count());
            for (int i = 0; i < next.count(); i++) {
                var fresh = new Line(next.nameAt(i), next.hashAt(i));
                Line known = lines.putIfAbsent(fresh, fresh);
                var seat = new Seat(this, known == null ? fresh : known, next.modeAt(i), next);
                // A seat that commutes with nothing can still be passed only by links.
                seat.hasBeenLink = seat.way == null && linkedIn.contains(seat.line);
                seats.add(seat);
                seat.line.add(seat);
            }
            for (Seat seat : former) {
                dropIfEmpty(seat.line);
            }
        }
    }

    private final class Seat {
        final Place place;
        final Line line;
        final @Nullable Object way;

        final boolean suitsChain;

        /** Whatever has passed it since then is behind it in a chain. */
        boolean hasBeenLink;

        Seat(Place place, Line line, Mode mode, WriteMarks marks) {
            this.place = place;
            this.line = line;
            way = marks.wayAt(line.name, mode);
            suitsChain = marks.suitsChain && way == null;
        }

        boolean commutesWith(@Nullable Object otherWay) {
            return way != null && way.equals(otherWay);
        }

        boolean isPassed() {
            return (commutesWith(line.lastWay) ? line.lastUnlike : line.lastSent) > place.number;
        }

        /** Returns the last earlier seat that clashes with it. */
        @Nullable
        Seat clashing() {
            Crowd crowd = line.crowd;
            if (crowd == null) {
                return null;
            } else if (way != null) {
                return valueOf(crowd.all.lowerEntry(crowd.firstOfAlike.floor(place.number)));
            }
            return before();
        }

        boolean mayFollow(Seat before) {
            Guard.Follows link = suitsChain && before.hasBeenLink ? before.place.asLink : null;
            return link != null && !place.links.contains(new Link(line.name.share(), link));
        }

        @Nullable
        Seat before() {
            return line.crowd == null ? null : valueOf(line.crowd.all.lowerEntry(place.number));
        }

        @Nullable
        Seat after() {
            return line.crowd == null ? null : valueOf(line.crowd.all.higherEntry(place.number));
        }

        /** Tells whether the next seat could follow it in a chain. */
        boolean mayLead() {
            Seat next = suitsChain ? after() : null;
            return next != null && next.suitsChain && place.call != null && mayBeLink.test(place.call);
        }

        private @Nullable Seat valueOf(Map.@Nullable Entry<Long, Seat> entry) {
            return entry == null ? null : entry.getValue();
        }
    }

    /** It equals any line of its name, and keeps the hash, so that the name need not be read. */
    private final class Line {
        final Name name;
        final int hash;

        /** Nearly every entry has only one writer at a time, and then gets no crowd. */
        @Nullable
        Seat sole;

        @Nullable
        Crowd crowd;

        /** The highest numbers among the calls that have been sent, and among those of them that do not commute with the last. */
        long lastSent;

        long lastUnlike;

        @Nullable
        Object lastWay;

        /** The last call for whose sake it is among the {@link #remembered}, or 0. */
        long rememberedFor;

        Line(Name name, int hash) {
            this.name = name;
            this.hash = hash;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof WriteOrder<?>.Line line && name.equals(line.name);
        }

        @Override
        public int hashCode() {
            return hash;
        }

        boolean isEmpty() {
            return sole == null && crowd == null;
        }

        void add(Seat seat) {
            if (isEmpty()) {
                sole = seat;
                return;
            }
            Crowd all = crowd == null ? new Crowd() : crowd;
            if (sole != null) {
                all.add(sole);
            }
            sole = null;
            crowd = all;
            all.add(seat);
            Map.Entry<Long, Seat> before = seat.suitsChain ? all.all.lowerEntry(seat.place.number) : null;
            if (before != null) {
                onFollowed.accept(Objects.requireNonNull(before.getValue().place.call));
            }
        }

        void remove(Seat seat) {
            sole = null;
            if (crowd != null) {
                crowd.remove(seat);
                crowd = crowd.all.isEmpty() ? null : crowd;
            }
        }

        void onSent(Seat seat) {
            if (!seat.commutesWith(lastWay)) {
                lastUnlike = Math.max(lastUnlike, Math.min(lastSent, seat.place.number));
            }
            if (seat.place.number >= lastSent) {
                lastSent = seat.place.number;
                lastWay = seat.way;
            }
        }
    }

    /** The seats of a line, by the numbers of their calls. */
    private final class Crowd {
        final TreeMap<Long, Seat> all = new TreeMap<>();

        /** Those that commute, but not with the seat before them. */
        final TreeSet<Long> firstOfAlike = new TreeSet<>();

        void add(Seat seat) {
            all.put(seat.place.number, seat);
            regroup(all.ceilingEntry(seat.place.number));
            regroup(all.higherEntry(seat.place.number));
        }

        void remove(Seat seat) {
            all.remove(seat.place.number);
            firstOfAlike.remove(seat.place.number);
            regroup(all.higherEntry(seat.place.number));
        }

        private void regroup(Map.@Nullable Entry<Long, Seat> seat) {
            if (seat == null || seat.getValue().way == null) {
                return;
            }
            Map.Entry<Long, Seat> before = all.lowerEntry(seat.getKey());
            if (before != null && seat.getValue().commutesWith(before.getValue().way)) {
                firstOfAlike.remove(seat.getKey());
            } else {
                firstOfAlike.add(seat.getKey());
            }
        }
    }
}
