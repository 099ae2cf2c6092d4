package dev.hawser.cli.admin;

import dev.hawser.Hawser;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "consumers",
        header = "List the consumers of the history, or remove one.",
        description = "An admin sees all of them, and any other identity its own.")
public final class ConsumersCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Option(names = "--remove", paramLabel = "NAME", description = "Forget this consumer and its position.")
    private @Nullable String toRemove;

    @Override
    public Integer call() {
        try (Hawser hawser = cluster.connect()) {
            if (toRemove == null) {
                var table = new Table("CONSUMER", "PATTERN", "IDENTITY", "BEHIND BY", "POSITION");
                hawser.consumers()
                        .forEach(consumer -> table.add(
                                consumer.name(),
                                consumer.pattern(),
                                consumer.identity(),
                                consumer.lag().toSeconds() + " s",
                                consumer.position()));
                out().println(
                                table.toString().isEmpty()
                                        ? "There are no consumers."
                                        : table.toString().strip());
            } else if (hawser.removeConsumer(toRemove)) {
                out().println("Removed '" + toRemove + "'.");
            } else {
                throw new IllegalArgumentException("This identity has no consumer '" + toRemove + "'.");
            }
            return 0;
        }
    }
}
