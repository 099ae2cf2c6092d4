package dev.hawser.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hawser.Hawser;
import dev.hawser.Match;
import dev.hawser.UnavailableException;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.client.HawserClient;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "index",
        header = "Create, list and drop the indexes that the servers keep, or look a value up in one.",
        subcommands = {
            IndexCommand.Create.class,
            IndexCommand.ListAll.class,
            IndexCommand.Find.class,
            IndexCommand.Drop.class
        })
public final class IndexCommand {
    /** Each lasts as long as the connection's deadline. */
    private static final int MAX_WAITS = 30;

    /** Waits until an index answers, and returns some entries that have one value. */
    public static List<Match> awaitBuild(Hawser hawser, String name, Consumer<String> report) {
        for (int tries = 1; ; tries++) {
            try {
                return ((HawserClient) hawser).duplicatesAsync(name).join();
            } catch (CompletionException failed) {
                String why =
                        Objects.requireNonNullElse(failed.getCause(), failed).getMessage();
                if (!(failed.getCause() instanceof UnavailableException) || tries == MAX_WAITS) {
                    throw new IllegalStateException("The index has been ordered, but does not answer. " + why, failed);
                }
                report.accept("Still waiting. " + why);
            }
        }
    }

    private static String toLine(Match match) {
        return Cells.leading(match.share(), match.map(), match.key()) + match.json();
    }

    @Command(
            name = "create",
            header = "Build an index while the cluster works, and wait until it answers.",
            description =
                    "It also covers the shares of its pattern that are created later. The command can be repeated.")
    static final class Create extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Option(
                names = "--unique",
                description =
                        "Refuse any commit that would give two entries one value. All its shares must be in one group, and then stay there.")
        private boolean unique;

        @Parameters(index = "0", paramLabel = "NAME", description = "What lookups call it, such as by-number.")
        private @Nullable String name;

        @Parameters(index = "1", paramLabel = "PATTERN", description = "Its shares, such as 'yard/*'.")
        private @Nullable String pattern;

        @Parameters(index = "2", paramLabel = "MAP", description = "The map in each of them, such as slots.")
        private @Nullable String map;

        @Parameters(index = "3", paramLabel = "FIELD", description = "A field of that map's values, such as number.")
        private @Nullable String field;

        @Override
        public Integer call() {
            try (Hawser hawser = cluster.connect()) {
                hawser.admin(
                        "create-index",
                        Json.write(new IndexDefinition(
                                requireNonNull(name),
                                requireNonNull(pattern),
                                requireNonNull(map),
                                requireNonNull(field),
                                unique)));
                List<Match> duplicates = awaitBuild(hawser, requireNonNull(name), out()::println);
                if (!duplicates.isEmpty()) {
                    throw new IllegalStateException(
                            "The index refuses new duplicates, but these entries had one value before it. Change or delete all but one, and run this again to find more.\n"
                                    + duplicates.stream()
                                            .map(IndexCommand::toLine)
                                            .collect(Collectors.joining("\n")));
                }
                out().println("The index '" + name + "' is ready" + (unique ? ", and has no duplicates." : "."));
                return 0;
            }
        }
    }

    @Command(name = "list", header = "List the indexes.")
    static final class ListAll extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Override
        public Integer call() {
            try (Hawser hawser = cluster.connect()) {
                var table = new Table("INDEX", "PATTERN", "MAP", "FIELD", "UNIQUE");
                for (IndexDefinition index : Json.read(hawser.admin("indexes", "{}"), IndexDefinition.Listing.class)
                        .indexes()) {
                    table.add(index.name(), index.pattern(), index.map(), index.field(), index.unique() ? "yes" : "no");
                }
                out().println(
                                table.toString().isEmpty()
                                        ? "There are no indexes."
                                        : table.toString().strip());
                return 0;
            }
        }
    }

    @Command(
            name = "find",
            header = "Print the entries that have a value.",
            description =
                    "Each line has the share, the map, the key and the JSON, with tabs between. All are from one moment.")
    static final class Find extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Parameters(index = "0", paramLabel = "NAME", description = "The index.")
        private @Nullable String name;

        @Parameters(
                index = "1",
                paramLabel = "VALUE",
                description =
                        "A text. If no entry has that, it is also tried as a number, a truth value, a UUID or an instant.")
        private @Nullable String value;

        @Override
        public Integer call() {
            try (Hawser hawser = cluster.connect()) {
                for (Object meaning : meaningsOf(requireNonNull(value))) {
                    List<Match> matches = hawser.find(requireNonNull(name), meaning);
                    if (!matches.isEmpty()) {
                        matches.forEach(match -> out().println(toLine(match)));
                        return 0;
                    }
                }
                throw new IllegalArgumentException("No entry has '" + value + "' in the index '" + name + "'.");
            }
        }

        private static List<Object> meaningsOf(String value) {
            List<Object> meanings = new ArrayList<>(List.of(value));
            if (value.equals("true") || value.equals("false")) {
                meanings.add(Boolean.valueOf(value));
            }
            List<Function<String, Object>> parsers =
                    List.of(Long::valueOf, Double::valueOf, BigDecimal::new, UUID::fromString, Instant::parse);
            for (Function<String, Object> parser : parsers) {
                try {
                    Object parsed = parser.apply(value);
                    // 007 is not 7.
                    if (parsed.toString().equalsIgnoreCase(value)
                            || (parsed instanceof BigDecimal decimal
                                    && decimal.toPlainString().equals(value))) {
                        meanings.add(parsed);
                    }
                } catch (IllegalArgumentException | DateTimeException ofAnotherType) {
                    // The text has no such meaning.
                }
            }
            return meanings;
        }
    }

    @Command(name = "drop", header = "Remove an index.")
    static final class Drop extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Parameters(paramLabel = "NAME", description = "The index.")
        private @Nullable String name;

        @Override
        public Integer call() {
            try (Hawser hawser = cluster.connect()) {
                hawser.admin("drop-index", Json.write(Map.of("name", requireNonNull(name))));
                out().println("Dropped '" + name + "'.");
                return 0;
            }
        }
    }
}
