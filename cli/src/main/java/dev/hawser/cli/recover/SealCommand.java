package dev.hawser.cli.recover;

import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.setup.ConfigOptions;
import dev.hawser.replication.offline.SealedLog;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.recovery.SealedFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "seal",
        header = "Seal a stopped server's data folder, and write it to a file.",
        description =
                "The server never starts on that folder again, and nothing else in it changes. Run it on the server's own"
                        + " machine, as its user: a copy of the folder could be an old one, and so proves less.")
final class SealCommand extends PrintingCommand {
    @Mixin
    private final ConfigOptions options = new ConfigOptions();

    @Parameters(
            paramLabel = "FILE",
            description = "Where to write. It must not exist, and gets about as large as the folder.")
    private @Nullable Path file;

    @Override
    public Integer call() {
        ServerConfig config = options.load();
        Path path = Objects.requireNonNull(file);
        OutputFile.check(path);
        if (!Files.isDirectory(config.data())) {
            throw new IllegalArgumentException("There is no data folder " + config.data() + ".");
        }
        try (FileDisk disk = FileDisk.lock(config.data())) {
            if (Files.isSameFile(OutputFile.folderOf(path), config.data())) {
                throw new IllegalArgumentException(
                        "Write " + path + " outside the data folder, which must stay as it is.");
            }
            try (var output = new OutputFile(path)) {
                SealedFolder sealed =
                        SealedFolder.seal(disk, config.id(), config.tuning().history(), output.archive());
                output.publish();
                out().printf(
                                "Sealed the folder of %s, and wrote it to %s.%n",
                                sealed.label().describe(), path);
                for (SealedLog log : sealed.logs()) {
                    if (!log.flaw().isEmpty()) {
                        out().printf("  Group %d: %s.%n", log.group(), log.flaw());
                    }
                }
            }
        } catch (IOException failure) {
            throw new IllegalStateException("Cannot seal " + config.data() + ": " + failure.getMessage(), failure);
        }
        out().println(
                        "Seal every other server that survives, bring the files to one machine, and run 'hawser recover build' there.");
        return 0;
    }
}
