package dev.hawser.bench.driver;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.UnavailableException;
import dev.hawser.bench.check.ViewOrder;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Gaps;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.measure.ViewBoard;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.workload.Holdings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One simulated process: its connection, its open shares and its watcher. */
final class Actor {
    private static final int OPEN_TRIES = 12;
    private static final int SHARES_PER_OPEN = 20;

    /** How many of its transactions have no outcome yet. */
    final AtomicInteger inFlight = new AtomicInteger();
    /** How many were confirmed in the measured time. */
    final AtomicLong commits = new AtomicLong();

    private record OpenShare(Share share, Holdings holdings) {}

    private final int number;
    private final Hawser hawser;
    private final List<String> names;
    private final Measurements measurements;
    private final ViewOrder order;
    private final Map<Integer, OpenShare> shares = new ConcurrentHashMap<>();
    private volatile @Nullable Gaps viewGaps;

    Actor(int number, Hawser hawser, List<String> names, Measurements measurements) {
        this.number = number;
        this.hawser = hawser;
        this.names = names;
        this.measurements = measurements;
        this.order = new ViewOrder(number, measurements.violations);
    }

    int number() {
        return number;
    }

    Hawser hawser() {
        return hawser;
    }

    ViewOrder order() {
        return order;
    }

    Holdings holdings(int share) {
        return Objects.requireNonNull(shares.get(share), "the share is not open").holdings;
    }

    /** Returns the shares that are open now and that a view holds. */
    Map<Integer, Holdings> holdingsIn(Snapshot view) {
        Map<Integer, Holdings> held = new TreeMap<>();
        shares.forEach((share, open) -> {
            if (view.holds(names.get(share))) {
                held.put(share, open.holdings);
            }
        });
        return held;
    }

    void openAll(List<Integer> wanted) {
        for (int from = 0; from < wanted.size(); from += SHARES_PER_OPEN) {
            openPatiently(wanted.subList(from, Math.min(wanted.size(), from + SHARES_PER_OPEN)));
        }
    }

    CompletableFuture<?> open(int share) {
        return hawser.openAsync(List.of(names.get(share))).thenAccept(opened -> keep(share, opened.get(0)));
    }

    void close(int share) {
        Objects.requireNonNull(shares.remove(share), "the share is not open")
                .share
                .close();
    }

    /** Starts the watcher, which posts its views if it is given a board. */
    void watch(@Nullable ViewBoard board) {
        var watching = new CompletableFuture<Boolean>();
        hawser.watch(Runnable::run, (view, changes) -> {
            long nowNanos = System.nanoTime();
            order.onView(view.time());
            if (board != null) {
                board.post(number, view.time(), nowNanos);
            }
            Gaps gaps = viewGaps;
            if (gaps != null) {
                gaps.onEvent(nowNanos);
            }
            watching.complete(true);
        });
        watching.join();
    }

    void timeViews(Timetable timetable) {
        viewGaps = new Gaps(timetable);
    }

    /** Returns whether the view holds every open share, and every commit that was confirmed by then. */
    boolean isCurrentAsOf(long nanos) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - nanos);
        Snapshot view = hawser.snapshot();
        return view.unavailableShares().isEmpty() && view.age().compareTo(elapsed) < 0;
    }

    void reportFigures() {
        Gaps gaps = Objects.requireNonNull(viewGaps);
        gaps.onEvent(System.nanoTime());
        measurements.note(Figure.VIEW_STALL_MILLIS, gaps.longestMillis());
        measurements.commitsByProcess.put(number, commits.get());
    }

    /** When thousands start at once, an open can pass its deadline. That shows in the open latency. */
    private void openPatiently(List<Integer> wanted) {
        for (int tries = 1; ; tries++) {
            try {
                List<Share> opened = hawser.open(wanted.stream().map(names::get).toList());
                for (int i = 0; i < wanted.size(); i++) {
                    keep(wanted.get(i), opened.get(i));
                }
                return;
            } catch (UnavailableException busy) {
                if (tries == OPEN_TRIES) {
                    throw busy;
                }
            }
        }
    }

    private void keep(int share, Share opened) {
        shares.put(share, new OpenShare(opened, Holdings.of(opened)));
    }
}
