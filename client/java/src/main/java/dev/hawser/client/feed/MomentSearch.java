package dev.hawser.client.feed;

import dev.hawser.HawserException;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the cluster time at which some shares had every commit that was stamped by a time of day. Where stamps do not rise, that takes in
 * commits with later stamps too. So it goes only by the commits to these shares, and fails if the last of them has a stamp that the clocks
 * before and after it both contradict.
 */
public final class MomentSearch {
    /** Clocks that differ by less are not taken to contradict each other. */
    private static final long SKEW_MICROS = Micros.ofSeconds(10);

    private final Feeds feeds;
    private final String pattern;
    private final Instant moment;
    private final long momentMicros;
    private final ToProcess.TimeFound found;

    /** The time and the stamp of the last commit that was stamped by the moment. */
    private long last;

    private long lastMicros;

    /** Whether a commit before that one has a much later stamp. */
    private boolean isDoubtful;

    private long highestMicros;

    /** Each group stamps its own part of a commit, and the first part's stamp is the commit's. */
    private HistoryPosition endOfCommit = HistoryPosition.START;

    /** The time of the first commit that was stamped later. */
    private long firstLater = Long.MAX_VALUE;

    private MomentSearch(Feeds feeds, String pattern, Instant moment, ToProcess.TimeFound found) {
        this.feeds = feeds;
        this.pattern = pattern;
        this.moment = moment;
        this.found = found;
        momentMicros = Feeds.microsOf(moment);
        last = found.laterAfter();
    }

    public static CompletableFuture<Long> timeAt(Instant moment, String pattern, Feeds feeds) {
        return feeds.find(moment)
                .thenCompose(found -> found.laterAfter() >= found.time()
                        ? CompletableFuture.completedFuture(found.time())
                        : feeds.present(pattern, ToGateway.AskPresent.TIMES_ONLY)
                                .thenCompose(present -> new MomentSearch(feeds, pattern, moment, found)
                                        .read(HistoryPosition.after(found.laterAfter()), present)));
    }

    private CompletableFuture<Long> read(HistoryPosition after, ToProcess.Present present) {
        long offsetMicros = present.timeOfDayMicros() - present.latest();
        if (after.covers(found.time()) && (!isDoubtful || after.covers(present.latest()))) {
            refuseIfContradicted(offsetMicros);
            return CompletableFuture.completedFuture(last);
        }
        return feeds.page(pattern, after).thenCompose(page -> {
            for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
                if (!record.position().isAfter(endOfCommit)) {
                    continue;
                }
                endOfCommit = record.position().endOfCommit();
                long time = record.position().time();
                if (time > found.time()) {
                    if (!isDoubtful) {
                        return CompletableFuture.completedFuture(last);
                    }
                    refuseIfContradicted(Math.max(offsetMicros, record.timeOfDayMicros() - time));
                } else if (record.timeOfDayMicros() > momentMicros) {
                    firstLater = Math.min(firstLater, time);
                    highestMicros = Math.max(highestMicros, record.timeOfDayMicros());
                } else {
                    last = time;
                    lastMicros = record.timeOfDayMicros();
                    isDoubtful = firstLater < last && highestMicros - lastMicros > SKEW_MICROS;
                }
            }
            return read(page.through(), present);
        });
    }

    /** Takes how far later clocks are from the cluster time, which tells what they would have stamped the last commit with. */
    private void refuseIfContradicted(long offsetMicros) {
        if (isDoubtful && last + offsetMicros > Math.max(momentMicros, lastMicros + SKEW_MICROS)) {
            throw new HawserException(
                    ("%s is ambiguous, as a server's clock was behind. Give a cluster time: %d has no commit that was stamped later, and %d"
                                    + " has all that were stamped by then.")
                            .formatted(moment, firstLater - 1, last));
        }
    }
}
