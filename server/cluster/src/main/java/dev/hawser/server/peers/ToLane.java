package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import java.util.List;
import java.util.function.Consumer;

/** What leaders and stores answer to the part of a gateway that serves sessions. */
public sealed interface ToLane extends Message {
    /**
     * Answers {@code Validate} and {@code Check}.
     *
     * @param storeSet the lowest version of the set of stores in which the time of a commit may be told
     */
    record Voted(AttemptId attempt, int group, Vote vote, int storeSet) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(1));
            vote.write(out.writeVarint(group));
            if (vote instanceof Vote.No no) {
                no.denial().writeFound(out);
            }
            out.writeVarint(storeSet);
        }
    }

    /**
     * Stands for a {@link Voted} for each of some attempts of a {@code Bundle} that have committed.
     *
     * @param commits each attempt's id, and then its time in eight bytes
     */
    record Commits(int group, int storeSet, Slice commits) implements ToLane {
        public void forEach(Consumer<? super Voted> action) {
            for (ByteReader in = commits.reader(); in.hasMore(); ) {
                action.accept(new Voted(AttemptId.read(in), group, Vote.Committed.readTime(in), storeSet));
            }
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(110).writeVarint(group).writeVarint(storeSet).writeSlice(commits);
        }
    }

    /** Answers the {@code Recheck} with the same denier. Its yes says only that the reads are current. */
    record Rechecked(AttemptId attempt, int denier, int group, Vote vote) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            attempt.write(out.writeByte(50));
            vote.write(out.writeVarint(denier).writeVarint(group));
        }
    }

    /**
     * Answers the {@code Fence} with the same question. The time and the number are those of the attempt that committed, or 0.
     *
     * @param mostGroups from group 1: a group with a higher number, unless the cluster was founded with it, will take the id only with the vote of group 1
     * @param storeSet as in {@link Voted}
     */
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

        @Override
        public void write(ByteWriter out) {
            question.write(out.writeByte(2));
            out.writeVarint(group)
                    .writeEnum(finding)
                    .writeVarint(time)
                    .writeVarint(attempt)
                    .writeVarint(mostGroups)
                    .writeVarint(storeSet);
            returned.write(out);
        }
    }

    /** The turn has come in this group. A view at the time holds the latest writes to all that it claims here. */
    record TurnReady(TxId id, int request, int group, long time) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(3));
            out.writeVarint(request).writeVarint(group).writeVarint(time);
        }
    }

    /** The turn is slow, and waits for a rest in this group to end. Until it is ready here, it should hold no keys elsewhere. */
    record TurnPutOff(TxId id, int request, int group) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(7));
            out.writeVarint(request).writeVarint(group);
        }
    }

    /** The lease of a turn in one group has run out. */
    record TurnOver(TxId id, int request, int group) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(8));
            out.writeVarint(request).writeVarint(group);
        }
    }

    /** The leader has the request, which need not be repeated while {@link TurnsKept} names the same epoch. */
    record TurnQueued(TxId id, int request, int group, long rank, long epoch) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(125));
            out.writeVarint(request).writeVarint(group).writeVarint(rank).writeLong(epoch);
        }
    }

    /** Answers {@code KeepTurns}. The epoch changes with the leader's term, and whenever the lane's turns have lapsed. */
    record TurnsKept(int group, long epoch) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(126).writeVarint(group).writeLong(epoch);
        }
    }

    /** Goes ahead of a {@link TurnReady}, for each key that the turn writes and that has often been handed on lately. */
    record HotKey(TxId id, int leader, int share, Key key) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(5));
            key.write(out.writeVarint(leader).writeVarint(share));
        }
    }

    /** The turn is next in line, as the one ahead of it has been granted. It is only a hint, and is not repeated. */
    record TurnIsNext(TxId id) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(4));
        }
    }

    /** The turn waits only for attempts that are on their way into the log. It is only a hint, and is not repeated. */
    record TurnIsNear(TxId id) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(60));
        }
    }

    /** Answers {@code Judge}. The group holds both bookmarks, as it stops if it lacks one. */
    record Judged(long session, Bookmark asked, Bookmark fed) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            asked.write(out.writeByte(40).writeVarint(session));
            fed.write(out);
        }
    }

    /**
     * A store's answer to {@code ToServer.AskTime}. The time is no lower than any that it had been told and had answered.
     *
     * @param epoch changes when the store starts, and when it first shows its time to another that has started
     * @param countsIn the version of the set of stores in which it has forgotten nothing, or {@link #EVERY_VERSION}
     * @param gapMicros how far apart it would like each lane's rounds to be
     */
    record TimeKept(long round, long time, int epoch, int countsIn, int gapMicros) implements ToLane {
        public static final int EVERY_VERSION = 0;

        @Override
        public void write(ByteWriter out) {
            writeFields(out.writeByte(70));
        }

        void writeFields(ByteWriter out) {
            out.writeVarint(round)
                    .writeVarint(time)
                    .writeVarint(epoch)
                    .writeVarint(countsIn)
                    .writeVarint(gapMicros);
        }

        static TimeKept readFields(ByteReader in) {
            return new TimeKept(in.readVarint(), in.readVarint(), in.readInt(), in.readInt(), in.readInt());
        }
    }

    /** The answer to {@code ToServer.AskTimeVia}. It is that of the last store on the way. */
    record TimeKeptVia(List<Integer> way, TimeKept kept) implements ToLane {
        @Override
        public void write(ByteWriter out) {
            writeFields(out.writeByte(71));
        }

        void writeFields(ByteWriter out) {
            kept.writeFields(out.writeInts(way));
        }

        static TimeKeptVia readFields(ByteReader in) {
            return new TimeKeptVia(in.readList(ByteReader::readInt), TimeKept.readFields(in));
        }
    }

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

    static ToLane read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 -> new Voted(AttemptId.read(in), in.readInt(), Vote.readWithFound(in), in.readInt());
            case 2 ->
                new Fenced(
                        Question.read(in),
                        in.readInt(),
                        in.readEnum(Finding.values()),
                        in.readVarint(),
                        in.readInt(),
                        in.readInt(),
                        in.readInt(),
                        Returned.read(in));
            case 110 -> new Commits(in.readInt(), in.readInt(), in.readSlice());
            case 3 -> new TurnReady(TxId.read(in), in.readInt(), in.readInt(), in.readVarint());
            case 4 -> new TurnIsNext(TxId.read(in));
            case 60 -> new TurnIsNear(TxId.read(in));
            case 5 -> new HotKey(TxId.read(in), in.readInt(), in.readInt(), Key.read(in));
            case 7 -> new TurnPutOff(TxId.read(in), in.readInt(), in.readInt());
            case 8 -> new TurnOver(TxId.read(in), in.readInt(), in.readInt());
            case 125 -> new TurnQueued(TxId.read(in), in.readInt(), in.readInt(), in.readVarint(), in.readLong());
            case 126 -> new TurnsKept(in.readInt(), in.readLong());
            case 40 -> new Judged(in.readVarint(), Bookmark.read(in), Bookmark.read(in));
            case 50 -> new Rechecked(AttemptId.read(in), in.readInt(), in.readInt(), Vote.read(in));
            case 70 -> TimeKept.readFields(in);
            case 71 -> TimeKeptVia.readFields(in);
            default -> throw new MalformedException("unknown kind of message to a lane: " + kind);
        };
    }
}
