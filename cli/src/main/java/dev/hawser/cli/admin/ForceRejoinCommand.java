package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "force-rejoin",
        header = "Make a group go on without replicas that are gone for good. THIS CAN LOSE CONFIRMED COMMITS.",
        description =
                "Replicas that have restarted wait until they know that they have missed nothing. This tells them to"
                        + " stop waiting. It is a last resort: read docs/operations.md first.")
public final class ForceRejoinCommand extends ChangeCommand {
    @Option(names = "--group", paramLabel = "N", description = "The group. Without it: every group that has no leader.")
    private @Nullable Integer group;

    @Option(names = "--accept-data-loss", description = "Required, to show that you mean it.")
    private boolean accepted;

    @Override
    String order(Operator operator) {
        if (!accepted) {
            throw new IllegalArgumentException(
                    "This can lose confirmed commits. If the missing servers can be started, start them."
                            + " If not, add --accept-data-loss.");
        }
        return operator.order("force-rejoin", Order.forGroup(group));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return status.groups().stream()
                .filter(each -> group == null || each.group() == group)
                .allMatch(status::serves);
    }

    @Override
    String conclusion(ClusterStatus status) {
        return "The groups have leaders again. Restart the applications that are closed. A missing server may have the only"
                + " copies of other groups, so empty no data folder before you have saved it and 'hawser status' shows a leader for every group.";
    }
}
