package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        header = "Take a server, running or dead, out of the cluster for good.",
        description = "Its replicas are rebuilt on other servers first. Its id can never be used again.")
public final class RemoveCommand extends ChangeCommand {
    @Parameters(paramLabel = "SERVER", description = "The server's id.")
    private int id;

    @Override
    String order(Operator operator) {
        return operator.order("remove", Order.forServer(id));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return server(status, id).isEmpty();
    }

    @Override
    String conclusion(ClusterStatus status) {
        return "Server " + id + " has been removed. Stop it, and delete its data folder.";
    }
}
