package dev.hawser.server.store.history;

import dev.hawser.replication.StateMachine;
import dev.hawser.server.directory.Layout;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a replica has of the server's {@link HistoryService}. */
public interface ReplicaHistory {
    /** Takes the consumers of a new state, and returns the recorder for that state. */
    Recorder attach(Consumers ofState);

    /** Tells whether the replica may apply another batch. If not, it must ask again soon. */
    boolean mayBeginBatch();

    /** Tells whether it has so little disk that it must have been shown all earlier batches before it is asked about the next. */
    boolean isShortOfRoom();

    /** Starts to make all that has been recorded durable. The result tells any thread whether it is, but for what a full disk could not take. */
    BooleanSupplier sync();

    /** Has this server keep the history of a group that has been merged into this one, and ended at that index and time. */
    void takeOver(int retiredGroup, long index, long last);

    /** Tells whether the stores that the layout wants for the group may still lack some history, and hurries the fetching of that. */
    boolean awaitsOthers(Layout layout);

    void close();

    /** Returns a checkpoint that replaces the log only once the history has what is in that. */
    default StateMachine.Checkpoint guard(StateMachine.Checkpoint checkpoint) {
        BooleanSupplier isSynced = sync();
        return new StateMachine.Checkpoint() {
            @Override
            public byte @Nullable [] nextChunk() {
                return checkpoint.nextChunk();
            }

            @Override
            public boolean needsLog() {
                return !isSynced.getAsBoolean();
            }
        };
    }
}
