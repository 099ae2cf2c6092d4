package dev.hawser.server.placement;

import dev.hawser.server.directory.Command.MergeStep;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.memory.Heap;
import java.util.List;

/**
 * Moves all shares to the survivor of a merge. Only the directory's leader does this, and it keeps nothing, so the next one just goes on.
 * It runs on the control loop.
 *
 * <p>It empties one group at a time. A moving share takes memory in both groups, so that bounds the room that a merge needs, and the
 * survivor is sent copies no faster than one group gives them out.
 */
public final class Merger {
    /** A move takes a few ticks however small its share is, and adds one piece at a time to the survivor's batches. */
    private static final int MAX_MOVING_SHARES = 64;

    private final Control control;
    private final SingleFlight submitting = new SingleFlight();

    public Merger(Control control) {
        this.control = control;
    }

    public void tick(boolean leadsDirectory) {
        Directory directory = control.copy().latest();
        if (!leadsDirectory || directory == null || directory.layout().merges().phase() != Merges.Phase.MOVING_SHARES) {
            return;
        }
        Shares shares = directory.shares();
        int source = shares.stream()
                .mapToInt(ShareEntry::group)
                .filter(group -> group != Merges.SURVIVOR)
                .min()
                .orElse(0);
        List<Integer> next = shares.stream()
                .filter(share -> share.group() == source && !share.isMoving() && !share.deleting())
                .limit(Math.max(0, MAX_MOVING_SHARES - shares.moving().size()))
                .map(ShareEntry::id)
                .toList();
        if (source == 0 && shares.moving().isEmpty()) {
            submit(new MergeStep.EndGroups());
        } else if (!next.isEmpty()
                && !control.paths().liveness().fullestHeap(Heap.Level.ROOMY).isAtLeast(Heap.Level.FULL)
                && new Rooms(directory.layout(), control.paths()).obstacleToMerge() == null) {
            submit(new MergeStep.MoveShares(next));
        }
    }

    private void submit(MergeStep command) {
        submitting.run(answer -> control.client().submit(command, answer));
    }
}
