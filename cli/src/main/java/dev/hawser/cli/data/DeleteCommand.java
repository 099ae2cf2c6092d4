package dev.hawser.cli.data;

import dev.hawser.Hawser;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Override
    public Integer call() {
        int status = 0;
        try (Hawser hawser = cluster.connect()) {
            for (String name : Objects.requireNonNull(names)) {
                if (hawser.delete(name)) {
                    out().println("Deleted '" + name + "'.");
                } else {
                    err().println("hawser: There is no share '" + name + "'.");
                    status = 1;
                }
            }
        }
        return status;
    }
}
