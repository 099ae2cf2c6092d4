package dev.hawser.client.backup;

import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.client.HawserClient;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.View;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a spool with the shares of a pattern as of one moment, and holds only a few of them at a time. It copies those that it finds
 * listed, each at a time of its own, and then rolls all forward through the history.
 *
 * <p><b>Why nothing is missing.</b> The history is read from a time before the first list, so it has every commit of a share that is
 * created later. And the moment follows a last list, which has no share of the first that was not copied. So those were deleted by then.
 */
public final class RollingCopy {
    private static final int MAX_SHARES_AT_ONCE = 512;
    private static final int BYTES_AT_ONCE = 8 << 20;

    private final HawserClient hawser;
    private final String pattern;
    private final Spool spool;
    private final Executor worker;
    private final Set<Integer> uncopied = new HashSet<>();
    private final Deque<ListedShare> round = new ArrayDeque<>();
    private @Nullable IncrementReader history;
    private long historyAfter = Long.MAX_VALUE;
    private boolean hasListed;
    private ToProcess.@Nullable Present moment;
    private long momentMicros;
    private int sharesAtOnce = 1;
    private boolean isDone;

    /** The worker may block, as the spool's scratch space does. */
    public RollingCopy(HawserClient hawser, String pattern, Spool spool, Executor worker) {
        this.hawser = hawser;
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

    public Instant timeOfDay() {
        return Instant.EPOCH.plus(momentMicros, ChronoUnit.MICROS);
    }

    /** Does some of the work, and tells what stood in its way, if anything did. A step that has failed may be repeated. */
    public CompletableFuture<Optional<String>> step() {
        if (moment != null) {
            return Objects.requireNonNull(history).next().thenApplyAsync(this::rollForward, worker);
        }
        return round.isEmpty() ? hawser.feeds().present(pattern, 0).thenApplyAsync(this::plan, worker) : copySome();
    }

    private Optional<String> plan(ToProcess.Present present) {
        if (historyAfter == Long.MAX_VALUE) {
            historyAfter = present.earliest();
            return Optional.empty();
        }
        if (!hasListed) {
            hasListed = true;
            present.shares().forEach(share -> uncopied.add(share.id()));
        }
        List<ListedShare> left = new ArrayList<>(present.shares());
        left.removeIf(share -> !uncopied.contains(share.id()));
        // Sizes are not known beforehand. In a random order, those of one batch foretell those of the next.
        Collections.shuffle(left, new Random(0));
        round.addAll(left);
        if (left.isEmpty()) {
            moment = present;
            history = new IncrementReader(hawser.feeds(), pattern, HistoryPosition.after(historyAfter));
            momentMicros = hawser.feeds().loop().wallMicros();
        }
        return Optional.empty();
    }

    private CompletableFuture<Optional<String>> copySome() {
        List<ListedShare> batch = new ArrayList<>();
        while (batch.size() < sharesAtOnce && !round.isEmpty()) {
            batch.add(round.remove());
        }
        return hawser.openAsync(batch.stream().map(ListedShare::name).toList())
                .thenApplyAsync(opened -> copy(batch, opened), worker)
                .exceptionallyCompose(failure -> {
                    if (!(failure.getCause() instanceof NoSuchShareException)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    // The others of the batch are left for the next round.
                    sharesAtOnce = Math.max(1, batch.size() / 2);
                    return CompletableFuture.completedFuture(
                            batch.size() > 1
                                    ? Optional.empty()
                                    : Optional.of("the deletion of the share "
                                            + batch.get(0).name() + " has not finished"));
                });
    }

    private Optional<String> copy(List<ListedShare> batch, List<Share> opened) {
        var view = (View) hawser.snapshot();
        opened.forEach(Share::close);
        String obstacle = null;
        long bytes = 1;
        for (ListedShare share : batch) {
            ShareCopy copy = view.find(share.name());
            if (copy == null || view.handle(share.name()).id() != share.id()) {
                obstacle = "the share " + share.name() + " is unavailable";
            } else if (!copy.doubts().isEmpty()) {
                obstacle = "a commit to the share " + share.name() + " is in doubt";
            } else {
                Consumer<Change> objects = spool.addCopy(share, view.time());
                for (PageCursor cursor = copy.pages().scan(KeyRange.ORDINARY); cursor.next(); ) {
                    objects.accept(new Change.Put(cursor.key(), cursor.value()));
                }
                uncopied.remove(share.id());
                historyAfter = Math.min(historyAfter, view.time());
                bytes += copy.pages().bytes();
            }
        }
        long fitting = (long) batch.size() * BYTES_AT_ONCE / bytes;
        sharesAtOnce = (int) Math.max(1, Math.min(fitting, Math.min(MAX_SHARES_AT_ONCE, 2 * sharesAtOnce)));
        return Optional.ofNullable(obstacle);
    }

    private Optional<String> rollForward(Increment increment) {
        long time = moment().latest();
        spool.add(increment, time);
        isDone = increment.through().wholeTime() >= time;
        if (isDone) {
            spool.add(
                    new Increment(
                            HistoryPosition.after(time), 0, moment().shares(), true, List.of(), Slice.of(new byte[0])),
                    time);
        }
        return Optional.empty();
    }
}
