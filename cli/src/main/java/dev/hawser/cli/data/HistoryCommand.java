package dev.hawser.cli.data;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.cli.backup.BackedUpHistory;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.HawserClient;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.HistorySearch;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "history",
        header = "Print who has changed a share, a collection or a key, and when.",
        description =
                "Each line has the time of day, identity, label, share, collection, key, and the JSON before and after, with tabs between."
                        + " The oldest comes first. The stores go through all their commits of the span, so --since makes it quicker.")
public final class HistoryCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(
            index = "0",
            paramLabel = "SHARE",
            description = "A share, such as yard/A, or a pattern, such as 'yard/*'.")
    private @Nullable String pattern;

    @Parameters(index = "1", arity = "0..1", paramLabel = "COLLECTION", description = "One of its collections.")
    private @Nullable String collection;

    @Parameters(index = "2", arity = "0..1", paramLabel = "KEY", description = "A key in that collection.")
    private @Nullable String key;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeOption.Converter.class,
            description = "Start after this moment: " + TimeOption.FORMS + ".")
    private @Nullable TimeOption since;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeOption.Converter.class,
            description = "End at this moment.")
    private @Nullable TimeOption until;

    @Option(
            names = "--surviving",
            description =
                    "Do not fail if --until is a cluster time in the span from which a recovery may have lost commits.")
    private boolean surviving;

    @Option(names = "--from", paramLabel = "FOLDER", description = "Read a continuous backup, and no cluster.")
    private @Nullable Path backup;

    @Option(names = "--json", description = "Print a line of JSON for each commit, as 'hawser changes' does.")
    private boolean json;

    @Mixin
    private final ValueFormat format = new ValueFormat();

    @Override
    public Integer call() {
        var query = new HistoryQuery(
                Objects.requireNonNull(pattern),
                collection,
                key,
                since == null ? null : since.timeOfDay(),
                until == null ? null : until.timeOfDay());
        if (backup != null) {
            Predicate<FeedCommit> matches = HistorySearch.narrowingTo(query);
            new BackedUpHistory(backup, query.pattern(), cluster.isOperator()).readSpan(since, until, commit -> {
                if (!matches.test(commit)) {
                    return true;
                }
                print(commit);
                return !out().checkError();
            });
            return 0;
        }
        try (Hawser hawser = cluster.connect()) {
            Feeds feeds = ((HawserClient) hawser).feeds();
            Iterator<FeedCommit> commits = HistorySearch.run(
                            feeds,
                            query,
                            since == null ? null : since.clusterTime(),
                            until == null ? null : until.clusterTime(),
                            surviving)
                    .iterator();
            if (!commits.hasNext()) {
                err().println("-- The history has no such change, as far back as it reaches.");
            }
            while (!out().checkError() && commits.hasNext()) {
                print(commits.next());
            }
            return 0;
        }
    }

    private void print(FeedCommit commit) {
        if (json) {
            out().print(format.commits().lineOf(commit));
            return;
        }
        String stamp = commit.timeOfDay() + "\t" + Cells.leading(commit.identity(), commit.label());
        for (FeedChange change : commit.changes()) {
            String place = change.kind() == FeedChange.Kind.LIST_ORDER ? "place " : "";
            out().print(stamp
                    + Cells.leading(change.share(), change.collection(), change.key())
                    + place
                    + Objects.toString(format.commits().before(change), "absent")
                    + '\t'
                    + place
                    + Objects.toString(format.commits().after(change), "deleted")
                    + '\n');
        }
        commit.deletedShares().forEach(share -> out().print(stamp + Cells.leading(share, "", "", "") + "deleted\n"));
    }
}
