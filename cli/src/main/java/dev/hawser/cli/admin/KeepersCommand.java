package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "keepers",
        header = "Say how many stores keep the time of a cluster with several groups.",
        description = "Commits need a majority of them. More survive more losses, and cost each batch more packets.")
public final class KeepersCommand extends ChangeCommand {
    @Parameters(paramLabel = "N", description = "At least 3, and best odd. A new cluster has 5.")
    private int count;

    @Override
    String order(Operator operator) {
        return operator.order("keepers", new Order.KeeperCount(count));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return status.settled();
    }

    @Override
    String conclusion(ClusterStatus status) {
        return status.keepers().isEmpty()
                ? "One data group needs no keepers."
                : "The keepers are the servers " + status.keepers() + ".";
    }
}
