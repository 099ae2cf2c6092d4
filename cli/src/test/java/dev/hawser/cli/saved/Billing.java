package dev.hawser.cli.saved;

import static java.util.Objects.requireNonNullElse;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A consumer of the yards' history that stands midway. It is saved as JSON, so its components keep their names.
 *
 * @param read all transfers that the saved cluster's feed gave
 * @param acknowledged how many of those the consumer has acknowledged
 */
record Billing(List<Bill> read, int acknowledged) {
    /** What the feed says of a transfer. */
    record Bill(
            int number, String id, long time, String timeOfDay, String identity, String position, List<Stock> stocks) {
        /** Gives nothing for ballast. */
        static Stream<Bill> of(FeedCommit commit) {
            return changes(commit, "receipts")
                    .limit(1)
                    .map(receipt -> new Bill(
                            receipt.key(Integer.class),
                            commit.id().toString(),
                            commit.time(),
                            commit.timeOfDay().toString(),
                            commit.identity(),
                            commit.position(),
                            changes(commit, "stocks").map(Stock::of).toList()));
        }

        private static Stream<FeedChange> changes(FeedCommit commit, String collection) {
            return commit.changes().stream()
                    .filter(change -> change.collection().equals(collection));
        }
    }

    record Stock(String yard, int key, long before, long after) {
        static Stock of(FeedChange change) {
            return new Stock(
                    change.share(),
                    change.key(Integer.class),
                    requireNonNullElse(change.before(Long.class), 0L),
                    requireNonNullElse(change.after(Long.class), 0L));
        }
    }

    /** Reads all there is, and acknowledges the first quarter, which lies before any checkpoint or merge. */
    static Billing begin(Hawser planner) {
        Feed feed = feed(planner);
        List<Bill> read = catchUp(feed);
        int acknowledged = read.size() / 4;
        feed.acknowledge(read.get(acknowledged - 1).position());
        return new Billing(read, acknowledged);
    }

    /** Returns what was acknowledged, and then what the consumer gets when it resumes. */
    List<Bill> resume(Hawser planner) {
        return Stream.concat(read.stream().limit(acknowledged), catchUp(feed(planner)).stream())
                .toList();
    }

    static Feed feed(Hawser planner) {
        return planner.feed("billing", "yard/*");
    }

    private static List<Bill> catchUp(Feed feed) {
        List<Bill> bills = new ArrayList<>();
        FeedBatch batch;
        do {
            batch = feed.next();
            batch.commits().stream().flatMap(Bill::of).forEach(bills::add);
        } while (!batch.isCaughtUp());
        return bills;
    }
}
