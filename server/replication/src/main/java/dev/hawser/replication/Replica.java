package dev.hawser.replication;

import dev.hawser.replication.log.Position;
import java.util.List;

/** This server's copy of one group's log. All methods are called on the replica's loop. */
public interface Replica {
    /** The largest command that {@link #propose} takes. */
    int MAX_COMMAND_BYTES = 48 << 20;

    /**
     * Appends a command, between {@link StateMachine#onLead} and {@link StateMachine#onFollow}. Either the command is
     * applied or {@code onFollow} is called, and neither within this call. The caller bounds what it has in flight.
     */
    void propose(byte[] command);

    /** Tells whether a leader's log is getting on just now, though perhaps only within one large command. */
    boolean isAdvancing();

    /** Returns the time of the loop before which a leader appends nothing, as it slows its log for a follower. It is usually past. */
    long restsUntilMicros();

    /** How soon followers know of a commit. All but the first cost a message to each, and pay while they serve gateways. */
    enum Notices {
        /** With the next append, or after {@link ReplicationSettings#commitNoticeMicros}. */
        LATER,
        /** One hop after the leader. */
        AT_ONCE,
        /**
         * One hop before the leader, wherever its disk and one other are a majority, and otherwise {@link #AT_ONCE}. All servers must
         * speak version 11.
         */
        AHEAD
    }

    /** Says how a leader tells its followers of commits, for the rest of its term. */
    void announceCommits(Notices notices);

    /** Names the voters that should stand after the others. If the replicas disagree about that, an election may only take longer. */
    void rankLast(List<Integer> voters);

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
     * @param watermark how far the group's log is known to be committed
     */
    void learn(Position watermark);

    /**
     * Says that the group lacks commits which it had confirmed. All replicas then count as incomplete, elect nobody, and keep their files.
     * The machine hears nothing within the call.
     */
    void stopFork(String witness);

    /** Returns the end of its log. */
    Position last();

    /** Lets it vote without waiting for the others. The caller must know that this server has never run the replica before. */
    void voteAsFounder();

    ReplicaStatus status();

    /** Returns the last entry that this server's files are known to hold, or to have held, as committed. */
    Position committed();

    /** Tells whether it has applied this very entry. One that is too old to tell is taken to be the same. */
    boolean hasApplied(Position entry);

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
