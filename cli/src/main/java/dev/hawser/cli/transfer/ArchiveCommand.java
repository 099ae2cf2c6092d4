package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.NoSuchShareException;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "archive",
        header = "Move a share out of the cluster into a file, and lose no commit.",
        description =
                "It stops the share's writes for good, exports it, checks the file, and deletes the share. That takes the admin right on it."
                        + " If it is interrupted, run it again. 'hawser import' brings the share back.")
public final class ArchiveCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "SHARE", description = "The whole name of a share.")
    private String name = "";

    @Option(names = "--to", required = true, paramLabel = "FOLDER", description = "Where the file goes.")
    private @Nullable Path folder;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "The share's id, as 'hawser delete' prints it. A repeat then leaves a later share of that name alone.")
    private @Nullable Integer wantedId;

    @Override
    public Integer call() {
        if (!Files.isDirectory(Objects.requireNonNull(folder))) {
            throw new IllegalArgumentException("There is no folder " + folder + ". Nothing was changed.");
        }
        try (Hawser hawser = cluster.builder().deadline(Export.PATIENCE).connect()) {
            var archive = new Archive(hawser, name, folder);
            int id = idIn(hawser);
            if (id == 0) {
                List<Path> earlier = archive.files();
                if (earlier.isEmpty()) {
                    throw new IllegalArgumentException("There is no such share as '%s', and %s has no archive of it."
                            .formatted(Cells.of(name), folder));
                }
                out().println("'%s' is gone, and has been archived as %s.".formatted(name, earlier));
                return 0;
            }
            archive.rehearse(id);
            Path file = archive.write(id, archive.seal(id));
            // If it is gone already, another run has finished first.
            hawser.delete(name, id);
            out().println("Archived '%s' as %s.".formatted(name, file));
            return 0;
        } catch (IOException failure) {
            throw new IllegalStateException(
                    "Cannot write the archive in %s: %s. Nothing was deleted. Run it again, here or with another folder."
                            .formatted(folder, failure),
                    failure);
        }
    }

    /** Returns 0 if the share is gone. */
    private int idIn(Hawser hawser) {
        try {
            int id = hawser.locate(name).id();
            return wantedId == null || wantedId == id ? id : 0;
        } catch (NoSuchShareException gone) {
            return 0;
        }
    }
}
