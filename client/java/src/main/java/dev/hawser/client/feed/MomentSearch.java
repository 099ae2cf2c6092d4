package dev.hawser.client.feed;

import dev.hawser.HawserException;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Finds the {@link StampedMoment} of a time of day. It goes only by the commits to the shares of a pattern. */
public final class MomentSearch {
    private final Feeds feeds;
    private final String pattern;
    private final Instant timeOfDay;
    private final long end;
    private final StampedMoment moment;

    /** Each group stamps its own part of a commit, and the first part's stamp is the commit's. */
    private HistoryPosition endOfCommit = HistoryPosition.START;

    private MomentSearch(Feeds feeds, String pattern, Instant timeOfDay, ToProcess.TimeFound found) {
        this.feeds = feeds;
        this.pattern = pattern;
        this.timeOfDay = timeOfDay;
        end = found.time();
        moment = new StampedMoment(Feeds.microsOf(timeOfDay), found.laterAfter());
    }

    public static CompletableFuture<Long> timeAt(Instant timeOfDay, String pattern, Feeds feeds) {
        return feeds.find(timeOfDay)
                .thenCompose(found -> new MomentSearch(feeds, pattern, timeOfDay, found)
                        .read(HistoryPosition.after(found.laterAfter())));
    }

    private CompletableFuture<Long> read(HistoryPosition after) {
        if (after.covers(end)) {
            return CompletableFuture.completedFuture(conclude());
        }
        return feeds.page(pattern, after).thenCompose(page -> {
            for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
                if (record.position().isAfter(endOfCommit) && record.position().time() <= end) {
                    endOfCommit = record.position().endOfCommit();
                    moment.take(record.position().time(), record.timeOfDayMicros());
                }
            }
            return read(page.through());
        });
    }

    private long conclude() {
        if (moment.isAmbiguous()) {
            throw new HawserException(
                    ("%s is ambiguous, as a server's clock was wrong. Give a cluster time: %d has no commit that was stamped later, and %d"
                                    + " has all that were stamped by then.")
                            .formatted(timeOfDay, moment.withNoLater(), moment.withAll()));
        }
        return moment.withAll();
    }
}
