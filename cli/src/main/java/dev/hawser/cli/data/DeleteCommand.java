package dev.hawser.cli.data;

import dev.hawser.Hawser;
import dev.hawser.NoSuchShareException;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        header = "Delete shares and all their objects, for good.",
        description =
                "It takes the admin right on each. Processes that have one open are told, and its name can be used again.",
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {"0:all were deleted", "1:there was no such share, or the cluster could not delete one"})
public final class DeleteCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(arity = "1..*", paramLabel = "SHARE", description = "The whole name of a share.")
    private @Nullable List<String> names;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "Delete the share only if it has this id. A deletion that got no answer says it, for the repeat.")
    private @Nullable Integer id;

    @Override
    public Integer call() {
        if (id != null && Objects.requireNonNull(names).size() > 1) {
            throw new IllegalArgumentException("With --id, name only one share.");
        }
        int status = 0;
        try (Hawser hawser = cluster.connect()) {
            for (String name : Objects.requireNonNull(names)) {
                if (delete(hawser, name)) {
                    out().println("Deleted '" + name + "'.");
                } else {
                    err().println("hawser: There is no share '" + name
                            + (id == null ? "'." : "' with the id " + id + "."));
                    status = 1;
                }
            }
        }
        return status;
    }

    private boolean delete(Hawser hawser, String name) {
        int meant;
        try {
            meant = id != null ? id : hawser.locate(name).id();
        } catch (NoSuchShareException absent) {
            // This calls off any creation that is still on its way.
            return hawser.delete(name);
        }
        // It is said beforehand, as the command may be killed while it waits.
        err().println("Deleting '%s'. If this does not finish, repeat it with --id %d.".formatted(name, meant));
        err().flush();
        return hawser.delete(name, meant);
    }
}
