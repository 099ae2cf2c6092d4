package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.replication.offline.SealedLog;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;

/** The eras of a sealed log, which tell how far it is of the same history as another. It loads no objects. */
public final class OfflineEras implements SealedLog.Player {
    private static final long UNKNOWN_ERA = 0;

    private final GroupState state = new GroupState(0);

    @Override
    public void restore(byte[] chunk) {
        if (GroupCheckpoint.isHeader(chunk)) {
            GroupCheckpoint.load(state, chunk);
        }
    }

    @Override
    public void apply(long index, byte[] batch) {
        if (LoggedAttempts.areIn(batch)) {
            // These are older than any history.
            if (state.eras.at(state.index) != UNKNOWN_ERA) {
                state.beginEra(UNKNOWN_ERA);
            }
        } else if (Batch.Header.read(new ByteReader(batch)).number() == 1) {
            state.beginEra(Batch.decode(batch).effects().stream()
                    .filter(Command.BeginEra.class::isInstance)
                    .mapToLong(era -> ((Command.BeginEra) era).id())
                    .findFirst()
                    .orElse(UNKNOWN_ERA));
        }
        state.index = index;
    }

    /** Returns the index of the last batch. */
    public long index() {
        return state.index;
    }

    /** Returns the index of the last batch that both logs are sure to have, or 0. */
    public long agreeThrough(OfflineEras other) {
        return agreeThrough(other.state);
    }

    public long agreeThrough(OfflineGroup group) {
        return agreeThrough(group.state);
    }

    private long agreeThrough(GroupState other) {
        return state.eras.agreeThrough(state.index, other.eras, other.index);
    }
}
