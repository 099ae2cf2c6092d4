package dev.hawser.server.meters;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Times the stages that a sample of transactions go through in one lane or one leader. It belongs to that loop.
 *
 * <p>A probe says which stage a transaction enters, and that ends the stage before. So the code that is traced keeps no times, and
 * only durations on one machine's clock are ever reported. The sample goes by the id, so all servers follow the same transactions.
 */
public final class Trace {
    /** The label of the stages of an attempt that had no turn. Only a request for a turn brings its label to the servers. */
    public static final String NO_TURN = "noTurn";

    private static final int ONE_IN = 8;
    private static final int SLOTS = 4_096;

    /** What a transaction is waiting for. */
    public enum Stage {
        /** For every group to say that its turn has come. */
        GATEWAY_TURN,
        /** For the frame that must reach the process ahead of the grant. */
        GATEWAY_FRAME,
        /** From the grant, for the process's attempt. */
        GATEWAY_HOLDER,
        /** From the attempt's arrival, for the votes that make its verdict. */
        GATEWAY_VOTES,
        /** In the queue for its turn. */
        LEADER_TURN,
        /** From the grant, for the holder's attempt. With the next three, this makes up a handoff. */
        LEADER_HOLDER,
        /** From the attempt's arrival, for marks, older turns or other groups' votes. */
        LEADER_ADMISSION,
        /** For its batch to be proposed. */
        LEADER_BATCH,
        /** For its batch to be durable on a majority, applied and fed to the gateways. */
        LEADER_LOG
    }

    private record Open(TxId id, String label, Stage stage, long sinceMicros) {}

    private final Loop loop;
    private final Meters meters;

    /** Two transactions rarely meet in a slot, and then one loses a sample. Nothing has to clean up after one that is abandoned. */
    private final @Nullable Open[] slots = new Open[SLOTS];

    public Trace(Loop loop, Meters meters) {
        this.loop = loop;
        this.meters = meters;
    }

    /** Enters a stage, and keeps the label that the transaction has. */
    public void enter(TxId id, Stage stage) {
        pass(id, stage, null);
    }

    public void enter(TxId id, Stage stage, String label) {
        pass(id, stage, label);
    }

    /** Ends the transaction's stage, and begins no other. */
    public void leave(TxId id) {
        pass(id, null, null);
    }

    /** Tells whether an attempt of a bundle is in the sample. Those are so many that an eighth of the usual sample is enough. */
    public static boolean follows(long origin, long birth) {
        return hashOf(origin, birth) % (ONE_IN * ONE_IN) == 0;
    }

    /** Takes a stage that the caller has timed, of a transaction in the sample that had no turn. */
    public void time(Stage stage, long micros) {
        meters.time(stage, NO_TURN, micros);
    }

    /** Births follow a clock, so their low bits are not evenly spread until they have been mixed. */
    private static int hashOf(long origin, long birth) {
        return (int) (((origin + birth) * 0x9E3779B97F4A7C15L) >>> 40);
    }

    private void pass(TxId id, @Nullable Stage next, @Nullable String newLabel) {
        int hash = hashOf(id.origin(), id.birth());
        if (hash % ONE_IN != 0) {
            return;
        }
        int slot = hash / ONE_IN % SLOTS;
        long nowMicros = loop.nowMicros();
        Open open = slots[slot];
        String label = NO_TURN;
        if (open != null && open.id.equals(id)) {
            label = open.label;
            meters.time(open.stage, label, nowMicros - open.sinceMicros);
            slots[slot] = null;
        }
        if (next != null) {
            slots[slot] = new Open(id, newLabel == null ? label : newLabel, next, nowMicros);
        }
    }
}
