package dev.hawser.cli.data;

import dev.hawser.ConnectionState;
import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.Hawser;
import dev.hawser.UnavailableException;
import dev.hawser.cli.backup.BackedUpHistory;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.common.StandardOutput;
import dev.hawser.client.feed.NamedCollections;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes",
        header = "Print every commit to some shares as a line of JSON, from where a named consumer left off.",
        description =
                "The cluster keeps the consumer's position, which is raised once lines are safe in a file. So after a kill some lines may"
                        + " come again. The reader of a pipe may never see its lines, so it must store each one's position, and resume with --after. Create the consumer first, with 'hawser consumers --create'.",
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {
            "0:it has caught up",
            "1:the output was closed, the cluster refused, or the history is no longer retained"
        })
public final class ChangesCommand extends PrintingCommand {
    private static final long ACKNOWLEDGE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int COMMITS_PER_CHECK = 1_000;

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(
            paramLabel = "PATTERN",
            description = "The shares, such as 'yard/*'. Those that are created later count too.")
    private @Nullable String pattern;

    @Option(
            names = "--consumer",
            paramLabel = "NAME",
            description = "The name under which the cluster keeps the position. It is needed unless --from is given.")
    private @Nullable String consumer;

    @Option(
            names = "--from",
            paramLabel = "FOLDER",
            description = "Read a continuous backup, and no cluster. It ends where a restore would.")
    private @Nullable Path backup;

    @Option(
            names = "--collection",
            paramLabel = "NAME",
            description = "Print only the changes to this collection. It may be repeated.")
    private List<String> collections = new ArrayList<>();

    @Option(names = "--until-now", description = "End once all that was committed before the start has been printed.")
    private boolean untilNow;

    @Option(names = "--from-now", hidden = true)
    private boolean fromNow;

    @Option(
            names = "--after",
            paramLabel = "POSITION",
            description = "Start after this position, and not after the one that the cluster keeps.")
    private @Nullable String after;

    @Mixin
    private final ValueFormat format = new ValueFormat();

    private long read;

    @Override
    public Integer call() {
        if (fromNow) {
            throw new IllegalArgumentException(
                    "Leave out --from-now, and create the consumer once, with: hawser consumers --create %s '%s' --from-now"
                            .formatted(consumer, pattern));
        }
        if ((consumer == null) == (backup == null)) {
            throw new IllegalArgumentException("Give either --consumer, or --from with a backup's folder.");
        }
        List<String> named = collections.isEmpty() ? List.of("*") : collections;
        if (backup != null) {
            return printFrom(backup, new NamedCollections(named));
        }
        try (Hawser hawser = cluster.connect()) {
            Feed feed = hawser.feed(Objects.requireNonNull(consumer), Objects.requireNonNull(pattern))
                    .only(named.toArray(String[]::new));
            if (after != null) {
                feed.seek(after);
            }
            boolean acknowledges = !(out() instanceof StandardOutput output) || output.isFile();
            if (acknowledges && out() instanceof StandardOutput file) {
                file.beginOnAFreshLine();
            } else if (!acknowledges && after != null) {
                feed.acknowledge(after);
            } else if (!acknowledges) {
                err().println(
                                "-- The output is no file, so the next run repeats these lines, unless --after names the last one that was handled.");
            }
            while (true) {
                try {
                    return print(feed, acknowledges);
                } catch (UnavailableException outage) {
                    if (untilNow
                            || Thread.currentThread().isInterrupted()
                            || hawser.state() == ConnectionState.CLOSED) {
                        throw outage;
                    }
                    err().println("-- still trying: " + outage.getMessage());
                    err().flush();
                }
            }
        }
    }

    private int printFrom(Path folder, NamedCollections shown) {
        if (out() instanceof StandardOutput output && output.isFile()) {
            output.beginOnAFreshLine();
        }
        new BackedUpHistory(folder, Objects.requireNonNull(pattern), cluster.isOperator()).readAfter(after, commit -> {
            shown.narrow(commit);
            if (!shown.skips(commit)) {
                out().print(format.commits().lineOf(commit));
            }
            // The check flushes.
            return ++read % COMMITS_PER_CHECK != 0 || !out().checkError();
        });
        if (out() instanceof StandardOutput output && output.isFile()) {
            output.sync();
        }
        return 0;
    }

    private int print(Feed feed, boolean acknowledges) {
        long dueNanos = System.nanoTime();
        while (true) {
            FeedBatch batch = feed.next();
            batch.commits().forEach(commit -> out().print(format.commits().lineOf(commit)));
            boolean isDone = untilNow && batch.isCaughtUp();
            boolean isDue = acknowledges && (isDone || System.nanoTime() - dueNanos >= 0);
            if (isDue && out() instanceof StandardOutput file) {
                file.sync();
            }
            // This flushes the lines, too.
            if (out().checkError()) {
                return 1;
            }
            if (isDue) {
                feed.acknowledge(batch.position());
                dueNanos = System.nanoTime() + ACKNOWLEDGE_EVERY_NANOS;
            }
            if (isDone) {
                return 0;
            }
        }
    }
}
