package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "grow",
        header = "Add groups, which take new shares and those that you move there.",
        description = "To add a server, just start it: replicas move to it by themselves.")
public final class GrowCommand extends ChangeCommand {
    @Option(
            names = "--groups",
            required = true,
            paramLabel = "N",
            description = "How many groups there should be in all.")
    private int groups;

    @Override
    String order(Operator operator) {
        return operator.order("grow", Order.forGroups(groups));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return status.groups().size() > groups && status.groups().stream().allMatch(group -> group.leader() != 0);
    }

    @Override
    String conclusion(ClusterStatus status) {
        return "Every group has a leader.";
    }
}
