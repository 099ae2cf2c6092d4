package dev.hawser.cli.data;

import dev.hawser.Hawser;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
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
        exitCodeList = {
            "0:all were deleted",
            "1:--id was missing, there was no such share, or the cluster could not delete one"
        })
public final class DeleteCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(arity = "1..*", paramLabel = "SHARE", description = "The whole name of a share.")
    private @Nullable List<String> names;

    @Option(
            names = "--id",
            paramLabel = "ID",
            split = ",",
            description =
                    "The id of each share, so that a repeat leaves a later share of that name alone. Without it, the command only prints the ids.")
    private List<Integer> ids = new ArrayList<>();

    @Override
    public Integer call() {
        List<String> shares = Objects.requireNonNull(names);
        if (!ids.isEmpty() && ids.size() != shares.size()) {
            throw new IllegalArgumentException(
                    "Give --id one id for each share, in their order and separated by commas.");
        }
        int status = 0;
        try (Hawser hawser = cluster.connect()) {
            if (ids.isEmpty()) {
                throw new IllegalArgumentException(
                        "Nothing was deleted. To delete for good what has these names now, add: --id "
                                + shares.stream()
                                        .map(name -> String.valueOf(
                                                hawser.locate(name).id()))
                                        .collect(Collectors.joining(",")));
            }
            for (int i = 0; i < shares.size(); i++) {
                if (hawser.delete(shares.get(i), ids.get(i))) {
                    out().println("Deleted '" + shares.get(i) + "'.");
                } else {
                    err().println("hawser: There is no share '%s' with the id %d."
                            .formatted(shares.get(i), ids.get(i)));
                    status = 1;
                }
            }
        }
        return status;
    }
}
