package dev.hawser.server.store.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.directory.Indexes;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ConsumerChange;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.peers.FinalPiece;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.SharePiece;
import java.util.ArrayList;
import java.util.List;

/**
 * One step of a group. A leader is given a {@link Validate}, and logs what it decides in its place. It logs all the others as they are,
 * and each of those is safe to ask for more than once.
 */
public sealed interface Command {
    void write(ByteWriter out);

    /**
     * Validates this group's parts of an attempt.
     *
     * @param mayWait if only a mark is in the way, give no vote, so that the leader can try again
     * @param othersProposal the highest proposal of the other participants if all have voted yes, or else 0
     * @param othersReturned the values that their votes have brought
     */
    record Validate(
            List<Integer> groups,
            Attempt attempt,
            boolean mayWait,
            long othersProposal,
            Author author,
            Returned othersReturned)
            implements Command {
        public Validate(List<Integer> groups, Attempt attempt, boolean mayWait, long othersProposal, Author author) {
            this(groups, attempt, mayWait, othersProposal, author, Returned.NONE);
        }

        public Validate(List<Integer> groups, Attempt attempt, boolean mayWait) {
            this(groups, attempt, mayWait, 0, Author.UNKNOWN);
        }

        public Validate with(Attempt other) {
            return new Validate(groups, other, mayWait, othersProposal, author, othersReturned);
        }

        /** Tells whether a pass only prepares the attempt. With no vote missing, it commits at once. */
        public boolean leavesMarks() {
            return groups.size() > 1 && othersProposal == 0;
        }

        /** Writes it as a log of format 5 has it. */
        @Override
        public void write(ByteWriter out) {
            attempt.writeWithDigest(out.writeByte(othersProposal == 0 ? 1 : 8).writeInts(groups));
            out.writeBoolean(mayWait);
            if (othersProposal != 0) {
                out.writeVarint(othersProposal);
            }
        }
    }

