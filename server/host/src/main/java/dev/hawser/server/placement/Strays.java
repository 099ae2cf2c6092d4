package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.memory.Heap;

/**
 * Moves the shares of a unique index back to its group, after a recovery that has lost their moves. Only the directory's leader does this,
 * on the control loop.
 */
public final class Strays {
    private static final int MAX_MOVING_SHARES = 64;

    /** A search walks through the shares of all unique indexes, and hardly ever finds one. */
    private static final int REST_TICKS = 20;

    private final Control control;
    private final SingleFlight submitting = new SingleFlight();
    private int restTicks;

    public Strays(Control control) {
        this.control = control;
    }

    public void tick(boolean leadsDirectory) {
        Directory directory = control.copy().latest();
        if (leadsDirectory && directory != null && --restTicks < 0) {
            restTicks = REST_TICKS;
            moveNext(directory);
        }
    }

    private void moveNext(Directory directory) {
        if (directory.shares().moving().size() >= MAX_MOVING_SHARES
                || control.paths().liveness().fullestHeap(Heap.Level.ROOMY).isAtLeast(Heap.Level.FULL)) {
            return;
        }
        for (IndexEntry index : directory.indexes().all()) {
            for (ShareEntry share : index.straysAmong(directory.shares())) {
                if (!share.isMoving() && !share.deleting()) {
                    var move = new Command.MoveShare(share.id(), share.group(), index.home());
                    submitting.run(answer -> control.client().submit(move, answer), this::moveNext);
                    return;
                }
            }
        }
    }
}
