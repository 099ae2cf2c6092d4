package dev.hawser.server.peers;

import dev.hawser.codegen.Wire.Copied;
import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.OptionalField;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.codegen.Wire.Via;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import java.util.List;
import java.util.function.Consumer;

/** What leaders and stores answer to the part of a gateway that serves sessions. */
@Family(Reader.SERVER)
public sealed interface ToLane extends Message {
    /** Returns the highest time of a commit or a proposal in it if it is a vote, and otherwise 0. */
    default long votedTime() {
        return 0;
    }

    /** Returns the same vote, with the mark that a time round has told its time. */
    default ToLane asTold() {
        return this;
    }

    /**
     * Answers {@code Validate} and {@code Check}.
     *
     * @param storeSet the lowest version of the set of stores in which the time of a commit may be told, or {@link #TOLD}
     */
    @Kind(1)
    record Voted(
            AttemptId attempt,
            int group,

            @Via(read = "readWithFound", write = "writeWithFound")
            Vote vote,

            int storeSet)
            implements ToLane {
        /** Says that the leader has told the vote's time. */
        public static final int TOLD = 0;

        @Override
        public long votedTime() {
            if (vote instanceof Vote.Committed committed) {
                return committed.time();
            }
            return vote instanceof Vote.Yes yes ? yes.proposal() : 0;
        }

        @Override
        public Voted asTold() {
            return new Voted(attempt, group, vote, TOLD);
        }
    }

    /**
     * Stands for a {@link Voted} for each of some attempts of a {@code Bundle} that have committed.
     *
     * @param commits each attempt's id, and then its time in eight bytes. The times rise
     */
    @Kind(110)
    record Commits(int group, int storeSet, Slice commits) implements ToLane {
        @Override
        public long votedTime() {
            return new Slice(commits.array(), commits.offset() + commits.length() - Long.BYTES, Long.BYTES)
                    .reader()
                    .readLong();
        }

        @Override
        public Commits asTold() {
            return new Commits(group, Voted.TOLD, commits);
        }

        public void forEach(Consumer<? super Voted> action) {
            for (ByteReader in = commits.reader(); in.hasMore(); ) {
                action.accept(new Voted(AttemptId.read(in), group, Vote.Committed.readTime(in), storeSet));
            }
        }
    }

    /** Answers the {@code Recheck} with the same denier. Its yes says only that the reads are current. */
    @Kind(50)
    record Rechecked(AttemptId attempt, int denier, int group, Vote vote) implements ToLane {}

    /**
     * Answers the {@code Fence} with the same question. The time and the number are those of the attempt that committed, or 0.
     *
     * @param mostGroups from group 1: a group with a higher number, unless the cluster was founded with it, will take the id only with the vote of group 1
     * @param storeSet as in {@link Voted}
     */
    @Kind(2)
    record Fenced(
            Question question,
            int group,
            Finding finding,
            long time,
            int attempt,
            int mostGroups,
            int storeSet,
            Returned returned)
            implements ToLane {
        public Fenced(
                Question question, int group, Finding finding, long time, int attempt, int mostGroups, int storeSet) {
            this(question, group, finding, time, attempt, mostGroups, storeSet, Returned.NONE);
        }

        public Fenced(TxId id, int group, Finding finding, long time, int attempt) {
            this(Question.about(id), group, finding, time, attempt, 0, 0);
        }

        public Fenced withStoreSet(int version) {
            return new Fenced(question, group, finding, time, attempt, mostGroups, version, returned);
        }
    }

    /** The turn has come in this group. A view at the time holds the latest writes to all that it claims here. */
    @Kind(3)
    record TurnReady(TxId id, int request, int group, long time) implements ToLane {}

    /** The turn is slow, and waits for a rest in this group to end. Until it is ready here, it should hold no keys elsewhere. */
    @Kind(7)
    record TurnPutOff(TxId id, int request, int group) implements ToLane {}

    /** The lease of a turn in one group has run out. */
    @Kind(8)
    record TurnOver(TxId id, int request, int group) implements ToLane {}

    /** The leader has the request, which has to wait or has been repeated. It need not be repeated while {@link TurnsKept} names the same epoch. */
    @Kind(125)
    record TurnQueued(
            TxId id,
            int request,
            int group,
            long rank,
            @Fixed long epoch) implements ToLane {}

    /** Answers {@code KeepTurns}. The epoch changes with the leader's term, and whenever the lane's turns have lapsed. */
    @Kind(126)
    record TurnsKept(int group, @Fixed long epoch) implements ToLane {}

    /** Goes ahead of a {@link TurnReady}, for each key that the turn writes and that has often been handed on lately. */
    @Kind(5)
    record HotKey(TxId id, int leader, int share, Key key) implements ToLane {}

    /** From version 12, names the keys of a share that have queues, as {@code ToProcess.Queues} does. It is only a hint. */
    @Kind(127)
    record Queues(int share, @Copied Slice keys) implements ToLane {
        public static final int FIRST_VERSION = 12;
    }

    /**
     * The turn is next in line, as the one ahead of it has been granted. It is only a hint, and is not repeated.
     *
     * @param after from version 12, the time of that grant, after which its holder will write
     */
    @Kind(4)
    record TurnIsNext(TxId id, @OptionalField(1) long after) implements ToLane {}

    /** The turn waits only for attempts that are on their way into the log. It is only a hint, and is not repeated. */
    @Kind(60)
    record TurnIsNear(TxId id) implements ToLane {}

    /** Answers {@code Judge}. The group holds both bookmarks, as it stops if it lacks one. */
    @Kind(40)
    record Judged(long session, Bookmark asked, Bookmark fed) implements ToLane {}

    /**
     * A keeper's answer to {@code ToServer.AskTime}. The time is no lower than any that it had been told and had answered.
     *
     * @param epoch changes when the store starts, and when it first shows its time to another that has started
     * @param countsIn the version of the set of stores in which it has forgotten nothing, or {@link #EVERY_VERSION}
     * @param gapMicros how far apart it would like each asker's rounds to be
     */
    @Kind(70)
    record TimeKept(long round, long time, int epoch, int countsIn, int gapMicros) implements ToLane {
        public static final int EVERY_VERSION = 0;
    }

    /** The answer to {@code ToServer.AskTimeVia}. It is that of the last store on the way. */
    @Kind(71)
    record TimeKeptVia(List<Integer> way, TimeKept kept) implements ToLane {}

    /** Answers {@code AskRound} with the highest time that the round has heard, and the version of the set of stores in which it ended. */
    @Kind(72)
    record RoundEnded(@Fixed long request, long time, int storeSet) implements ToLane {}

    /** What a group knows of a fenced id. */
    enum Finding {
        COMMITTED,
        /** It has not committed here, and never will, unless by the adopter who asks. */
        NOTHING,
        /** An attempt is prepared here, so ask again. */
        UNDECIDED,
        /** It was born below the floor, and there is no record of a commit. */
        EXPIRED,
        /** The adopter who asks comes too late: another has the id, or it has been resolved. */
        TAKEN,
        /** The attempt that was asked about has not committed here, and never will, but other work has under its id. */
        OTHER_WORK
    }

    @Override
    default void write(ByteWriter out) {
        ToLaneCodec.write(this, out);
    }

    static ToLane read(ByteReader in) {
        return ToLaneCodec.read(in);
    }
}
