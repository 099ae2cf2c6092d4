package dev.hawser.cli.admin;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "reopen",
        header = "After a loss, open the shares that the recovery has closed.",
        description =
                "Check them against the report of 'hawser recover build' first. Until then only operators can open them:"
                        + " 'hawser get --as-operator', and programs that connect with asOperator().")
public final class ReopenCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Override
    public Integer call() {
        try (var operator = new Operator(cluster)) {
            out().println("Done: " + operator.order("reopen", Order.forServer(0)) + ".");
        }
        return 0;
    }
}
