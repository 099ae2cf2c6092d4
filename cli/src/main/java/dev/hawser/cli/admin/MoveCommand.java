package dev.hawser.cli.admin;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.admin.ShareListing;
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
    void confirm(Operator operator) {
        for (ShareListing.Item item : operator.shares(share).shares()) {
            if (item.name().equals(share) && item.group() != group) {
                throw new IllegalStateException(
                        ("'%s' is in group %d. A move is called off if a heap becomes full, or if the share is"
                                        + " rewritten faster than it can be copied. The log of the target's leader says which.")
                                .formatted(share, item.group()));
            }
        }
    }

    @Override
    String conclusion(ClusterStatus status) {
        return "The move has ended.";
    }
}
