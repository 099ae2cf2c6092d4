package dev.hawser.server.store.safety;

import dev.hawser.replication.StateMachine;
import dev.hawser.replication.offline.SealedLog;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.store.history.OfflineHistory;
import dev.hawser.server.store.history.Recorder;
import dev.hawser.server.store.log.Command;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** A data group's state during a recovery. It is replayed, reconciled with the other groups, and written as a checkpoint. */
public final class OfflineGroup implements SealedLog.Player {
    private static final int CHUNK_BYTES = 1 << 20;

    final int number;
    final GroupState state;
    private final long committedIndex;
    private final OfflineHistory history;
    private long recordedAfter = -1;
    private long completeThrough = -1;
    private boolean mayHaveGoneOn;

    /** The partners' words on which commits were forgotten before the replay began. */
    List<Decided> wordsInCheckpoint;

    /** Takes the index up to which the log that will be replayed is known to be committed. */
    public OfflineGroup(int number, long bornAfter, long committedIndex, OfflineHistory history) {
        this(number, new GroupState(bornAfter), committedIndex, history);
    }

    private OfflineGroup(int number, GroupState state, long committedIndex, OfflineHistory history) {
        this.history = history;
        this.number = number;
        this.state = state;
        this.committedIndex = committedIndex;
        state.ledger.keepSharedCommits();
        wordsInCheckpoint = List.copyOf(state.ledger.partnersWords());
    }

    /**
     * Returns those of the retired groups whose final states this one has, by number. It drops all other final states, as their groups
     * go on in the new cluster, and end again there.
     */
    public Map<Integer, OfflineGroup> keepRetiredGroups(IntPredicate isRetired) {
        state.retiredGroups.arriving.clear();
        state.retiredGroups.whole.keySet().removeIf(group -> !isRetired.test(group));
        Map<Integer, OfflineGroup> kept = new TreeMap<>();
        state.retiredGroups.whole.forEach(
                (group, its) -> kept.put(group, new OfflineGroup(group, its, its.index, history)));
        return kept;
    }

    @Override
    public void restore(byte[] chunk) {
        GroupCheckpoint.load(state, chunk);
        wordsInCheckpoint = List.copyOf(state.ledger.partnersWords());
    }

    @Override
    public void apply(long index, byte[] command) {
        if (index > committedIndex) {
            completeThrough = completeThrough();
        }
        if (!state.isFinal) {
            beginRecording();
            Applier.apply(state, index, command);
        }
    }

    /** Only the whole checkpoint says whether the group has a history yet. */
    private void beginRecording() {
        if (recordedAfter < 0) {
            recordedAfter = state.index;
            state.recordWith(history.recorderOf(number));
        }
    }

    /** Returns the index of the last batch whose history only the stores' files have. */
    public long recordedAfter() {
        return recordedAfter < 0 ? state.index : recordedAfter;
    }

    /** Returns the time of its earliest consumer, or the highest of all. */
    public long unreadAfter() {
        return state.consumers.all().stream()
                .mapToLong(consumer -> Math.max(0, consumer.position().wholeTime()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Leaves a batch out of the history, so that a consumer gets all up to the time, and is then told that it may have missed commits. */
    public void leaveGapAfter(long time) {
        log(time, List.of());
        state.recordWith(new Recorder());
        log(time + 1, List.of());
    }

    /**
     * Returns a time up to which it has every commit that the group ever made. Its tail does not count, as that may be a deposed
     * leader's, and have later times than what the group went on with.
     */
    public long completeThrough() {
        return completeThrough >= 0 ? completeThrough : state.settled();
    }

    /** Notes that it may have gone on after a loss, so that no time in its log says what it has. */
    public void distrustTimes() {
        completeThrough = 0;
        mayHaveGoneOn = true;
    }

    /** Tells whether a share that has left it may have done so after a loss. */
    boolean mayHaveGoneOn() {
        return mayHaveGoneOn;
    }

    /** Tells whether its last leader is the one that was seen, so that it has logged nothing since that history. */
    public boolean endsInEraOf(Progress seen) {
        return state.eras().at(state.index) == seen.bookmark().era();
    }

    /** Returns the highest time that it has given out, proposed or learned. */
    public long highestTime() {
        return state.highestTime();
    }

    /** See {@link GroupState#hasLost}. */
    public boolean hasLost(Progress seen) {
        return state.hasLost(seen);
    }

    /** Returns the index of the last batch, which includes those of the recovery. */
    public long index() {
        return state.index;
    }

    public long objectCount() {
        return state.objectCount();
    }

    /** Applies commands as if the group had logged them next, unless it is retired. */
    void log(List<Command> commands) {
        if (!state.isFinal) {
            log(state.last, commands);
        }
    }

    private void log(long stamp, List<Command> commands) {
        completeThrough = completeThrough();
        beginRecording();
        state.objects.beginBatch(state.index, state.last, state.index + 1, history.timeOfDayMicros());
        var applier = new Applier(state, state.index + 1, stamp);
        commands.forEach(applier::apply);
        applier.finish(List.of());
    }

    /**
     * Moves on to the new cluster's time. It comes before any other change, as the last leader has pledged times beyond its log, and
     * a process whose view is there would miss an entry below it.
     */
    public void leapTo(long startTime) {
        state.isFinal = false;
        // A group that was just added has missed no commit, but a history that began after the leap would say so.
        log(startTime, state.index == 0 ? List.of(new Command.BeginHistory()) : List.of());
    }

    /** Readies it for a cluster with so many data groups. Nothing may be undecided any more. */
    public void begin(int groupCount) {
        // The directory may have lost groups and versions that these name. No ticket to delete a share outlives the
        // leap of time.
        state.highestPartner = Math.min(state.highestPartner, groupCount);
        state.deletionVersion = 0;
        // The new cluster numbers its sets of stores afresh.
        state.storeSetVersion = 0;
        state.ledger.forgetPartnersWords();
        state.pastForces.finish();
    }

    public StateMachine.Checkpoint checkpoint() {
        return new GroupCheckpoint(state, CHUNK_BYTES);
    }
}
