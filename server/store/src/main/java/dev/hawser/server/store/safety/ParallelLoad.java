package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.server.shares.ShareObjects;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Builds a group's state from the chunks of a checkpoint. Nearly all of those are objects, and shares have nothing in common, so helpers
 * load the shares while the caller reads on. One thread at a time may use it.
 */
public final class ParallelLoad {
    private final GroupState state;
    private final List<SharedTasks> helpers;
    private final long maxWaitingBytes;

    /** A share's chunks must be loaded in their order, so one helper has them all. */
    private final IntMap<SharedTasks> helperByShare = new IntMap<>();

    /** Takes a state that is empty, and how many bytes of chunks may wait for all helpers together. */
    public ParallelLoad(GroupState state, List<? extends Executor> helpers, long maxWaitingBytes) {
        this.state = state;
        this.helpers = helpers.stream().map(SharedTasks::new).toList();
        this.maxWaitingBytes = maxWaitingBytes;
    }

    public void add(byte[] chunk) {
        var in = new ByteReader(chunk);
        int id = GroupCheckpoint.readShare(in);
        if (id < 0) {
            GroupCheckpoint.load(state, chunk);
            return;
        }
        SharedTasks helper = helperByShare.get(id);
        if (helper == null) {
            helper = Collections.min(helpers, Comparator.comparingLong(SharedTasks::weight));
            helperByShare.put(id, helper);
        }
        ShareObjects share = state.shareToWrite(id);
        helper.add(chunk.length, () -> share.load(in));
        helper.askForHelp();
        helper.reduceTo(maxWaitingBytes / helpers.size());
    }

    /** Returns the state, once all chunks are in it. */
    public GroupState finish() {
        helpers.forEach(helper -> helper.reduceTo(0));
        return state;
    }
}
