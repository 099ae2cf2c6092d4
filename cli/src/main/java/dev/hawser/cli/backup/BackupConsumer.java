package dev.hawser.cli.backup;

import dev.hawser.Feed;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.Feeds;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.wire.ToGateway;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The consumer of a continuous backup. For its sake a full store keeps the commits that the folder lacks, and the status warns. */
final class BackupConsumer {
    private static final String PREFIX = "hawser.continuous-backup/";

    /** Earlier builds used this, which an application's consumer may have too. */
    private static final String FORMER_PREFIX = "backup/";

    /** Matches the consumers of continuous backups. */
    static final Pattern NAMES = Pattern.compile(PREFIX + "[0-9a-f]{8}");

    private final Feeds feeds;
    private final String name;
    private final String formerName;
    private final FeedReader feed;

    /** A new consumer begins by this cluster time. Only the former one holds back the commits before it. */
    private final long openedAt;

    private @Nullable CompletableFuture<?> removalOfFormer;

    /** Creates the consumer if it is missing. That hides no gap, as the backup reads from the position in its folder. */
    BackupConsumer(Feeds feeds, BackupFolder folder) throws IOException {
        this.feeds = feeds;
        String path = folder.path().toRealPath().toString();
        // A copy of the folder has its id, and a folder on another machine may have its path.
        name = PREFIX + HexFormat.of().toHexDigits((path + folder.id()).hashCode());
        formerName = FORMER_PREFIX + HexFormat.of().toHexDigits(path.hashCode());
        feed = Futures.await(feeds.openOrCreate(name, "*", Feed.Start.NOW));
        openedAt = Futures.await(feeds.present("*", ToGateway.AskPresent.TIMES_ONLY))
                .earliest();
    }

    String name() {
        return name;
    }

    /** Lists the cluster's consumers without the former one, which a restore could not tell from an application's. */
    CompletableFuture<List<ConsumerEntry>> listForBackup() {
        return feeds.listForBackup()
                .thenApply(all -> all.stream()
                        .filter(each -> !each.name().equals(formerName))
                        .toList());
    }

    /** Has the cluster keep the commits through which a fresh copy will roll. A consumer that has missed some holds nothing back. */
    void beginAfresh() {
        Futures.await(feed.acknowledgeThrough(openedAt));
    }

    /** Takes a time through which the folder is durable. It waits for nothing, and the next call makes up for a failure. */
    void acknowledge(long time) {
        var unused = feed.acknowledgeThrough(time);
        if (time >= openedAt && (removalOfFormer == null || removalOfFormer.isCompletedExceptionally())) {
            removalOfFormer = feeds.remove(formerName);
        }
    }
}
