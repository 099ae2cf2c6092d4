package dev.hawser.replication.replica;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds committed entries to the state machine. It runs outside the Raft library, which would swallow the machine's
 * exceptions, and in short slices, so that a long replay does not silence the replica. A follower takes no entries
 * while its queue is long.
 */
final class LogPlayer {
    private static final long ASK_AGAIN_MICROS = 1_000;
    private static final int LEAST_BACKLOG_ENTRIES = 16;

    private final Context context;
    private final StateMachine machine;
    private final Runnable tellFollowers;
    private final ArrayDeque<Entry> committed = new ArrayDeque<>();
    private final List<byte[]> parts = new ArrayList<>();
    private CheckpointHeader beforeCommand;
    private CheckpointHeader applied;
    private long appliedBytes;
    private long committedBytes;
    private @Nullable Position termOpening;
    private boolean leading;
    private boolean slicePosted;
    private long toldIndex;
    private long releasedIndex;
    private BooleanSupplier isReleased = () -> true;

    /** Takes a task that tells the followers how far the log is committed. */
    LogPlayer(Context context, StateMachine machine, CheckpointHeader base, Runnable tellFollowers) {
        this.tellFollowers = tellFollowers;
        this.context = context;
        this.machine = machine;
        this.beforeCommand = base;
        this.applied = base;
        releasedIndex = base.last().index();
    }

    long index() {
        return applied.last().index();
    }

    /** Describes the log through {@link #index}, which may lie within a command. */
    CheckpointHeader applied() {
        return applied;
    }

    Members members() {
        return applied.members();
    }

    /** Returns the size of all entries that it has applied. */
    long appliedBytes() {
        return appliedBytes;
    }

    boolean isLeading() {
        return leading;
    }

    /** Returns the index at which a checkpoint can be taken now. Half a command is not in the machine's state. */
    long checkpointIndex() {
        return checkpointHeader().last().index();
    }

    CheckpointHeader checkpointHeader() {
        return parts.isEmpty() ? applied : beforeCommand;
    }

    /** Tells whether the machine has applied the log through the index, and no longer needs it. If not, it must be asked again. */
    boolean releasesLog(long index) {
        if (index() >= index && releasedIndex < index) {
            releasedIndex = index();
            isReleased = machine.releaseLog();
        }
        return index() >= index && isReleased.getAsBoolean();
    }

    void add(Entry entry) {
        committed.add(entry);
        committedBytes += entry.sizeBytes();
    }

    /** Tells whether more waits to be applied than the heap has room for. What is left of a log of the given size at the start does not count. */
    boolean isFarBehind(long bytesAtStart) {
        long roomBytes = Math.max((long) LEAST_BACKLOG_ENTRIES * context.settings.entryBytes(), machine.roomForLog());
        return committedBytes - Math.max(appliedBytes, bytesAtStart) > roomBytes;
    }

    /** Tells the machine that it leads once the entry that opens this replica's term has been applied. */
    void leadFrom(Position opening) {
        termOpening = opening;
    }

    void follow() {
        termOpening = null;
        if (leading) {
            leading = false;
            if (context.isStopped()) {
                // The machine's own owner may be the one that is stopping the replica.
                context.loop.execute(machine::onFollow);
            } else {
                machine.onFollow();
            }
        }
    }

    void retire() {
        committed.clear();
    }

    void applySome() {
        if (committed.isEmpty() || slicePosted) {
            return;
        }
        long endMicros = context.loop.nowMicros() + context.settings.applySliceMicros();
        boolean mayApply;
        do {
            mayApply = machine.mayApply();
            if (!mayApply || pausesForFollowers(committed.element())) {
                break;
            }
            apply(committed.remove());
        } while (!committed.isEmpty() && context.loop.nowMicros() < endMicros);
        if (!committed.isEmpty()) {
            slicePosted = true;
            long pauseMicros = mayApply ? 1 : ASK_AGAIN_MICROS;
            // A timer, as a loop may run all posted tasks before it looks at its timers and connections.
            // It is set by a posted task, so that the messages which were posted before have left by then.
            context.loop.execute(
                    () -> context.loop.schedule(pauseMicros, () -> context.step(() -> slicePosted = false)));
        }
    }

    /**
     * A command of several parts takes long to apply, and a follower acknowledges nothing meanwhile. If it heard of the commit only
     * after the leader had finished, the group would stand still for twice that time. So the leader first lets the news out.
     */
    private boolean pausesForFollowers(Entry next) {
        boolean endsLongCommand = !parts.isEmpty() && next.operation() instanceof Operation.Part part && part.last();
        if (!leading || !endsLongCommand || toldIndex == next.index()) {
            return false;
        }
        toldIndex = next.index();
        tellFollowers.run();
        return true;
    }

    private void apply(Entry entry) {
        Position last = applied.last();
        invariant(entry.index() == last.index() + 1, "entry %s is applied after %s", entry.index(), last.index());
        if (entry.term() != last.term()) {
            parts.clear();
        }
        if (entry.operation() instanceof Operation.Part part && !part.last()) {
            beforeCommand = checkpointHeader();
        }
        applied = applied.after(entry);
        appliedBytes += entry.sizeBytes();
        if (entry.operation() instanceof Operation.Part part) {
            parts.add(part.bytes());
            if (part.last()) {
                machine.apply(entry.index(), takeCommand());
            }
        } else if (entry.position().equals(termOpening)) {
            leading = true;
            machine.onLead(entry.term());
        }
    }

    private byte[] takeCommand() {
        byte[] command = parts.get(0);
        if (parts.size() > 1) {
            var joined =
                    new ByteWriter(parts.stream().mapToInt(part -> part.length).sum());
            parts.forEach(joined::writeRaw);
            command = joined.toArray();
        }
        parts.clear();
        return command;
    }
}
