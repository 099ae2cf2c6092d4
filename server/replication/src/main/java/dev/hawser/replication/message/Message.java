package dev.hawser.replication.message;

import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import java.util.List;

/** The body of an {@link Envelope}. */
public sealed interface Message {
    /** Entries for a follower. The answer, an {@link Ack} or a {@link Mismatch}, repeats the sequence. */
    record Append(long sequence, Position previous, long commitIndex, List<Entry> entries) implements Message {}

    /** Says that the log up to the index matches the leader's and is durable. */
    record Ack(long sequence, long index) implements Message {}

    /** Says that the logs differ, and gives the last entry at which they might agree. */
    record Mismatch(long sequence, Position hint) implements Message {}

    /** Says that the leader lives, and that the entry is committed. */
    record Beat(Position committed, boolean wantsAnswer) implements Message {}

    /** Answers a beat, or a leader of an old term, without waiting for the disk. It vouches for no entry. */
    record Alive() implements Message {}

    /** Asks for a vote. The answer repeats the round, which is random, so no old answer is taken for a new one. */
    record VoteRequest(long round, Ballot ballot, Position last) implements Message {}

    record Vote(long round, boolean granted) implements Message {}

    /** Asks a follower whose log ends here to stand for election at once. */
    record TakeOver(Position last) implements Message {}

    /** Lets one incarnation of a rejoining replica vote again, once it has applied the entry. */
    record Readmit(long incarnation, long index) implements Message {}

    /** Takes the place of an {@link Append} when the entries that a follower needs are gone. */
    record Offer(long sequence, Position last, long sizeBytes, long commitIndex) implements Message {}

    /** Asks for bytes of the offered checkpoint. */
    record Fetch(long index, long offset, int length) implements Message {}

    record Piece(long index, long offset, byte[] bytes) implements Message {}

    /** Says that the offered checkpoint failed its checks, so the leader should write a new one. */
    record Spoiled(long index) implements Message {}

    /** The kinds of voting. */
    enum Ballot {
        /** Raft's pre-vote: would you vote for me in the next term? It changes nothing. */
        POLL,
        ELECTION,
        /** An election that the leader asked for, so that its followers need not be loyal to it. */
        HANDOVER
    }
}
