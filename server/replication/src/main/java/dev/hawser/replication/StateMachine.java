package dev.hawser.replication;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a {@link Replica} keeps up to date. All methods are called on the replica's loop, unless they say otherwise. */
public interface StateMachine {
    /**
     * Applies a command that is durable on a majority. Every replica gets the same commands with the same indexes,
     * which rise but may skip.
     */
    void apply(long index, byte[] command);

    /** Tells whether it can take another command now. If not, the commands wait in the log, and it is soon asked again. */
    default boolean mayApply() {
        return true;
    }

    /** Returns about how many bytes of its state it has dropped so far by commands that were far smaller. A checkpoint frees them on the disk. */
    default long droppedBytes() {
        return 0;
    }

    /** Returns how much of the heap its log may take. It is checkpointed sooner if that is less than the settings allow. */
    default long roomForLog() {
        return Long.MAX_VALUE;
    }

    /** Returns by how much its log may grow beyond its usual length while a follower fetches a checkpoint. */
    default long roomForLongerLog() {
        return Long.MAX_VALUE;
    }

    /** Hears how long its log has grown since the newest checkpoint. */
    default void onLogLength(long bytes) {}

    /** Tells whether {@link #checkpoint} would be quick now. If not, one that is not urgent is put off. */
    default boolean mayCheckpoint() {
        return true;
    }

    /** Freezes the state cheaply. The checkpoint is then read on another loop while commands go on being applied. */
    Checkpoint checkpoint();

    /**
     * Hears that another replica's checkpoint is to replace the log, and starts to save whatever it has so far left to a replay. The result
     * tells whether that is done.
     */
    default BooleanSupplier releaseLog() {
        return () -> true;
    }

    /** Starts building a state from a checkpoint, beside the current one. */
    Restore restore();

    /**
     * This replica leads, and has applied everything that earlier leaders committed. Until {@link #onFollow}, the only
     * commands applied are those that it proposes, in their order, with none left out.
     */
    void onLead(int term);

    /** This replica no longer leads. What it proposed may or may not be applied later. */
    void onFollow();

    /** A frozen state, read once. */
    interface Checkpoint {
        /** Returns the next chunk, of about a megabyte, or null at the end. Called on a background loop. */
        byte @Nullable [] nextChunk();

        /** Tells whether a restart would still need the log before it. It does not count until then. Called on a background loop. */
        default boolean needsLog() {
            return false;
        }
    }

    /** A state being built. If it is abandoned, the current state stays. */
    interface Restore {
        /** Takes the checkpoint's chunks in order. Called on a background loop. */
        void accept(byte[] chunk);

        /** Replaces the current state with the one built, which is as of the index. */
        void install(long index);
    }
}
