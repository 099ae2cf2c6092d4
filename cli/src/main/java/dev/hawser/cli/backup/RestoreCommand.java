package dev.hawser.cli.backup;

import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.common.TimeOption;
import dev.hawser.client.HawserClient;
import dev.hawser.server.directory.Revocation;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        header = "Fill a new cluster from a backup, or restore some shares into one that is in use.",
        description =
                "To restore all shares, make the cluster with 'hawser init --for-restore', and start its servers. It serves nothing until"
                        + " this command has finished. If the command is interrupted, run it again.")
public final class RestoreCommand extends PrintingCommand {
    private static final Duration DEADLINE = Duration.ofMinutes(2);

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "FILE|FOLDER", description = "What 'hawser backup' wrote.")
    private @Nullable Path source;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            converter = TimeOption.Converter.class,
            description = "The moment of a continuous backup, if not its last: " + TimeOption.FORMS + ".")
    private @Nullable TimeOption at;

    @Option(
            names = "--shares",
            paramLabel = "PATTERN",
            description =
                    "Restore only these, such as yard/007 or 'yard/*', into a cluster that is in use. They stay closed until 'hawser reopen'.")
    private @Nullable String pattern;

    @Option(
            names = "--as",
            paramLabel = "PATTERN",
            description = "Give them other names, such as recovered/007 or 'recovered/*'.")
    private @Nullable String newPattern;

    @Option(
            names = "--references",
            paramLabel = "inherited|by-name|dead",
            description =
                    "With --shares and another cluster's backup, where references out of those shares lead: to the shares that this cluster"
                            + " has from a whole restore of that one, to any of the same name, or nowhere.")
    private @Nullable OutsideReferences outside;

    @Option(
            names = "--inexact",
            description =
                    "Restore a moment even if the backup does not tell which indexes and empty shares there were then.")
    private boolean isInexact;

    @Option(
            names = "--keep-tokens",
            description =
                    "Go on taking tokens that were issued before the restore, though some may have been revoked after the backup.")
    private boolean keepsTokens;

    @Option(names = "--check", description = "Only check that the backup is whole. This needs no cluster.")
    private boolean checkOnly;

    @Override
    public Integer call() {
        Path path = Objects.requireNonNull(source);
        if (!(Files.isRegularFile(path) || Files.isDirectory(path)) || !Files.isReadable(path)) {
            throw new IllegalArgumentException("Cannot read " + path + ".");
        } else if (at != null && !Files.isDirectory(path)) {
            throw new IllegalArgumentException(
                    path + " holds only one moment. --at takes the folder of 'hawser backup --follow'.");
        } else if ((newPattern != null || outside != null) && pattern == null) {
            throw new IllegalArgumentException((outside == null ? "--as" : "--references") + " goes with --shares.");
        }
        try {
            if (Files.isDirectory(path)) {
                restoreFolder(new BackupFolder(path));
            } else {
                restoreFile(path);
            }
        } catch (IOException failure) {
            throw new IllegalStateException(
                    failure instanceof FileSystemException ? failure.toString() : failure.getMessage(), failure);
        }
        return 0;
    }

    private void restoreFolder(BackupFolder folder) throws IOException {
        RestorePoint point = RestorePoint.find(folder, at);
        if (!checkOnly) {
            out().printf(
                            "Restoring %s. If this is interrupted, run it again with --at %s.%n",
                            point.timeOfDay(), point.isTimeOfDay() ? point.timeOfDay() : "cluster:" + point.time());
        } else if (at == null) {
            checkAllMoments(folder);
        }
        Path scratch = Files.createTempDirectory(ScratchFile.defaultFolder(), "hawser-");
        Path file = scratch.resolve("moment.backup");
        scratch.toFile().deleteOnExit();
        file.toFile().deleteOnExit();
        point.writeTo(file, Objects.requireNonNullElse(pattern, "*"), exactness());
        restoreFile(file);
    }

    /** The last moment is never refused, as it has all that the backup knows. */
    private RestorePoint.Exactness exactness() {
        if (at == null || isInexact) {
            return RestorePoint.Exactness.COMMITS;
        }
        return pattern == null ? RestorePoint.Exactness.SHARES_AND_INDEXES : RestorePoint.Exactness.SHARES;
    }

    private void checkAllMoments(BackupFolder folder) throws IOException {
        long reached = -1;
        for (int base : folder.bases()) {
            Manifest manifest = BackupFile.verify(folder.base(base));
            if (manifest.time() != reached) {
                out().println((reached < 0 ? "Its first moment is " : "It has a gap that ends at ") + manifest.takenAt()
                        + ".");
            }
            BackupFolder.End end = folder.readLogs(base, increment -> true);
            if (end.fault() != null) {
                throw new IOException(end.fault());
            }
            reached = end.position().wholeTime();
        }
    }

    private void restoreFile(Path path) throws IOException {
        if (checkOnly) {
            out().println(source + " is whole: " + BackupCommand.describe(BackupFile.verify(path)) + ".");
        } else if (pattern == null) {
            Optional<Revocation> olderTokens = keepsTokens
                    ? Optional.empty()
                    : cluster.revocationOfOtherTokens(Instant.now().getEpochSecond() - 1);
            Manifest manifest = Restorer.restore(
                    path,
                    () -> cluster.builder().asOperator().deadline(DEADLINE).connect(),
                    olderTokens.stream().toList(),
                    cluster::isLockedOutBy);
            out().println("Restored " + BackupCommand.describe(manifest) + ". The cluster is open.");
            if (!manifest.unchecked().isEmpty()) {
                out().printf(
                                "A recovery had closed %,d shares, such as '%s', which may hold halves of commits. Check them, and then run: hawser reopen '*'%n",
                                manifest.unchecked().size(),
                                manifest.shares().get(manifest.unchecked().get(0)));
            }
            out().printf(
                            "It has the backup's %,d revocations of tokens. %s%n",
                            manifest.revocations().all().size(),
                            olderTokens.isEmpty()
                                    ? "Repeat any that the backup cannot know of."
                                    : "It also refuses all tokens from before this restore but yours, so programs need new ones."
                                            + " Repeat any later revocation of a subject that can still get tokens.");
        } else {
            Manifest manifest = BackupFile.verify(path);
            NavigableMap<Integer, String> targets =
                    ShareRestorer.rename(manifest.shares(), pattern, Objects.requireNonNullElse(newPattern, pattern));
            try (var hawser =
                    (HawserClient) cluster.builder().deadline(DEADLINE).connect()) {
                long objects = ShareRestorer.restore(
                        path, targets, outside, hawser, new BulkWriter(hawser, "restore"), out()::println);
                out().printf(
                                "Restored %,d objects in %,d shares, as of %s.%n",
                                objects, targets.size(), manifest.takenAt());
                out().printf(
                                "They may hold what has since moved to other shares, so they stay closed, and the feeds and indexes that cover them"
                                        + " wait.%nCheck them with 'hawser get --as-operator', and then run: hawser reopen '%s'%n",
                                Objects.requireNonNullElse(newPattern, pattern).replace("'", "'\\''"));
            }
        }
    }
}
