package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        header = "Move a share to another group, while it is in use.",
        description =
                "Its writers pause for a moment, and its subscribers keep their copies. Moving a share to the group that it is"
                        + " leaving calls the move off.")
public final class MoveCommand extends ChangeCommand {
    @Parameters(index = "0", paramLabel = "SHARE", description = "The share's name.")
    private String share = "";

    @Parameters(index = "1", paramLabel = "GROUP", description = "The group's number, as 'hawser status' shows it.")
    private int group;

    @Override
    String order(Operator operator) {
        return operator.order("move", Order.forMove(share, group));
    }

    @Override
    boolean isFinished(ClusterStatus status) {
        return status.movingShares().stream().noneMatch(move -> move.share().equals(share));
    }

    @Override
    String conclusion(ClusterStatus status) {
        return "The move has ended.";
    }
}
