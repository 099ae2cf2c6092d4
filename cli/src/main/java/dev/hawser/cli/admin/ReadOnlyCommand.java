package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "read-only",
        header = "Make the whole cluster refuse writes, or take them again.",
        description = "Reads and resolves go on. 'hawser backup --last' turns it on by itself.")
public final class ReadOnlyCommand extends ChangeCommand {
    @Parameters(paramLabel = "on|off", description = "The cluster keeps this through restarts.")
    private Position position = Position.ON;

    @Override
    String order(Operator operator) {
        return operator.order(position == Position.ON ? "start-read-only" : "stop-read-only", Order.forServer(0));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        boolean on = position == Position.ON;
        if (status.readOnly().order().on() != on) {
            throw new IllegalStateException("A later order has undone this one.");
        }
        return status.readOnly().hasReached(on);
    }

    @Override
    String conclusion(ClusterStatus status) {
        return position == Position.ON ? "Nothing commits any more." : "All groups take writes.";
    }
}
