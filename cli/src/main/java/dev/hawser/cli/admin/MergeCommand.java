package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "merge",
        header = "Merge all data groups into one, while the cluster serves.",
        description =
                "The servers of group 1 need room for all data. The merge goes on after any crash, and this command can be repeated to wait for it.")
public final class MergeCommand extends ChangeCommand {
    @Option(
            names = "--call-off",
            description = "Stop a merge that is still moving shares. Those that have moved stay in group 1.")
    private boolean callOff;

    @Override
    String order(Operator operator) {
        return operator.order(callOff ? "call-off-merge" : "merge", Order.forGroups(1));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return status.merge() == null
                && (callOff || (status.groups().size() == 2 && !status.history().merging()));
    }

    @Override
    String conclusion(ClusterStatus status) {
        return callOff
                ? "Moves that have begun will finish."
                : "All shares are in group 1, and the other groups are retired.";
    }
}
