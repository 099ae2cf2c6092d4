package dev.hawser.cli.admin;

import dev.hawser.Feed;
import dev.hawser.Hawser;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "consumers",
        header = "List the consumers of the history, or create or remove one.",
        description =
                "An admin sees all of them, and any other identity its own. Only the identity that creates a consumer, and admins, can use it.")
public final class ConsumersCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @ArgGroup
    private Change change = new Change();

    private static final class Change {
        @ArgGroup(exclusive = false)
        @Nullable
        Creation creation;

        @Option(names = "--remove", paramLabel = "NAME", description = "Forget this consumer and its position.")
        @Nullable
        String toRemove;
    }

    private static final class Creation {
        @Option(
                names = "--create",
                required = true,
                paramLabel = "NAME",
                description =
                        "Create this consumer, at the oldest commit that is retained. It fails if the name is taken.")
        String name = "";

        @Parameters(paramLabel = "PATTERN", description = "The shares that it reads, such as 'yard/*'.")
        String pattern = "";

        @Option(names = "--from-now", description = "Start it at the present.")
        boolean fromNow;
    }

    @Override
    public Integer call() {
        Creation creation = change.creation;
        String toRemove = change.toRemove;
        try (Hawser hawser = cluster.connect()) {
            if (creation != null) {
                Feed feed = hawser.createFeed(
                        creation.name, creation.pattern, creation.fromNow ? Feed.Start.NOW : Feed.Start.OLDEST);
                out().println("Created '%s', which starts after position %s."
                        .formatted(creation.name, feed.position()));
            } else if (toRemove == null) {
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
