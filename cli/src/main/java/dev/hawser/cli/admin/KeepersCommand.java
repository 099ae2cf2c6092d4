package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "keepers",
        header = "Say how many stores keep the time of a cluster with several groups.",
        description = "Commits need a majority of them. Each costs every batch a packet. With fewer than 12, a restart"
                + " while a group is down can stop all commits until that group is back.")
public final class KeepersCommand extends ChangeCommand {
    @Parameters(
            paramLabel = "N",
            description = "At least 3. From 12 on, which a new cluster has, it is rounded up to whole groups.")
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
