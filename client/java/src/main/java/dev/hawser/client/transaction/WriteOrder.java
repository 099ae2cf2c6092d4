package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import dev.hawser.client.transaction.WriteMarks.Mode;
import dev.hawser.kernel.runtime.WaitForecast;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes overlapping writes of one entry end as the last that was started (journal/decisions/client/order-of-writes.md).
 *
 * <p>Each entry or field that calls write has a line, in the order in which the calls began. Those at its front form the <i>wave</i>, and
 * may be sent. The others wait until the wave has committed or ended. A wave is one call, or any number that commute, or any number whose
 * writes a later call in the line overwrites anyway. So a backlog of blind writes takes two round trips, however long it is.
 *
 * <p>What a call writes is known only once its body has run to its end. Bodies run side by side, and a fetch, a doubt or an exception
 * can cut a run short. So a call also waits for the first whole runs of the calls that its thread has started before it, unless those are
 * slow.
 *
 * <p>A call waits only for earlier ones, and holds nothing else meanwhile, so there is no deadlock. Only {@link #begin} may be called off
 * the loop.
 */
final class WriteOrder {
    /** A wave of so many calls is bulk traffic, which further calls join at once. Smaller waves take turns, and so stay in order. */
    private static final int OPEN_WAVE = 8;

    private static final long NEVER = Long.MAX_VALUE;

    private final ClientTuning tuning;
    private final Admission admission;
    private final AtomicLong lastNumber = new AtomicLong();
    private final HolderTable<Line> lines = new HolderTable<>();

    /** Nearly every entry has only one writer at a time, and then gets no line. */
    private final HolderTable<Place> soleWriters = new HolderTable<>();

    /** The lines that a declaration has changed so far. */
    private final List<Long> changed = new ArrayList<>();

    /** The calls whose waits may be over. They go on only between the steps of others, or endings would nest without limit. */
    private final ArrayDeque<Place> due = new ArrayDeque<>();

    @SuppressWarnings("ThreadLocalUsage") // Each connection has an order of its own.
    private final ThreadLocal<@Nullable Place> lastOfThread = new ThreadLocal<>();

    /** One call's standing. */
    static final class Place implements Comparable<Place> {
        private final long number;

        /** It is null once the call has ended, as its thread may keep the place for long. */
        private @Nullable Call call;

        private WriteMarks marks = WriteMarks.NONE;

        /** What its last whole run has written, or all its runs once one has picked other entries. */
        private WriteMarks written = WriteMarks.NONE;

        private boolean picksOtherEntries;
        private int linesAwaited;
        private boolean hasRun;

        /** When later calls stop waiting for its first run. */
        private long slowAtMicros = NEVER;

        /** Leads through the earlier calls of its thread that may not have run. */
        private @Nullable Place before;

        private @Nullable List<Place> awaitingItsRun;

        private Place(long number, Call call, @Nullable Place before) {
            this.number = number;
            this.call = call;
            this.before = before;
        }

        boolean awaitsLine() {
            return linesAwaited > 0;
        }

        /** Returns the last earlier call of its thread whose writes are unknown, if this one writes anything. */
        @Nullable
        Call awaitedRun() {
            Place unrun = unrunBefore();
            return unrun == null || marks.isEmpty() ? null : unrun.call;
        }

        private @Nullable Place unrunBefore() {
            while (before != null && before.hasRun) {
                before = before.before;
            }
            return before;
        }

        @Override
        public int compareTo(Place other) {
            return Long.compare(number, other.number);
        }
    }

    private static final class Line {
        final TreeMap<Place, Mode> places = new TreeMap<>();

        /** The wave is this place and all before it. The call itself may have left. */
        @Nullable
        Place waveEnd;

        int waveSize;
        Mode waveMode;

        /** Few lines last until a sweep, which makes it. */
        @Nullable
        WaitForecast forecast;

        Line(Place first, Mode mode) {
            places.put(first, mode);
            waveEnd = first;
            waveSize = 1;
            waveMode = mode;
        }

        boolean isInWave(Place place) {
            return waveEnd != null && place.number <= waveEnd.number;
        }

        Map.@Nullable Entry<Place, Mode> firstWaiting() {
            return waveEnd == null ? places.firstEntry() : places.higherEntry(waveEnd);
        }
    }

    WriteOrder(ClientTuning tuning, Admission admission) {
        this.admission = admission;
        this.tuning = tuning;
    }

    /** Gives a call its place, on the thread that starts it. A thread that has only made blocking calls needs none, as those cannot overlap. */
    @Nullable
    Place begin(Call call, boolean blocks) {
        Place last = lastOfThread.get();
        if (last == null && blocks) {
            return null;
        }
        var place = new Place(lastNumber.incrementAndGet(), call, last);
        lastOfThread.set(place);
        return place;
    }

    /**
     * Takes the end of a run. A call that waits for a change or a token, or is long, gives way to later ones, as it may wait for them or for
     * seconds. Any other run that has not come to its end leaves the call's writes unknown.
     */
    void onRun(Place place, Run run) {
        if (run instanceof Run.Ready ready && ready.draft().lostOn() == null && ready.thrown() == null) {
            onWholeRun(place, ready.submission().marks);
        } else if (run instanceof Run.Stopped stopped && stopped.draft().stop() != Draft.Stop.IN_DOUBT) {
            declare(place, WriteMarks.NONE);
        } else if (run instanceof Run.Outlined
                || (run instanceof Run.Deferred
                        && !Objects.requireNonNull(place.call).hasReachedToken())) {
            declare(place, place.marks);
        } else if (run instanceof Run.Deferred) {
            // Its first run is put off until there is room.
            place.slowAtMicros = NEVER;
        } else {
            onRunCutShort(place, entryThatStopped(run));
        }
    }

    private static Draft.@Nullable Entry entryThatStopped(Run run) {
        if (run instanceof Run.AwaitsFetch fetch) {
            return fetch.entry();
        }
        ShareKey key = run instanceof Run.Ready ready
                ? ready.draft().lostOn()
                : run instanceof Run.Stopped stopped ? stopped.draft().doubtful() : null;
        return key == null ? null : new Draft.Entry(key.share.name(), key.key);
    }

    /**
     * Takes the writes of a whole run. A call that picks other entries when it runs again, as a move picks any empty slot, keeps its place
     * only at those that it has written each time. Else such calls would queue for each other's slots, and hardly any would commit.
     */
    private void onWholeRun(Place place, WriteMarks marks) {
        place.picksOtherEntries |= !marks.hasAllOf(place.written);
        place.written = place.picksOtherEntries ? marks.alsoIn(place.written) : marks;
        declare(place, place.written);
    }

    /** Takes what the call is now known to write. It keeps its place in the lines that it was in. */
    void declare(Place place, WriteMarks marks) {
        mark(place, marks);
        stopAwaitingRunOf(place);
    }

    /** Takes a run that has not come to all its writes. The call may be about to write the entry that stopped it, so it takes a place there. */
    private void onRunCutShort(Place place, Draft.@Nullable Entry stoppedAt) {
        if (stoppedAt != null) {
            mark(place, place.marks.withAwaited(stoppedAt.share(), stoppedAt.key()));
        }
    }

    private void mark(Place place, WriteMarks marks) {
        WriteMarks former = place.marks;
        place.marks = marks;
        for (int slot = former.next(0); slot >= 0; slot = former.next(slot + 1)) {
            if (marks.modeOf(former.hashAt(slot)) != former.modeAt(slot)) {
                remove(place, former.hashAt(slot));
            }
        }
        for (int slot = marks.next(0); slot >= 0; slot = marks.next(slot + 1)) {
            if (former.modeOf(marks.hashAt(slot)) != marks.modeAt(slot)) {
                insert(place, marks.hashAt(slot), marks.modeAt(slot));
            }
        }
        if (!changed.isEmpty()) {
            changed.forEach(this::advance);
            changed.clear();
        }
    }

    void end(Place place) {
        declare(place, WriteMarks.NONE);
        place.call = null;
    }

    /** Has the call told when {@link Place#awaitedRun} is over. */
    void awaitRun(Place place) {
        Place unrun = Objects.requireNonNull(place.unrunBefore());
        unrun.awaitingItsRun = unrun.awaitingItsRun == null ? new ArrayList<>(2) : unrun.awaitingItsRun;
        unrun.awaitingItsRun.add(place);
    }

    /**
     * Lets the call pass the slow bodies that it waits for. A body's time counts from the first sweep that finds it under way, so that
     * neither its wait for room nor a pause of the whole process makes it slow.
     */
    void passSlowBodies(Place place, long nowMicros) {
        for (Place unrun = place.unrunBefore();
                unrun != null
                        && unrun.slowAtMicros == NEVER
                        && !Objects.requireNonNull(unrun.call).awaitsRoom();
                unrun = unrun.unrunBefore()) {
            unrun.slowAtMicros = nowMicros + tuning.slowRunMicros() - tuning.sweepMicros();
        }
        for (Place unrun = place.unrunBefore();
                unrun != null && unrun.slowAtMicros <= nowMicros;
                unrun = place.unrunBefore()) {
            stopAwaitingRunOf(unrun);
        }
    }

    /** Returns a call whose wait may be over, or null. */
    @Nullable
    Call nextDue() {
        for (Place place = due.poll(); place != null; place = due.poll()) {
            if (place.call != null) {
                return place.call;
            }
        }
        return null;
    }

    /** Returns after how long to try again, if a line in which it waits refuses the call, or else 0. */
    long retryAfterMicrosIfRefused(Place place, Timing timing, long nowMicros) {
        for (int slot = place.marks.next(0); slot >= 0; slot = place.marks.next(slot + 1)) {
            Line line = lines.get(place.marks.hashAt(slot));
            if (line == null || line.isInWave(place) || line.places.get(place) != Mode.ALONE) {
                continue;
            }
            line.forecast =
                    line.forecast == null ? new WaitForecast(tuning.slowSpellMicros(), nowMicros) : line.forecast;
            return admission.retryAfterMicrosIfRefusedBy(line.forecast, timing, nowMicros);
        }
        return 0;
    }

    private void stopAwaitingRunOf(Place place) {
        place.hasRun = true;
        // This shortens the chain, which would else keep every place of the thread.
        var unused = place.unrunBefore();
        if (place.awaitingItsRun != null) {
            due.addAll(place.awaitingItsRun);
            place.awaitingItsRun = null;
        }
    }

    private void insert(Place place, long hash, Mode mode) {
        Line line = lines.get(hash);
        if (line == null) {
            Place sole = soleWriters.get(hash);
            if (sole == null) {
                soleWriters.put(hash, place);
                return;
            }
            soleWriters.remove(hash);
            line = new Line(sole, Objects.requireNonNull(sole.marks.modeOf(hash)));
            lines.put(hash, line);
        }
        changed.add(hash);
        if (mode != Mode.COMMUTES || line.waveMode != Mode.COMMUTES) {
            callBackLaterCalls(line, place);
        }
        line.places.put(place, mode);
        if (line.isInWave(place)) {
            line.waveSize++;
            line.waveMode = line.waveMode == mode ? mode : Mode.ALONE;
        } else {
            place.linesAwaited++;
        }
    }

    /** An earlier call has turned out to write the entry too. The later ones of the wave wait for it, unless they have been sent. */
    private static void callBackLaterCalls(Line line, Place earlier) {
        while (line.isInWave(earlier)) {
            Place last = line.places.floorKey(line.waveEnd);
            if (last == null || last.number < earlier.number) {
                line.waveEnd = last;
            } else if (Objects.requireNonNull(last.call).isInFlight()) {
                return;
            } else {
                last.linesAwaited++;
                line.waveSize--;
                line.waveEnd = line.places.lowerKey(last);
            }
        }
    }

    private void remove(Place place, long hash) {
        Line line = lines.get(hash);
        if (line == null) {
            soleWriters.remove(hash);
            return;
        }
        changed.add(hash);
        line.places.remove(place);
        if (!line.isInWave(place)) {
            place.linesAwaited--;
        } else if (--line.waveSize == 0) {
            line.waveEnd = null;
        }
    }

    /** Lets those join the wave who may, or begins the next. */
    private void advance(long hash) {
        Line line = lines.get(hash);
        if (line == null) {
            return;
        } else if (line.places.isEmpty()) {
            lines.remove(hash);
            return;
        }
        boolean isOpen = line.waveSize == 0 || line.waveSize >= OPEN_WAVE;
        while (line.waveSize < line.places.size()) {
            Map.Entry<Place, Mode> next = Objects.requireNonNull(line.firstWaiting());
            Place place = next.getKey();
            Mode mode = next.getValue();
            if (line.waveSize > 0 && (mode != line.waveMode || mode == Mode.ALONE)) {
                return;
            } else if (line.waveSize > 0 && mode != Mode.COMMUTES) {
                Map.Entry<Place, Mode> cover = line.places.higherEntry(place);
                if (!isOpen || cover == null || cover.getValue() != mode) {
                    return;
                }
            }
            if (line.forecast != null) {
                line.forecast.onServed();
            }
            line.waveEnd = place;
            line.waveSize++;
            line.waveMode = mode;
            if (--place.linesAwaited == 0 && Objects.requireNonNull(place.call).awaitsEarlierCalls()) {
                due.add(place);
            }
        }
    }
}
