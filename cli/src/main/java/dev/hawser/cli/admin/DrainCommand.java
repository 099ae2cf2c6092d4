package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        header = "Move a server's leaders and replicas to other servers.",
        description = "Its replicas stay if there is no other server to take them. A restart needs no drain.")
public final class DrainCommand extends ChangeCommand {
    @Parameters(paramLabel = "SERVER", description = "The server's id.")
    private int id;

    @Option(
            names = "--undo",
            description = "Give the server work again. This also takes back a removal that has not finished.")
    private boolean undo;

    @Override
    String order(Operator operator) {
        return operator.order(undo ? "undrain" : "drain", Order.forServer(id));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return undo
                || status.settled()
                || server(status, id)
                        .map(server -> server.replicas() == 0
                                && !status.history().merging()
                                && !status.keepers().contains(id))
                        .orElse(true);
    }

    @Override
    String conclusion(ClusterStatus status) {
        if (undo) {
            return "Replicas and leaders will move to server " + id + " by themselves.";
        }
        int left = server(status, id).map(ClusterStatus.ServerStatus::replicas).orElse(0);
        if (left == 0 && status.keepers().contains(id)) {
            return "Server " + id + " is still a time keeper, as too few of the other stores run.";
        }
        return left == 0
                ? "Server " + id + " holds nothing."
                : "Server " + id + " still holds " + left + " replicas, as no other server can take them.";
    }
}
