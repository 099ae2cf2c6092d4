package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.cli.admin.Operator;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ReadOnlyStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        header = "Write one consistent cut of all shares to a file.",
        description = "The cluster goes on working. The cut holds every commit that was confirmed before the command"
                + " began. This process, and the gateway that it uses, each need the memory for a copy of all shares.")
public final class BackupCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "FILE", description = "Where to write. It must not exist.")
    private @Nullable Path file;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "How long to wait for the shares' copies, and for commits in doubt.")
    private int patienceSeconds = 300;

    // Off by default, as it stops all writes. It gains a backup that lacks no commit. Turn it on when the data moves to
    // another cluster (journal/last-backup.md).
    @Option(
            names = "--last",
            description =
                    "First make the cluster refuse writes, so that the backup lacks no commit. That lasts until 'hawser read-only off'.")
    private boolean isLast;

    @Override
    public Integer call() {
        Path path = Objects.requireNonNull(file);
        if (Files.exists(path)) {
            throw new IllegalArgumentException(path + " exists, and a backup never overwrites a file.");
        }
        Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
        if (!Files.isDirectory(folder) || !Files.isWritable(folder)) {
            throw new IllegalArgumentException("Cannot write to the folder " + folder + ".");
        }
        Duration patience = Duration.ofSeconds(patienceSeconds);
        Cut cut;
        try (Hawser hawser = cluster.builder().asOperator().deadline(patience).connect()) {
            cut = isLast ? takeLast(hawser, patience) : Cut.take(hawser, patience);
        }
        try {
            out().println("Wrote " + describe(cut.writeTo(path)) + " to " + path + ".");
        } catch (IOException failure) {
            throw new IllegalStateException("Cannot write " + path + ": " + failure, failure);
        }
        return 0;
    }

    private Cut takeLast(Hawser hawser, Duration patience) {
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
        Cut cut = Cut.takeThrough(stopped.lastTime(), hawser, patience);
        operator.order("confirm-read-only", Order.forTime(stopped.order().orderedAt()));
        return cut;
    }

    static String describe(Manifest manifest) {
        return "%,d objects in %,d shares, as of %s (cluster time %d)"
                .formatted(manifest.objects(), manifest.shares().size(), manifest.takenAt(), manifest.time());
    }
}
