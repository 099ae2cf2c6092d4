package dev.hawser.client.backup;

import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.ShareScan;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a spool with the shares of a pattern as of one moment. It copies those that it finds listed, each piece at a time of its own, and then
 * rolls all forward through the history.
 *
 * <p><b>Why nothing is missing.</b> The history is read from a time before the first list, so it has every commit of a share that is
 * created later. And the moment follows a last list, which has no share of the first that was not copied. So those were deleted by then.
 *
 * <p>A closed share that has no commit yet is left out, as only its first commit notes that it is closed.
 */
public final class RollingCopy implements ShareScan.Sink {
    private final Feeds feeds;
    private final String pattern;
    private final Spool spool;
    private final Executor worker;
    private final Set<Integer> uncopied = new HashSet<>();
    private long historyAfter = -1;
    private @Nullable ShareScan scan;
    private @Nullable IncrementReader history;
    private ToProcess.@Nullable Present moment;
    private long momentMicros;
    private HistoryPosition reached = HistoryPosition.START;
    private boolean isDone;

    /** The worker may block, as the spool's scratch space does. */
    public RollingCopy(Feeds feeds, String pattern, Spool spool, Executor worker) {
        this.feeds = feeds;
        this.pattern = pattern;
        this.spool = spool;
        this.worker = worker;
    }

    public boolean isDone() {
        return isDone;
    }

    /** Returns the answer whose latest time is that of the finished copy. It follows every commit that was confirmed before the start. */
    public ToProcess.Present moment() {
        return Objects.requireNonNull(moment);
    }

    /** Returns how far it has read the history. Unlike the moment's time, that tells this history from one after a rollback. */
    public HistoryPosition reached() {
        return reached;
    }

    /** Dates the finished copy. The gateway's clock may be behind the leaders', so the date is never before the stamp of the copy's last commit. */
    public CompletableFuture<Instant> findTimeOfDay() {
        return LastCommit.stampUpTo(moment().latest(), feeds, pattern)
                .thenApply(stamp -> Instant.EPOCH.plus(Math.max(stamp, momentMicros), ChronoUnit.MICROS));
    }

    /** Has a finished copy roll on, to a moment after this call. */
    public void moveOn() {
        historyAfter = moment().latest();
        history = null;
        isDone = false;
    }

    /** Does some of the work, and returns the share whose deletion it must wait for, if any. A step that has failed may be repeated. */
    public CompletableFuture<Optional<ListedShare>> step() {
        if (history != null) {
            return history.next().thenAcceptAsync(this::rollForward, worker).thenApply(done -> Optional.empty());
        } else if (scan != null && !scan.isDone()) {
            return scan.step().thenApply(done -> Optional.empty());
        }
        return feeds.present(pattern, 0).thenApplyAsync(this::plan, worker);
    }

    private Optional<ListedShare> plan(ToProcess.Present present) {
        Optional<ListedShare> dying = present.shares().stream()
                .filter(share -> uncopied.contains(share.id()))
                .findAny();
        if (historyAfter < 0) {
            historyAfter = present.earliest();
        } else if (scan == null) {
            scan = new ShareScan(feeds, present.shares(), historyAfter, this, worker);
        } else if (dying.isEmpty()) {
            moment = present;
            momentMicros = present.timeOfDayMicros();
            history = new IncrementReader(feeds, pattern, HistoryPosition.after(historyAfter));
        }
        return dying;
    }

    @Override
    public void onPiece(ListedShare share, Slice puts) {
        Consumer<Change> objects = spool.addCopy(share);
        for (ByteReader in = puts.reader(); in.hasMore(); ) {
            objects.accept(Change.read(in));
        }
    }

    @Override
    public void onDeleted(ListedShare share) {
        uncopied.add(share.id());
    }

    private void rollForward(Increment increment) {
        long time = moment().latest();
        spool.addOverlapping(increment, time);
        reached = increment.through();
        isDone = reached.wholeTime() >= time;
        if (isDone) {
            spool.add(
                    new Increment(
                            HistoryPosition.after(time),
                            0,
                            moment().openShares(),
                            true,
                            List.of(),
                            Slice.of(new byte[0])),
                    time);
        }
    }
}