    /** An attempt has committed at once, and made these entries. They are encoded as the feed sends them: a share's number before each. */
    record Committed(
            AttemptId attempt,
            long time,
            Acknowledgement acknowledgement,
            List<Integer> groups,
            Author author,
            Slice entries)
            implements Command {
        static final int TAG = 100;

        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(TAG));
            acknowledgement.write(out.writeVarint(time));
            author.write(out.writeInts(groups));
            out.writeSlice(entries);
        }

        /** Writes the same for an attempt of a table, without decoding that. */
        public static void write(PlainAttempts attempts, int attempt, long time, ByteWriter entries, ByteWriter out) {
            byte[] array = attempts.array(attempt);
            int id = attempts.idStart(attempt);
            int acknowledgement = attempts.acknowledgementStart(attempt);
            int author = attempts.authorStart(attempt);
            out.writeByte(TAG).writeRaw(array, id, attempts.attemptIdEnd(attempt) - id);
            out.writeVarint(time).writeRaw(array, acknowledgement, author - acknowledgement);
            out.writeVarint(1)
                    .writeVarint(attempts.group())
                    .writeRaw(array, author, attempts.authorEnd(attempt) - author);
            out.writeBytes(entries.array(), 0, entries.size());
        }
    }

    /**
     * An attempt has passed, and keeps its marks until it is committed or aborted.
     *
     * @param timeOfDayMicros that of its batch, by which the history dates the commit. With 0, the commit is dated by its decision
     */
    record Prepare(List<Integer> groups, Attempt attempt, long proposal, Author author, long timeOfDayMicros)
            implements Command {
        public Prepare(List<Integer> groups, Attempt attempt, long proposal, Author author) {
            this(groups, attempt, proposal, author, 0);
        }

        @Override
        public void write(ByteWriter out) {
            attempt.writeWithDigest(
                    out.writeByte(timeOfDayMicros == 0 ? 101 : 170).writeInts(groups));
            author.write(out.writeVarint(proposal));
            if (timeOfDayMicros != 0) {
                out.writeLong(timeOfDayMicros);
            }
        }
    }

    /** Follows the commit or the preparation of an attempt whose computed updates return values. */
    record Return(AttemptId attempt, Returned values) implements Command {
        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(140));
            values.write(out);
        }
    }

    /** Whatever is committed or prepared from here on gets a later time. */
    record Reach(long time) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(102).writeVarint(time);
        }
    }

    /** Votes no on an attempt, unless the group has already voted. */
    record Deny(AttemptId attempt, Denial denial, Acknowledgement acknowledgement) implements Command {
        public Deny(AttemptId attempt, Denial denial) {
            this(attempt, denial, Acknowledgement.NONE);
        }

        /** It takes the attempt's acknowledgement along, or a sender whose attempts are all denied would never have one logged. */
        public Deny(Attempt attempt, Denial denial) {
            this(AttemptId.of(attempt), denial, attempt.acknowledgement());
        }

        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(111));
            denial.write(out);
            acknowledgement.write(out);
        }
    }

    /** Commits a prepared attempt, for which every participant has voted yes. */
    record Commit(AttemptId attempt, long time, Returned othersReturned) implements Command {
        public Commit(AttemptId attempt, long time) {
            this(attempt, time, Returned.NONE);
        }

        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(othersReturned.isEmpty() ? 3 : 141));
            out.writeVarint(time);
            if (!othersReturned.isEmpty()) {
                othersReturned.write(out);
            }
        }
    }

    /** Notes the time at which a prepared attempt will commit, so that its shares can close up to that. */
    record Raise(AttemptId attempt, long time) implements Command {
        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(9));
            out.writeVarint(time);
        }
    }

    /** Drops a prepared attempt, on which some participant has voted no. */
    record Abort(AttemptId attempt) implements Command {
        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(4));
        }
    }

    /**
     * Publishes the doubts of a prepared attempt, so that the group can close past it.
     *
     * @param isWide whether they give only the bounds of the shares that it writes elsewhere
     */
    record Park(AttemptId attempt, boolean isWide) implements Command {
        public Park(AttemptId attempt) {
            this(attempt, false);
        }

        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(isWide ? 180 : 5));
        }
    }

    /** Lets no further attempt of the id pass. */
    record Fence(TxId id) implements Command {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(6));
        }
    }

    /** Lets no further attempt pass of any id that the owner had by that birth. */
    record WideFence(long owner, long birth) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(71).writeVarint(owner).writeVarint(birth);
        }
    }

    /** Notes, in group 1, that the directory may add groups until there are so many. */
    record ExpectGroups(int groups) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(72).writeVarint(groups);
        }
    }

    /** Notes, in group 1, that the directory has so many groups, and has given up every growth that was expected. */
    record SettleGroups(int groups) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(227).writeVarint(groups);
        }
    }

    /** Notes that the set of stores has this version, so that the time rounds of earlier ones no longer hold. */
    record NoteStoreSet(int version) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(80).writeVarint(version);
        }
    }

    /** Lets only an adopter's attempts of the id pass from now on, unless the id is spoken for. */
    record Adopt(TxId id, long adopter) implements Command {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(10));
            out.writeLong(adopter);
        }
    }

    /** Raises the ledger's floors, and forgets old deletes. */
    record Forget(long floor, long longFloor, long deletesThrough) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(7).writeVarint(floor).writeVarint(longFloor).writeVarint(deletesThrough);
        }
    }

    /** Notes an acknowledgement for the id's origin that has come without an attempt. */
    record Acknowledge(TxId id, Acknowledgement acknowledgement) implements Command {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(112));
            acknowledgement.write(out);
        }
    }

    /** Notes how far a partner has decided, so that the ledger can forget the delivered commits that it shares with it. */
    record NotePartner(Decided word) implements Command {
        @Override
        public void write(ByteWriter out) {
            word.write(out.writeByte(110));
        }
    }

    /** Advances the clock of the group's ages, if that still has the given reading, and marks a time that has been settled. */
    record Age(long clockMicros, long byMicros, long settled) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(45).writeVarint(clockMicros).writeVarint(byMicros).writeVarint(settled);
        }
    }

    /** Has the group deny all later attempts, or take them again, unless it has a later order. Those that are prepared are still decided. */
    record SetReadOnly(ReadOnly order) implements Command {
        @Override
        public void write(ByteWriter out) {
            order.write(out.writeByte(90));
        }
    }

    /** Names the unique indexes by which later attempts are judged, unless a later list has been logged. */
    record EnforceIndexes(Indexes indexes) implements Command {
        @Override
        public void write(ByteWriter out) {
            indexes.write(out.writeByte(91));
        }
    }

    /** Adds a piece to a share that is moving to this group. With the last piece of a sealed pass, the share has arrived. */
    record TakePiece(SharePiece piece) implements Command {
        @Override
        public void write(ByteWriter out) {
            piece.write(out.writeByte(12));
        }
    }

    /** Ends a share in this group, unless some prepared attempt touches it or the move has been called off. */
    record SealShare(int share, int move, int target) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(13).writeVarint(share).writeVarint(move).writeVarint(target);
        }
    }

    /** Calls off a move from this group, unless the share has been sealed. */
    record KeepShare(int share, int move) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(14).writeVarint(share).writeVarint(move);
        }
    }

    /** Frees what the group still has of a share, after a move that has ended with the share in another group. */
    record FreeShare(int share, int move) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(15).writeVarint(share).writeVarint(move);
        }
    }

    /**
     * Lets no further attempt on a share pass, and drops the share unless a prepared attempt still writes it.
     *
     * @param earlier other deleted shares. They fill the gaps between this group's own, so that all take the room of a few ranges
     */
    record Delete(int share, IdRanges earlier) implements Command {
        @Override
        public void write(ByteWriter out) {
            earlier.write(out.writeByte(20).writeVarint(share));
        }
    }

    /** Notes that a ticket to delete one of the group's shares is drawn from this version of the directory. */
    record NoteDeletion(long version) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(21).writeVarint(version);
        }
    }

    /** Makes this batch the group's last, unless an attempt is still prepared after it. Later batches are void. */
    record EndGroup() implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(120);
        }
    }

    /** Adds a piece to the final state of a group that is being merged into this one. */
    record TakeFinalState(FinalPiece piece) implements Command {
        @Override
        public void write(ByteWriter out) {
            piece.write(out.writeByte(121));
        }
    }

    /** The history begins with this batch. Earlier ones may lack their authors, and the names of the shares that left. */
    record BeginHistory() implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(130);
        }
    }

    /** Gives the history the name of a share that is about to leave the group, since the directory forgets a deleted share's. */
    record NoteName(int share, String name) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(131).writeVarint(share).writeString(name);
        }
    }

    record ChangeConsumer(ConsumerChange change) implements Command {
        @Override
        public void write(ByteWriter out) {
            change.write(out.writeByte(132));
        }
    }

    /** Opens a leader's first batch. See {@link dev.hawser.server.peers.Eras}. */
    record BeginEra(long id) implements Command {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(41).writeLong(id);
        }
    }

    /** The commands that only logs of format 5 hold. {@code PastForces} and {@code LoggedAttempts} replay them. */
    sealed interface Retired extends Command {
        record BeginEra(long id, int term) implements Retired {}

        record SetShareAside(int share, int move, int holder, boolean firstGroup) implements Retired {}

        record ReviveShare(int share, int move) implements Retired {}

        record KeepLostShare(int share, int move) implements Retired {}

        record MovesChecked(int term) implements Retired {}

        /** Denies the attempts in the rest of its batch that would grow the data. */
        record ForbidGrowth() implements Retired {}

        @Override
        default void write(ByteWriter out) {
            throw new UnsupportedOperationException("a retired command is never logged again");
        }
    }

    /** Reads commands up to the end of the input. */
    static List<Command> readAll(ByteReader in) {
        List<Command> commands = new ArrayList<>();
        while (in.hasMore()) {
            commands.add(read(in));
        }
        return commands;
    }

    static Command read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 -> new Validate(in.readList(ByteReader::readInt), Attempt.readWithDigest(in), in.readBoolean());
            case 2 -> new Deny(AttemptId.read(in), Denial.read(in));
            case 3 -> new Commit(AttemptId.read(in), in.readVarint());
            case 4 -> new Abort(AttemptId.read(in));
            case 5 -> new Park(AttemptId.read(in));
            case 180 -> new Park(AttemptId.read(in), true);
            case 6 -> new Fence(TxId.read(in));
            case 7 -> new Forget(in.readVarint(), in.readVarint(), in.readVarint());
            case 8 ->
                new Validate(
                        in.readList(ByteReader::readInt),
                        Attempt.readWithDigest(in),
                        in.readBoolean(),
                        in.readVarint(),
                        Author.UNKNOWN);
            case 9 -> new Raise(AttemptId.read(in), in.readVarint());
            case 10 -> new Adopt(TxId.read(in), in.readLong());
            case 11 -> new Retired.ForbidGrowth();
            case 12 -> new TakePiece(SharePiece.read(in));
            case 13 -> new SealShare(in.readInt(), in.readInt(), in.readInt());
            case 14 -> new KeepShare(in.readInt(), in.readInt());
            case 15 -> new FreeShare(in.readInt(), in.readInt());
            case 16 -> new Retired.SetShareAside(in.readInt(), in.readInt(), in.readInt(), in.readBoolean());
            case 17 -> new Retired.ReviveShare(in.readInt(), in.readInt());
            case 18 -> new Retired.MovesChecked(in.readInt());
            case 19 -> new Retired.KeepLostShare(in.readInt(), in.readInt());
            case 20 -> new Delete(in.readInt(), IdRanges.read(in));
            case 21 -> new NoteDeletion(in.readVarint());
            case 40 -> new Retired.BeginEra(in.readLong(), in.readInt());
            case 41 -> new BeginEra(in.readLong());
            case 45 -> new Age(in.readVarint(), in.readVarint(), in.readVarint());
            case 71 -> new WideFence(in.readVarint(), in.readVarint());
            case 80 -> new NoteStoreSet(in.readInt());
            case 227 -> new SettleGroups(in.readInt());
            case 72 -> new ExpectGroups(in.readInt());
            case 91 -> new EnforceIndexes(Indexes.read(in));
            case 90 -> new SetReadOnly(ReadOnly.read(in));
            case Committed.TAG ->
                new Committed(
                        AttemptId.read(in),
                        in.readVarint(),
                        Acknowledgement.read(in),
                        in.readList(ByteReader::readInt),
                        Author.read(in),
                        in.readSlice());
            case 101 ->
                new Prepare(
                        in.readList(ByteReader::readInt), Attempt.readWithDigest(in), in.readVarint(), Author.read(in));
            case 170 ->
                new Prepare(
                        in.readList(ByteReader::readInt),
                        Attempt.readWithDigest(in),
                        in.readVarint(),
                        Author.read(in),
                        in.readLong());
            case 102 -> new Reach(in.readVarint());
            case 140 -> new Return(AttemptId.read(in), Returned.read(in));
            case 141 -> new Commit(AttemptId.read(in), in.readVarint(), Returned.read(in));
            case 130 -> new BeginHistory();
            case 131 -> new NoteName(in.readInt(), in.readString());
            case 132 -> new ChangeConsumer(ConsumerChange.read(in));
            case 110 -> new NotePartner(Decided.read(in));
            case 112 -> new Acknowledge(TxId.read(in), Acknowledgement.read(in));
            case 111 -> new Deny(AttemptId.read(in), Denial.read(in), Acknowledgement.read(in));
            case 120 -> new EndGroup();
            case 121 -> new TakeFinalState(FinalPiece.read(in));
            default -> throw new MalformedException("unknown kind of command " + kind);
        };
    }
}
