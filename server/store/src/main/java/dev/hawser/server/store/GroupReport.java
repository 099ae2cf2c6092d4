package dev.hawser.server.store;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.directory.ReadOnly;
import java.util.List;
import java.util.Objects;

/**
 * What one replica can tell an operator of its group.
 *
 * @param indexesOrderedAt names the last order about indexes that its log has
 * @param hasPrepared whether any attempt is undecided, however young
 * @param commits the commits that this server has applied since it started
 * @param denials the noes that this server has applied since it started
 * @param undecided the attempts that have been in doubt for a noticeable time, oldest first, up to a limit
 * @param hottest known to the leader only
 * @param slowHolders likewise
 * @param lostShares the shares whose moves its log has lost, likewise
 * @param duplicatedIndexes the unique indexes in which several entries have one value. A server of 0.5.0 sends no such list
 */
public record GroupReport(
        long last,
        long closed,
        ReadOnly readOnly,
        long indexesOrderedAt,
        boolean hasPrepared,
        int shares,
        long objects,
        long commits,
        long denials,
        List<InDoubt> undecided,
        List<HotObject> hottest,
        List<SlowHolder> slowHolders,
        List<Integer> lostShares,
        List<String> duplicatedIndexes) {
    public GroupReport {
        duplicatedIndexes = Objects.requireNonNullElse(duplicatedIndexes, List.of());
    }

    /** An attempt that waits for the votes of other groups. */
    public record InDoubt(TxId id, List<Integer> groups, long ageMicros, boolean parked) {}

    /** An object that transactions have lately lost on, with the label of one of them. */
    public record HotObject(int share, Key key, long losses, String label) {}

    /** A turn that keeps quicker transactions from an object, or has just done so, and the gateway of its process. */
    public record SlowHolder(int share, Key key, String label, int gateway, long heldMicros) {}
}
