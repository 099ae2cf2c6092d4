package dev.hawser.cli.admin;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "colocate",
        header = "Keep the shares that are used together, such as one port's, in one group.",
        subcommands = {ColocateCommand.Set.class, ColocateCommand.ListAll.class, ColocateCommand.Drop.class})
public final class ColocateCommand {
    @Command(
            name = "set",
            header = "Say which shares belong together, and wait until they are.",
            description =
                    "Those in other groups move while they are in use, new ones are created there, and a split moves all or none."
                            + " Run it again with the same name to change the patterns or the group.")
    static final class Set extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "What to call them, such as north.")
        private String name = "";

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "PATTERN",
                description = "The shares, such as 'north/*'.")
        private List<String> patterns = new ArrayList<>();

        @Option(
                names = "--group",
                paramLabel = "N",
                description = "Their group. Default: the one that has most of them, or else the emptiest.")
        private int group;

        private @Nullable Operator asked;

        @Override
        String order(Operator operator) {
            asked = operator;
            return operator.order("colocate", new Colocation(name, patterns, group));
        }

        @Override
        boolean isFinished(ClusterStatus status) {
            return Objects.requireNonNull(asked).colocations().stream()
                    .noneMatch(item -> item.name().equals(name) && item.elsewhere() > 0);
        }

        @Override
        void confirm(Operator operator) {
            if (operator.colocations().stream().noneMatch(item -> item.name().equals(name))) {
                throw new IllegalStateException("Somebody has dropped the colocation '%s' meanwhile.".formatted(name));
            }
        }

        @Override
        String conclusion(ClusterStatus status) {
            return "The shares are together.";
        }
    }

    @Command(name = "list", header = "List the colocations, and how many of their shares are in other groups.")
    static final class ListAll extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Override
        public Integer call() {
            try (var operator = new Operator(cluster)) {
                List<Colocations.Item> items = operator.colocations();
                var table = new Table("NAME", "GROUP", "SHARES", "ELSEWHERE", "PATTERNS");
                items.forEach(item -> table.add(
                        item.name(), item.group(), item.shares(), item.elsewhere(), String.join(" ", item.patterns())));
                out().println(
                                items.isEmpty()
                                        ? "There are no colocations."
                                        : table.toString().strip());
            }
            return 0;
        }
    }

    @Command(name = "drop", header = "Stop keeping some shares together. They stay where they are.")
    static final class Drop extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Parameters(index = "0", paramLabel = "NAME", description = "The colocation's name.")
        private String name = "";

        @Override
        public Integer call() {
            try (var operator = new Operator(cluster)) {
                out().println("Ordered: " + operator.order("drop-colocation", new Colocation(name, List.of(), 0))
                        + ".");
            }
            return 0;
        }
    }
}
