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
            if (id == 0 || (wantedId != null && wantedId != id)) {
                reportEarlier(archive.files(), id);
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

    /** Only a file with the id tells the repeat of a run that has ended from a wrong id. */
    private void reportEarlier(List<Path> files, int presentId) {
        String state = presentId == 0
                ? "'%s' is gone, or has never existed.".formatted(Cells.of(name))
                : "'%s' has the id %d, and was left alone. Any share that had the id %d under that name is gone."
                        .formatted(Cells.of(name), presentId, wantedId);
        if (files.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s The folder %s has no archive of that name.".formatted(state, folder));
        } else if (wantedId != null
                && files.stream().noneMatch(file -> file.toString().endsWith(Archive.endingFor(wantedId)))) {
            throw new IllegalArgumentException(
                    "%s None of the archives of that name has the id %d: %s.".formatted(state, wantedId, files));
        }
        out().println("%s The earlier archives of that name are %s.".formatted(state, files));
    }

    /** Returns 0 if no share has the name. */
    private int idIn(Hawser hawser) {
        try {
            return hawser.locate(name).id();
        } catch (NoSuchShareException gone) {
            return 0;
        }
    }
}
