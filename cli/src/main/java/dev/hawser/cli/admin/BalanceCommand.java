package dev.hawser.cli.admin;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "balance",
        header = "Turn balancing by load on or off, for the whole cluster.",
        description =
                "It is on in a new cluster. While it is off, shares move only by 'hawser move' and no group is added"
                        + " unasked. Servers are still drained, and given equal numbers of replicas and leaders.")
public final class BalanceCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "on|off", description = "The cluster keeps this through restarts.")
    private Position position = Position.ON;

    @Override
    public Integer call() {
        try (var operator = new Operator(cluster)) {
            String command = position == Position.ON ? "start-balancing" : "stop-balancing";
            out().println("Done: " + operator.order(command, Order.forServer(0)) + ".");
        }
        return 0;
    }
}
