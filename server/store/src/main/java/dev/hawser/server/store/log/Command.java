package dev.hawser.server.store.log;

import dev.hawser.codegen.Wire.ByHand;
import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Longer;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.codegen.Wire.Via;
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
@Family(
        value = Reader.LOG,
        byHand = {1, 2, 5, 8, 11, 16, 17, 18, 19, 40, 180})
public sealed interface Command {

    /**
     * Validates this group's parts of an attempt.
     *
     * @param mayWait if only a mark is in the way, give no vote, so that the leader can try again
     * @param othersProposal the highest proposal of the other participants if all have voted yes, or else 0
     * @param othersReturned the values that their votes have brought
     */
    @ByHand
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
    @Kind(Committed.TAG)
    record Committed(
            AttemptId attempt,
            long time,
            Acknowledgement acknowledgement,
            List<Integer> groups,
            Author author,
            Slice entries)
            implements Command {
        static final int TAG = 100;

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
    @Kind(101)
    record Prepare(
            List<Integer> groups,

            @Via(read = "readWithDigest", write = "writeWithDigest")
            Attempt attempt,

            long proposal,
            Author author,
            @Longer(170) @Fixed long timeOfDayMicros)
            implements Command {
        public Prepare(List<Integer> groups, Attempt attempt, long proposal, Author author) {
            this(groups, attempt, proposal, author, 0);
        }
    }

    /** Follows the commit or the preparation of an attempt whose computed updates return values. */
    @Kind(140)
    record Return(AttemptId attempt, Returned values) implements Command {}

    /** Whatever is committed or prepared from here on gets a later time. */
    @Kind(102)
    record Reach(long time) implements Command {}

    /** Votes no on an attempt, unless the group has already voted. */
    @Kind(111)
    record Deny(AttemptId attempt, Denial denial, Acknowledgement acknowledgement) implements Command {
        public Deny(AttemptId attempt, Denial denial) {
            this(attempt, denial, Acknowledgement.NONE);
        }

        /** It takes the attempt's acknowledgement along, or a sender whose attempts are all denied would never have one logged. */
        public Deny(Attempt attempt, Denial denial) {
            this(AttemptId.of(attempt), denial, attempt.acknowledgement());
        }
    }

    /** Commits a prepared attempt, for which every participant has voted yes. */
    @Kind(3)
    record Commit(AttemptId attempt, long time, @Longer(141) Returned othersReturned) implements Command {
        public Commit(AttemptId attempt, long time) {
            this(attempt, time, Returned.NONE);
        }
    }

    /** Notes the time at which a prepared attempt will commit, so that its shares can close up to that. */
    @Kind(9)
    record Raise(AttemptId attempt, long time) implements Command {}

    /** Drops a prepared attempt, on which some participant has voted no. */
    @Kind(4)
    record Abort(AttemptId attempt) implements Command {}

    /**
     * Publishes the doubts of a prepared attempt, so that the group can close past it.
     *
     * @param isWide whether they give only the bounds of the shares that it writes elsewhere
     */
    @ByHand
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
    @Kind(6)
    record Fence(TxId id) implements Command {}

    /** Lets no further attempt pass of any id that the owner had by that birth. */
    @Kind(71)
    record WideFence(long owner, long birth) implements Command {}

    /** Notes, in group 1, that the directory may add groups until there are so many. */
    @Kind(72)
    record ExpectGroups(int groups) implements Command {}

    /** Notes, in group 1, that the directory has so many groups, and has given up every growth that was expected. */
    @Kind(227)
    record SettleGroups(int groups) implements Command {}

    /** Notes that the set of stores has this version, so that the time rounds of earlier ones no longer hold. */
    @Kind(80)
    record NoteStoreSet(int version) implements Command {}

    /** Lets only an adopter's attempts of the id pass from now on, unless the id is spoken for. */
    @Kind(10)
    record Adopt(TxId id, @Fixed long adopter) implements Command {}

    /** Raises the ledger's floors, and forgets old deletes. */
    @Kind(7)
    record Forget(long floor, long longFloor, long deletesThrough) implements Command {}

    /** Notes an acknowledgement for the id's origin that has come without an attempt. */
    @Kind(112)
    record Acknowledge(TxId id, Acknowledgement acknowledgement) implements Command {}

    /** Notes how far a partner has decided, so that the ledger can forget the delivered commits that it shares with it. */
    @Kind(110)
    record NotePartner(Decided word) implements Command {}

    /** Advances the clock of the group's ages, if that still has the given reading, and marks a time that has been settled. */
    @Kind(45)
    record Age(long clockMicros, long byMicros, long settled) implements Command {}

    /** Has the group deny all later attempts, or take them again, unless it has a later order. Those that are prepared are still decided. */
    @Kind(90)
    record SetReadOnly(ReadOnly order) implements Command {}

    /** Names the unique indexes by which later attempts are judged, unless a later list has been logged. */
    @Kind(91)
    record EnforceIndexes(Indexes indexes) implements Command {}

    /** Adds a piece to a share that is moving to this group. With the last piece of a sealed pass, the share has arrived. */
    @Kind(12)
    record TakePiece(SharePiece piece) implements Command {}

    /** Ends a share in this group, unless some prepared attempt touches it or the move has been called off. */
    @Kind(13)
    record SealShare(int share, int move, int target) implements Command {}

    /** Calls off a move from this group, unless the share has been sealed. */
    @Kind(14)
    record KeepShare(int share, int move) implements Command {}

    /** Frees what the group still has of a share, after a move that has ended with the share in another group. */
    @Kind(15)
    record FreeShare(int share, int move) implements Command {}

    /**
     * Lets no further attempt on a share pass, and drops the share unless a prepared attempt still writes it.
     *
     * @param earlier other deleted shares. They fill the gaps between this group's own, so that all take the room of a few ranges
     */
    @Kind(20)
    record Delete(int share, IdRanges earlier) implements Command {}

    /** Notes that a ticket to delete one of the group's shares is drawn from this version of the directory. */
    @Kind(21)
    record NoteDeletion(long version) implements Command {}

    /** Makes this batch the group's last, unless an attempt is still prepared after it. Later batches are void. */
    @Kind(120)
    record EndGroup() implements Command {}

    /** Adds a piece to the final state of a group that is being merged into this one. */
    @Kind(121)
    record TakeFinalState(FinalPiece piece) implements Command {}

    /** The history begins with this batch. Earlier ones may lack their authors, and the names of the shares that left. */
    @Kind(130)
    record BeginHistory() implements Command {}

    /** Gives the history the name of a share that is about to leave the group, since the directory forgets a deleted share's. */
    @Kind(131)
    record NoteName(int share, String name) implements Command {}

    @Kind(132)
    record ChangeConsumer(ConsumerChange change) implements Command {}

    /** Opens a leader's first batch. See {@link dev.hawser.server.peers.Eras}. */
    @Kind(41)
    record BeginEra(@Fixed long id) implements Command {}

    /** The commands that only logs of format 5 hold. {@code PastForces} and {@code LoggedAttempts} replay them. */
    @ByHand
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

    default void write(ByteWriter out) {
        CommandCodec.write(this, out);
    }

    static Command read(ByteReader in) {
        return CommandCodec.read(in);
    }

    /** Reads the commands that leave some of their fields out, and those that only earlier releases have logged. */
    static Command readByHand(int kind, ByteReader in) {
        return switch (kind) {
            case 1 -> new Validate(in.readList(ByteReader::readInt), Attempt.readWithDigest(in), in.readBoolean());
            case 8 ->
                new Validate(
                        in.readList(ByteReader::readInt),
                        Attempt.readWithDigest(in),
                        in.readBoolean(),
                        in.readVarint(),
                        Author.UNKNOWN);
            case 5, 180 -> new Park(AttemptId.read(in), kind == 180);
            case 2 -> new Deny(AttemptId.read(in), Denial.read(in));
            case 11 -> new Retired.ForbidGrowth();
            case 16 -> new Retired.SetShareAside(in.readInt(), in.readInt(), in.readInt(), in.readBoolean());
            case 17 -> new Retired.ReviveShare(in.readInt(), in.readInt());
            case 18 -> new Retired.MovesChecked(in.readInt());
            case 19 -> new Retired.KeepLostShare(in.readInt(), in.readInt());
            case 40 -> new Retired.BeginEra(in.readLong(), in.readInt());
            default -> throw new MalformedException("unknown kind of command " + kind);
        };
    }
}
