package dev.hawser.cli.recover;

import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.setup.ConfigOptions;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.copy.FolderLabel;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.recovery.RecoveredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "install",
        header = "Give a stopped server its data folder in the new cluster.",
        description =
                "Run it for every server, as that server's user, before its first start in the new cluster. The old files are"
                        + " kept in a subfolder. A server that replaces a lost one has that one's id, and an empty folder.")
final class InstallCommand extends PrintingCommand {
    @Mixin
    private final ConfigOptions options = new ConfigOptions();

    @Parameters(paramLabel = "FILE", description = "What 'hawser recover build' wrote.")
    private @Nullable Path file;

    @Override
    public Integer call() {
        ServerConfig config = options.load();
        Path path = Objects.requireNonNull(file);
        try (var inputs = new InputFiles()) {
            RecoveredCluster recovered = RecoveredCluster.open(inputs.open(path));
            ServerEntry entry = recovered.directory().layout().server(config.id());
            if (entry != null && entry.member().store() && !config.store()) {
                throw new IllegalArgumentException(
                        "Server %d is a store in the new cluster, but its 'roles' lack that.".formatted(config.id()));
            }
            try (FileDisk disk = FileDisk.lock(config.data())) {
                if (Files.isSameFile(OutputFile.folderOf(path), config.data())) {
                    throw new IllegalArgumentException("Move " + path + " out of the data folder.");
                }
                boolean isNews =
                        recovered.install(disk, config.id(), config.tuning().history(), (owner, names) -> {
                            String attic = atticFor(owner, config.data());
                            disk.moveInto(attic, names);
                            out().printf(
                                            "The sealed files are now in %s.%n",
                                            config.data().resolve(attic));
                        });
                out().printf(
                                isNews
                                        ? "Server %d now belongs to cluster %s. Start it. The cluster serves once all its stores run.%n"
                                        : "Server %d belongs to cluster %s already, so nothing was changed. If it was started without this step,"
                                                + " and the cluster waits for it, empty its folder and run this again.%n",
                                config.id(),
                                Directory.nameOf(recovered.directory().cluster()));
            }
        } catch (IOException failure) {
            throw new IllegalStateException(
                    "Cannot install into " + config.data() + ": " + failure.getMessage(), failure);
        }
        return 0;
    }

    /** A subfolder that has the label is whole, and is another folder's. One without it was left by an interrupted run. */
    private static String atticFor(FolderLabel owner, Path data) {
        String first = "sealed-" + Directory.nameOf(owner.cluster());
        String name = first;
        for (int number = 2; Files.exists(data.resolve(name).resolve(owner.sealedName())); number++) {
            name = first + "-" + number;
        }
        return name;
    }
}
