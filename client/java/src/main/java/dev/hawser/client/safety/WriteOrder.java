package dev.hawser.client.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.client.safety.WriteMarks.Mode;
import dev.hawser.client.safety.WriteMarks.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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
 *   <li>Blind overwrites may pass each other while a later one, their <i>cover</i>, has yet to be sent. So a backlog takes three round trips at
 *       most, however long it is.
 * </ol>
 *
 * <p>Take two calls that clash and both commit. If the earlier was sent first, it had its seat, so by rule 1 it had committed before the later
 * was sent. By rule 2 it was not sent second. So they commit in order, unless rule 3 let them pass, and then they have a later cover. The last
 * call has none, and so commits after all others.
 *
 * <p>How long to wait for a body whose writes are unknown is policy, and decides only how many calls are refused. Only {@link #begin} may be
 * called off the loop, and only by the one thread.
 *
 * @param <T> what stands for a call
 */
public final class WriteOrder<T> {
    /** A body may hang for ever. Once it keeps this many calls or lines in memory, it counts as overtaken wherever it has no seat. */
    private static final int MOST_REMEMBERED = 1 << 18;

    private final Consumer<T> onCovered;
    private final Map<Name, Line> lines = new HashMap<>();

    /** The lines that have been left empty, and that an earlier call may still join. */
    private final ArrayDeque<Line> remembered = new ArrayDeque<>();

    /** Neither this call nor any before it needs to know what has been sent. */
    private Place lastSettled = new Place(0, null);

    private Place lastBegun = lastSettled;

    /** Takes what to tell of a call that has got a cover, and so may be free to go. */
    public WriteOrder(Consumer<T> onCovered) {
        this.onCovered = onCovered;
    }

    public Place begin(T call) {
        var place = new Place(lastBegun.number + 1, call);
        lastBegun.next = place;
        lastBegun = place;
        return place;
    }

    public boolean hasWriterOf(Name name) {
        Line line = lines.get(name);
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
            lines.remove(line.name);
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

        private void settle() {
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
            for (Seat seat : seats) {
                Seat earlier = seat.blocker();
                if (earlier != null) {
                    return earlier.place.call;
                }
            }
            return null;
        }

        /** Returns an entry or field at which it must wait, or null. */
        public @Nullable Name blockedAt() {
            for (Seat seat : seats) {
                if (seat.blocker() != null) {
                    return seat.line.name;
                }
            }
            return null;
        }

        public boolean isOvertaken() {
            boolean isOvertaken = false;
            for (Seat seat : seats) {
                isOvertaken |= joinedLate.contains(seat.line.name)
                        || (seat.isPassed() && !seat.hasCoverAfter(seat.line.lastSent));
            }
            return isOvertaken && mayBeOvertaken;
        }

        /** Must be called before each attempt that writes is handed to any link. */
        public void beforeSending() {
            invariant(blocker() == null && !isOvertaken(), "call %s of a thread is sent out of order", number);
            for (Seat seat : seats) {
                seat.line.onSent(seat);
            }
        }

        private void sit(WriteMarks next) {
            if (next.isBlind == marks.isBlind && next.modes.equals(marks.modes) && next.ways.equals(marks.ways)) {
                return;
            }
            List<Seat> former = seats;
            for (Seat seat : former) {
                seat.line.remove(seat);
            }
            marks = next;
            seats = next.isEmpty() ? List.of() : new ArrayList<>(next.modes.size());
            next.modes.forEach((name, mode) -> {
                var seat = new Seat(this, lines.computeIfAbsent(name, Line::new), mode, next);
                seats.add(seat);
                seat.line.add(seat);
            });
            for (Seat seat : former) {
                dropIfEmpty(seat.line);
            }
        }
    }

    private final class Seat {
        final Place place;
        final Line line;
        final Mode mode;
        final @Nullable Object way;

        /** Whether it may pass others, and be passed, under a cover. */
        boolean isLoose;

        Seat(Place place, Line line, Mode mode, WriteMarks marks) {
            this.place = place;
            this.line = line;
            this.mode = mode;
            way = marks.wayAt(line.name, mode);
            isLoose = marks.isBlind && mode == Mode.OVERWRITES;
        }

        boolean commutesWith(@Nullable Object otherWay) {
            return way != null && way.equals(otherWay);
        }

        boolean isPassed() {
            return (commutesWith(line.lastWay) ? line.lastUnlike : line.lastSent) > place.number;
        }

        @Nullable
        Seat blocker() {
            Crowd crowd = line.crowd;
            if (crowd == null) {
                return null;
            } else if (way != null) {
                return valueOf(crowd.all.lowerEntry(crowd.firstOfAlike.floor(place.number)));
            }
            TreeMap<Long, Seat> clashing = isLoose && hasCoverAfter(place.number) ? crowd.notLoose : crowd.all;
            return valueOf(clashing.lowerEntry(place.number));
        }

        /** Tells whether the next seat after that number overwrites this one. */
        boolean hasCoverAfter(long number) {
            Seat cover =
                    line.crowd == null || mode == Mode.COMMUTES ? null : valueOf(line.crowd.all.higherEntry(number));
            if (cover == null || cover.mode != Mode.OVERWRITES || !cover.place.marks.isBlind) {
                return false;
            }
            // A call in between that reads the entry would see the fields in any order.
            Crowd ofEntry =
                    line.name.field() == null ? null : Objects.requireNonNull(lines.get(line.name.entry())).crowd;
            Long reader = ofEntry == null ? null : ofEntry.notCommuting.higherKey(number);
            return reader == null || reader > cover.place.number;
        }

        private @Nullable Seat valueOf(Map.@Nullable Entry<Long, Seat> entry) {
            return entry == null ? null : entry.getValue();
        }
    }

    private final class Line {
        final Name name;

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

        Line(Name name) {
            this.name = name;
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
            Map.Entry<Long, Seat> before = seat.isLoose ? all.all.lowerEntry(seat.place.number) : null;
            if (before != null) {
                onCovered.accept(Objects.requireNonNull(before.getValue().place.call));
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
            // Nothing passes a write that has gone alone, so that a short backlog stays in order and typed text does
            // not flicker.
            if (seat.isLoose && !seat.hasCoverAfter(seat.place.number)) {
                seat.isLoose = false;
                if (crowd != null) {
                    crowd.add(seat);
                }
            }
        }
    }

    /** The seats of a line, by the numbers of their calls. */
    private final class Crowd {
        final TreeMap<Long, Seat> all = new TreeMap<>();
        final TreeMap<Long, Seat> notCommuting = new TreeMap<>();
        final TreeMap<Long, Seat> notLoose = new TreeMap<>();

        /** Those that commute, but not with the seat before them. */
        final TreeSet<Long> firstOfAlike = new TreeSet<>();

        void add(Seat seat) {
            all.put(seat.place.number, seat);
            if (seat.mode != Mode.COMMUTES) {
                notCommuting.put(seat.place.number, seat);
            }
            if (!seat.isLoose) {
                notLoose.put(seat.place.number, seat);
            }
            regroup(all.ceilingEntry(seat.place.number));
            regroup(all.higherEntry(seat.place.number));
        }

        void remove(Seat seat) {
            all.remove(seat.place.number);
            notCommuting.remove(seat.place.number);
            notLoose.remove(seat.place.number);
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
