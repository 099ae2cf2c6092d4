package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.memory.Heap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Moves shares to the groups of their colocations. Only the directory's leader does this, on the control loop. */
public final class Gatherer {
    /** The shares that are moving take memory twice, and their groups are at work. */
    private static final int MAX_MOVING_SHARES = 8;

    /** A move may be called off for a passing fault, or for want of room that lasts. So the rest after it begins short, and doubles. */
    private static final int FIRST_REST_TICKS = 20;

    private static final int LONGEST_REST_TICKS = 600;

    /** The tick from which a stray may be moved, and how long it rests if that fails. */
    private record Due(long tick, int restTicks) {
        Due afterFailureAt(long now) {
            return new Due(now + restTicks, Math.min(2 * restTicks, LONGEST_REST_TICKS));
        }
    }

    private final Control control;
    private final SingleFlight submitting = new SingleFlight();

    private final Map<Integer, Due> dueByStray = new TreeMap<>();

    private @Nullable Directory seen;
    private long ticks;

    public Gatherer(Control control) {
        this.control = control;
    }

    public void tick(boolean leadsDirectory) {
        Directory directory = control.copy().latest();
        if (!leadsDirectory || directory == null || !directory.mayGather()) {
            seen = null;
            return;
        }
        ticks++;
        findStrays(directory);
        Shares shares = directory.shares();
        if (dueByStray.isEmpty()
                || control.paths().liveness().fullestHeap(Heap.Level.ROOMY).isAtLeast(Heap.Level.FULL)) {
            return;
        }
        List<Integer> next = dueByStray.entrySet().stream()
                .filter(stray -> stray.getValue().tick <= ticks && canMove(shares.get(stray.getKey()), directory))
                .limit(Math.max(0, MAX_MOVING_SHARES - shares.moving().size()))
                .map(Map.Entry::getKey)
                .toList();
        if (!next.isEmpty()) {
            submitting.run(answer -> control.client().submit(new Command.Gather(next), answer));
        }
    }

    /** Looks only at the shares that have changed, unless the rules have. */
    private void findStrays(Directory directory) {
        Directory before = seen;
        seen = directory;
        if (before == null
                || !before.colocations().equals(directory.colocations())
                || !before.indexes().equals(directory.indexes())
                || !before.layout().merges().equals(directory.layout().merges())) {
            dueByStray.clear();
            directory.colocations().membersIn(directory.shares()).forEach(share -> judge(share, directory));
        } else if (before.shares().revision() != directory.shares().revision()) {
            directory.shares().changedSince(before.shares().revision()).forEach(share -> {
                ShareEntry earlier = before.shares().get(share.id());
                boolean hasFailed = earlier != null
                        && earlier.moves() < share.moves()
                        && earlier.group() == share.group()
                        && (!earlier.isMoving() || earlier.movingTo() == directory.homeOf(share.name()));
                judge(share, directory);
                if (hasFailed) {
                    dueByStray.computeIfPresent(share.id(), (id, due) -> due.afterFailureAt(ticks));
                }
            });
            dueByStray.keySet().removeIf(directory.shares().deleted()::contains);
        }
    }

    private void judge(ShareEntry share, Directory directory) {
        if (directory.isStray(share)) {
            dueByStray.putIfAbsent(share.id(), new Due(ticks, FIRST_REST_TICKS));
        } else {
            dueByStray.remove(share.id());
        }
    }

    private boolean canMove(@Nullable ShareEntry share, Directory directory) {
        return share != null && !share.isMoving() && commits(share.group()) && commits(directory.homeOf(share.name()));
    }

    private boolean commits(int group) {
        return control.paths().leaders().group(group).isCommitting();
    }
}
