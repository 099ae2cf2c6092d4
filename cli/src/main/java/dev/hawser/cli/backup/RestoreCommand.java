package dev.hawser.cli.backup;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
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
        name = "restore",
        header = "Fill a new cluster from a backup.",
        description =
                "Make the cluster with 'hawser init --for-restore', and start its servers. It serves nothing until"
                        + " this command has finished. If the command is interrupted, run it again.")
public final class RestoreCommand extends PrintingCommand {
    private static final Duration DEADLINE = Duration.ofMinutes(2);

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "FILE", description = "What 'hawser backup' wrote.")
    private @Nullable Path file;

    @Option(names = "--check", description = "Only check that the file is whole. This needs no cluster.")
    private boolean checkOnly;

    @Override
    public Integer call() {
        Path path = Objects.requireNonNull(file);
        if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
            throw new IllegalArgumentException("Cannot read " + path + ".");
        }
        try {
            if (checkOnly) {
                out().println(path + " is whole: " + BackupCommand.describe(BackupFile.verify(path)) + ".");
            } else {
                Manifest manifest = Restorer.restore(
                        path,
                        () -> cluster.builder().asOperator().deadline(DEADLINE).connect());
                out().println("Restored " + BackupCommand.describe(manifest) + ". The cluster is open.");
            }
        } catch (IOException failure) {
            throw new IllegalStateException(failure.getMessage(), failure);
        }
        return 0;
    }
}
