package dev.hawser.replication;

import dev.hawser.replication.log.Gaps;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Reach;
import java.util.List;

/** This server's copy of one group's log. All methods are called on the replica's loop. */
public interface Replica {
    /** The largest command that {@link #propose} takes. */
    int MAX_COMMAND_BYTES = 48 << 20;

    /** A forced group goes on at least so many terms beyond the end of its log. One that is never forced takes long to get so far. */
    int TELLING_TERMS = 1_000;

    /**
     * Appends a command, between {@link StateMachine#onLead} and {@link StateMachine#onFollow}. Either the command is
     * applied or {@code onFollow} is called, and neither within this call. The caller bounds what it has in flight.
     */
    void propose(byte[] command);

    /** Asks a leader to pass leadership on. It does nothing unless that replica is a voter and has caught up. */
    void handOver(int server);

    /**
     * Asks a leader for the next safe step towards having exactly these voters: a newcomer first catches up without a
     * vote. The caller repeats it until {@link #status} shows the result.
     */
    void moveTowards(List<Integer> voters);

    /**
     * Says what the directory has on this group, by a version that is no older than this replica's start. A rejoining
     * replica neither votes nor stands until it has been told, as its disk may be from a time when the group had other
     * voters. The caller repeats it with later versions.
     *
     * @param floor how far the group's log is known to be committed
     * @param wanted the servers that should be the voters
     * @param holders the servers that run a replica
     */
    void learn(Position floor, List<Integer> wanted, List<Integer> holders);

    /**
     * An operator's order to vote again without the proof that nothing was lost. It can lose confirmed commits.
     *
     * @param surveyed the furthest {@link #reach} of the running replicas, as they reported it before the order was given. A run of this
     *     server that is admitted beyond that replaces this one, and no run counts here that one of those logs has replaced.
     * @param floor how far the directory or a surveyed replica knew the log to be committed. The order lowers that only as far as the best surveyed log needs.
     */
    void forceRejoin(Reach surveyed, Position floor);

    /**
     * Returns what this replica adds to the floor of an order: all that it holds and knows to be committed, as the directory's floor lacks a
     * move that has not settled.
     */
    default Position floorForForce() {
        return committed().min(reach().last());
    }

    /**
     * Says that the leader of this term lacks commits which the group had confirmed. All replicas then count as incomplete, and keep their
     * files, until an operator forces the group. The machine hears nothing within the call.
     */
    void stopFork(int term);

    /** Returns how far its log reaches. */
    Reach reach();

    /** Returns what forces have made its log skip. It knows of none while it is still reading its checkpoint. */
    Gaps gaps();

    /** Lets it vote without waiting for the others. The caller must know that this server has never run the replica before. */
    void voteAsFounder();

    ReplicaStatus status();

    /** Returns the last entry that this server's files are known to hold, or to have held, as committed. */
    Position committed();

    /** Tells whether it has applied this very entry. One that is too old to tell is taken to be the same. */
    boolean hasApplied(Position entry);

    /** Tells whether it leads, and would have a majority with none but these servers. */
    boolean isFollowedAmong(List<Integer> servers);

    /**
     * Tells a leader whether it must wait, as a force has made its log go on without the floor, which one of these servers may have.
     * It asks them if they are not all its voters, and gives those that are silent a few election timeouts. The caller repeats it.
     */
    boolean awaitsHolders(Position floor, List<Integer> holders);

    /**
     * Names the directory's floor of a group that has moved. While the replica holds that entry, it ignores for some seconds a forced
     * candidate, and a forced leader that lacks its commits. An order to force this replica that knew of the floor ends that. The caller repeats
     * it with later floors.
     */
    void defend(Position floor);

    /** Tells whether it {@linkplain #defend ignores} a force, and has yet to hear that the directory has been read since that began. */
    boolean defendsUntilDirectoryIsRead();

    /** Says that the directory has just been read, so that the forced replicas can read it too. The seconds of a defence count from then. */
    void noteDirectoryRead();

    /** Tells whether the group was seen, in this run or an earlier one, to have gone on without commits that are here. */
    boolean isOutlived();

    /**
     * Tells whether one of these servers has said that the group has all that is committed here, and asks them if not. The
     * caller repeats it. If one says that the group has not, this replica {@linkplain #isOutlived is outlived}.
     */
    boolean isKeptBy(List<Integer> holders);

    /** Stops the replica until the server's next start, and keeps its files. */
    void stop();

    /** Stops the replica, and removes its data from this server. */
    void discard();
}
