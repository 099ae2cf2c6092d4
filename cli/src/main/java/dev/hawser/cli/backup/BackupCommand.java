package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.NotRetainedException;
import dev.hawser.cli.admin.Operator;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.Futures;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ReadOnlyStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        header = "Write all shares as of one moment to a file, or keep a continuous backup in a folder.",
        description =
                "The cluster goes on working. The backup holds every commit that was confirmed before the command began."
                        + " It takes the admin right, and for a while a few times the backup's room on the disk.")
public final class BackupCommand extends PrintingCommand {
    private static final Duration FOLLOWING_DEADLINE = Duration.ofMinutes(1);

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "FILE|FOLDER", description = "A file that does not exist, or with --follow a folder.")
    private @Nullable Path file;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "How long to wait for the shares' copies, and for commits in doubt.")
    private int patienceSeconds = 300;

    // Off by default, as it stops all writes. It gains a backup that lacks no commit. Turn it on when the data moves to
    // another cluster (journal/decisions/cli/last-backup.md).
    @Option(
            names = "--last",
            description =
                    "First make the cluster refuse writes, so that the backup lacks no commit. That lasts until 'hawser read-only off'.")
    private boolean isLast;

    @Option(
            names = "--follow",
            description =
                    "Go on, and add every commit to the folder. Run it again to resume. 'hawser restore --at' restores any moment since.")
    private boolean follows;

    @Option(
            names = "--keep",
            paramLabel = "SPAN",
            converter = TimeOption.SpanConverter.class,
            description =
                    "With --follow, delete the files that only moments older than this need, such as 7d. Otherwise all are kept.")
    private @Nullable Duration keep;

    @Override
    public Integer call() {
        Path path = Objects.requireNonNull(file);
        check(path);
        Duration patience = Duration.ofSeconds(patienceSeconds);
        Supplier<Hawser> connect = () -> cluster.builder()
                .asOperator()
                .deadline(follows ? FOLLOWING_DEADLINE : patience)
                .connect();
        try {
            if (follows) {
                try (var follower = new Follower(connect, path, keep, patience, out()::println)) {
                    follower.run();
                }
            } else {
                try (Hawser hawser = connect.get()) {
                    Manifest manifest = isLast ? takeLast(hawser, path, patience) : take(0, hawser, path, patience);
                    out().println("Wrote " + describe(manifest) + " to " + path + ".");
                }
            }
        } catch (IOException failure) {
            throw new IllegalStateException("Cannot write " + path + ": " + failure, failure);
        }
        return 0;
    }

    private void check(Path path) {
        if (follows ? isLast : keep != null) {
            throw new IllegalArgumentException(
                    follows
                            ? "A continuous backup cannot be the last. Leave out --last or --follow."
                            : "--keep goes with --follow.");
        } else if (keep != null && keep.toSeconds() < 1) {
            throw new IllegalArgumentException("--keep takes at least a second.");
        } else if (follows ? Files.isRegularFile(path) : Files.exists(path)) {
            throw new IllegalArgumentException(path + " exists, and a backup never overwrites a file.");
        }
        Path folder = BackupFile.folderOf(path);
        if (!follows && !(Files.isDirectory(folder) && Files.isWritable(folder))) {
            throw new IllegalArgumentException("Cannot write to the folder " + folder + ".");
        }
    }

    /** The backup has every commit up to the time, confirmed or not. A rolling copy always has those that were decided before it began. */
    private Manifest take(long time, Hawser hawser, Path path, Duration patience) throws IOException {
        try {
            if (Copies.isKept(Copies.statusOf(hawser).history())) {
                return Copies.backUp(hawser, path, patience);
            }
        } catch (NotRetainedException lost) {
            out().println("The history is shorter than the copy took, so all shares are copied at once, in memory.");
        }
        var client = (HawserClient) hawser;
        ToProcess.Present present = Futures.await(client.feeds().present("*", 0));
        Set<Integer> ids = Set.copyOf(present.unchecked());
        Set<String> unchecked = present.shares().stream()
                .filter(share -> ids.contains(share.id()))
                .map(ListedShare::name)
                .collect(Collectors.toSet());
        return Cut.takeThrough(
                        present.history(),
                        time,
                        Copies.consumersIn(hawser),
                        client::closedShares,
                        unchecked,
                        hawser,
                        patience)
                .writeTo(path);
    }

    private Manifest takeLast(Hawser hawser, Path path, Duration patience) throws IOException {
        var operator = new Operator(hawser);
        out().println(
                        "Making the cluster read-only. It stays so, even if this command fails, until 'hawser read-only off'.");
        operator.order("start-read-only", Order.forServer(0));
        ReadOnlyStatus stopped = operator.await(
                        status -> !status.readOnly().order().on()
                                || status.readOnly().hasReached(true),
                        patience,
                        doing -> out().println("Waiting: " + doing))
                .readOnly();
        // A commit may have been decided and not yet confirmed, and its sender can still learn of it.
        Manifest manifest = take(stopped.lastTime(), hawser, path, patience);
        try {
            operator.order("confirm-read-only", Order.forTime(stopped.order().orderedAt()));
        } catch (RuntimeException notTheLast) {
            Files.delete(path);
            throw notTheLast;
        }
        return manifest;
    }

    static String describe(Manifest manifest) {
        return "%,d objects in %,d shares, as of %s (cluster time %d)"
                .formatted(manifest.objects(), manifest.shares().size(), manifest.takenAt(), manifest.time());
    }
}
