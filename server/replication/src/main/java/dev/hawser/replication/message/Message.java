package dev.hawser.replication.message;

import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Terms;
import java.util.List;

/** The body of an {@link Envelope}. */
public sealed interface Message {
    /** Entries for a follower. The answer, an {@link Ack} or a {@link Mismatch}, repeats the sequence. */
    record Append(long sequence, Position previous, long commitIndex, List<Entry> entries) implements Message {
        /** Returns the slice that ends at the index or before it. */
        public Append upTo(long index) {
            long count = Math.max(index - previous.index(), 0);
            return count >= entries.size()
                    ? this
                    : new Append(sequence, previous, commitIndex, entries.subList(0, (int) count));
        }
    }

    /** Says that the log up to the index matches the leader's and is durable. */
    record Ack(long sequence, long index) implements Message {}

    /** Says that the log does not match the leader's at the index that a request began after, and where it ends. */
    record Mismatch(long sequence, long previousIndex, long lastIndex) implements Message {}

    /**
     * An {@link Append} without entries. It says that the leader lives, and how far the log is committed.
     *
     * @param openingIndex the first entry of the leader's term
     */
    record Beat(long sequence, Position previous, long commitIndex, long openingIndex, boolean wantsAnswer)
            implements Message {
        public Append asAppend() {
            return new Append(sequence, previous, commitIndex, List.of());
        }
    }

    /**
     * A leader's word that its log is durable up to the index, and that it would commit so far on an acknowledgement from this one
     * incarnation. It is sent from version 11 of the cluster.
     */
    record Synced(long incarnation, long index) implements Message {}

    /** Says that a replica lives and what its term is, without waiting for the disk. The library never sees it. */
    record Alive() implements Message {}

    /** Asks for a vote. The answer repeats the nonce, which is random, so no old answer is taken for a new one. */
    record VoteRequest(long nonce, Ballot ballot, Position last) implements Message {}

    record Vote(long nonce, int term, boolean granted) implements Message {}

    /** Neither a vote nor a refusal. It counts towards an election in which all must agree, and the library never sees it. */
    record Abstention(long nonce) implements Message {}

    /** Asks a follower whose log ends here to stand for election at once. */
    record TakeOver(Position last) implements Message {}

    /** Lets one incarnation of a rejoining replica vote again, once it has applied the entry. */
    record Readmit(long incarnation, long index) implements Message {}

    /** Tells an incarnation that the log has admitted a later one of its server, so that it must rejoin. */
    record Replaced(long incarnation) implements Message {}

    /** Says that the group was found to lack confirmed commits, so that it must stop. */
    record Forked(String witness) implements Message {}

    /** Asks, for a replica that has left, whether the group still has the last entry that it knows to be committed. */
    record Compare(Position committed) implements Message {}

    record Compared(Position committed, boolean isKept) implements Message {}

    /** Takes the place of an {@link Append} when the entries that a follower needs are gone. */
    record Offer(Beat beat, Position last, Terms terms, long sizeBytes, long commitIndex) implements Message {}

    /** Asks for bytes of the offered checkpoint. */
    record Fetch(long index, long offset, int length) implements Message {}

    record Piece(long index, long offset, byte[] bytes) implements Message {}

    /** Says that the offered checkpoint failed its checks, so the leader should write a new one. */
    record Spoiled(long index) implements Message {}

    /** Asks a follower to try whether it can send {@link Ballast} to the other voters in so little time. The nonce is random. */
    record Trial(long nonce, long withinMicros) implements Message {}

    /** Bytes that mean nothing. Only the time that they take counts. */
    record Ballast(long nonce, int piece, byte[] bytes) implements Message {}

    record GotBallast(long nonce, int piece) implements Message {}

    /** Answers a {@link Trial}, if the follower was quick enough. */
    record Passed(long nonce) implements Message {}

    /** Tells one incarnation of a trustee that the sender has stopped on purpose, and promises nothing more. */
    record Stopped(long trusteesIncarnation) implements Message {}

    record StopNoted(long stoppedIncarnation) implements Message {}

    /** Asks a trustee for the credential of the incarnation whose token the sender has found on its disk. */
    record Resume(long stoppedIncarnation) implements Message {}

    /** Answers a {@link Resume}. A refusal has {@link Credential#REJOINING}. */
    record Resumed(long incarnation, Credential credential) implements Message {}

    /** An encoded {@link Envelope} that comes by way of a third server. */
    record Relayed(int sender, byte[] envelope) implements Message {}

    /** The kinds of voting. */
    enum Ballot {
        /** Raft's pre-vote: would you vote for me in the next term? It changes nothing. */
        PRE_VOTE,
        ELECTION,
        /** An election that the leader asked for, so that its followers need not be loyal to it. */
        HANDOVER
    }
}
