package dev.hawser.bench.measure;

import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Times each commit until it is both confirmed and seen by a watcher, drawn from the other processes on this machine. */
public final class Sightings {
    /** A commit that stays unseen for this long counts as never seen, which bounds the waiting ones. */
    private static final long PATIENCE_NANOS = 30 * Timetable.SECOND_NANOS;

    private record Awaited(
            int watcher,
            long time,
            long startNanos,
            long confirmedNanos,
            List<Bucket> buckets,
            StageTimes.@Nullable Times stage) {}

    private final ViewBoard board;
    private final Map<Integer, List<Integer>> watchersByShare = new HashMap<>();
    private final Queue<Awaited> arrivals = new ConcurrentLinkedQueue<>();
    private final List<Awaited> awaited = new ArrayList<>();
    private long measuredFromNanos = Long.MAX_VALUE;
    private long mostBehindNanos;

    /** Finds the watchers, all of which must have posted a view by now. */
    public Sightings(ViewBoard board, Workload workload) {
        this.board = board;
        for (int process = 0; process < workload.processes(); process++) {
            if (board.isPosting(process)) {
                for (int share : workload.lastingSharesOf(process)) {
                    watchersByShare
                            .computeIfAbsent(share, unused -> new ArrayList<>())
                            .add(process);
                }
            }
        }
    }

    /** Draws a process other than the writer that has the share open, if this machine has one. */
    public @Nullable Integer drawWatcher(int writer, int share) {
        List<Integer> watchers = watchersByShare.getOrDefault(share, List.of());
        if (watchers.isEmpty() || (watchers.size() == 1 && watchers.get(0) == writer)) {
            return null;
        }
        while (true) {
            Integer watcher = watchers.get(ThreadLocalRandom.current().nextInt(watchers.size()));
            if (watcher != writer) {
                return watcher;
            }
        }
    }

    /** Takes a commit. If a stage is given, it gets the time from the confirmation to the sighting. */
    public void await(
            int watcher,
            long time,
            long startNanos,
            long confirmedNanos,
            List<Bucket> buckets,
            StageTimes.@Nullable Times stage) {
        arrivals.add(new Awaited(watcher, time, startNanos, confirmedNanos, buckets, stage));
    }

    /** Records the commits that have been seen or given up by now, and returns whether that was all of them. */
    public synchronized boolean collect(long nowNanos) {
        for (Awaited next = arrivals.poll(); next != null; next = arrivals.poll()) {
            awaited.add(next);
        }
        awaited.removeIf(commit -> record(commit, nowNanos));
        return awaited.isEmpty();
    }

    public synchronized void measureFrom(long nanos) {
        measuredFromNanos = nanos;
    }

    /** Returns the longest that a watcher has lacked a commit which was confirmed in the measured time. */
    public synchronized long mostBehindNanos() {
        return mostBehindNanos;
    }

    private boolean record(Awaited commit, long nowNanos) {
        OptionalLong seen = board.firstSeenNanos(commit.watcher, commit.time);
        if (seen.isEmpty() && nowNanos - commit.confirmedNanos < PATIENCE_NANOS) {
            return false;
        }
        if (commit.confirmedNanos >= measuredFromNanos) {
            mostBehindNanos = Math.max(mostBehindNanos, seen.orElse(nowNanos) - commit.confirmedNanos);
        }
        if (commit.stage != null && seen.isPresent()) {
            commit.stage.record(Math.max(0, seen.getAsLong() - commit.confirmedNanos));
        }
        for (Bucket bucket : commit.buckets) {
            if (seen.isPresent()) {
                bucket.visible.recordNanos(Math.max(seen.getAsLong(), commit.confirmedNanos) - commit.startNanos);
            } else {
                bucket.visible.recordNever();
            }
        }
        return true;
    }
}
