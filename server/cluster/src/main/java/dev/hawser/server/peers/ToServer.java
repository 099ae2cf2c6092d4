package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.HeldRevocation;
import dev.hawser.server.directory.History;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a server's own mailbox takes. */
public sealed interface ToServer extends Message {
    /**
     * A leader's announcement, for {@link Leaders#onLeading}.
     *
     * @param replicationMicros how long its batches since the last announcement took to replicate, on average, or 0 if there were none
     * @param loggedBytes the size of those batches
     * @param index the last batch that it has applied, which lies in that era
     */
    record Leading(int group, int term, long settled, long replicationMicros, long loggedBytes, long era, long index)
            implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(1).writeVarint(group).writeVarint(term).writeVarint(settled);
            out.writeVarint(replicationMicros)
                    .writeVarint(loggedBytes)
                    .writeLong(era)
                    .writeVarint(index);
        }
    }

    /**
     * A server's heartbeat.
     *
     * @param cluster its cluster, or 0 if it has no copy of the directory
     * @param version the version of its copy
     * @param run a random number that changes when it restarts
     * @param takesReplicas whether it is a store whose disk works, and that is not about to stop
     * @param fitToLead the groups in which it is a voter that has caught up
     * @param takesProcesses whether it is a gateway that is ready
     * @param heap how much of its heap the data takes
     * @param forkedGroups the groups that it has stopped, as they went on without confirmed commits
     * @param era the era of its copy's version
     * @param loopDelayMicros how long work has lately waited for the busiest of its replicas' loops
     */
    record Alive(
            long cluster,
            long version,
            long run,
            boolean takesReplicas,
            List<Integer> fitToLead,
            boolean takesProcesses,
            int load,
            Heap.Level heap,
            List<Integer> forkedGroups,
            long era,
            Room room,
            int loopDelayMicros)
            implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(2)
                    .writeLong(cluster)
                    .writeVarint(version)
                    .writeLong(run)
                    .writeBoolean(takesReplicas)
                    .writeInts(fitToLead)
                    .writeBoolean(takesProcesses)
                    .writeVarint(load)
                    .writeEnum(heap)
                    .writeInts(forkedGroups)
                    .writeLong(era);
            room.write(out);
            out.writeVarint(loopDelayMicros);
        }
    }

    /** Asks for a server's copy of the directory, less what the sender's revision of the shares has. */
    record AskDirectory(long knownRevision) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(3).writeVarint(knownRevision);
        }
    }

    /** Answers {@code AskDirectory}. */
    record DirectoryUpdate(Slice update) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(4).writeSlice(update);
        }
    }

    /** Says, at each tick, that a store's disk has no room for more history, as it has the last copy of what a consumer has yet to read. */
    record HistoryFull() implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(170);
        }
    }

    /** Says that a large {@code DirectoryUpdate} is on its way, so that no other server is asked for one too. */
    record DirectoryComing() implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(30);
        }
    }

    /**
     * Says that the directory's leader has applied a command.
     *
     * @param update the directory after the command, or nothing if the sender of the command had that version
     */
    record Decided(long request, @Nullable Problem refusal, Slice update) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(5).writeLong(request).writeBoolean(refusal != null);
            if (refusal != null) {
                refusal.write(out);
            }
            out.writeSlice(update);
        }
    }

    /** Answers the directory's command {@code ReadChronicle}, in place of {@link Decided}. */
    record Chronicled(long request, Chronicle chronicle) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            chronicle.write(out.writeByte(160).writeLong(request));
        }
    }

    /** Asks a server what it is doing. */
    record AskReport(long request) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(6).writeLong(request);
        }
    }

    /** Answers {@code AskReport}. It is JSON, so that releases that report different things can run side by side. */
    record Report(long request, String json) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(7).writeLong(request).writeString(json);
        }
    }

    /**
     * Goes with each heartbeat, for {@link Paths}. Both lists are empty as a rule.
     *
     * @param unheard the members that the sender has not heard lately
     * @param unheardBy the members who say that of the sender
     */
    record Gaps(List<Integer> unheard, List<Integer> unheardBy) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(9).writeInts(unheard).writeInts(unheardBy);
        }
    }

    /**
     * Asks the receiver to pass a parcel on to a server that the sender cannot reach.
     *
     * @param ahead whether the parcel's order does not matter, so that it need not wait behind large ones
     */
    record Forward(Mailbox to, boolean ahead, Slice parcel) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            writeMailbox(to, out.writeByte(10)).writeBoolean(ahead).writeSlice(parcel);
        }
    }

    /** Tells the sender of a large {@link Forward} that its parcel is still on the second half of its way. */
    record Forwarding(Mailbox to) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            writeMailbox(to, out.writeByte(31));
        }
    }

    /** Times a round trip from a store, and tells what such round trips have shown of that store, or 0. */
    record Ping(long sentAtMicros, long latencyMicros) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(90).writeLong(sentAtMicros).writeVarint(latencyMicros);
        }
    }

    record Pong(long sentAtMicros) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(91).writeLong(sentAtMicros);
        }
    }

    /** Asks a server how far the groups that it leads have committed. */
    record AskCommitted(long request) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(52).writeVarint(request);
        }
    }

    /** Asks a server whether it still follows the sender in a group. If so, it answers with {@code Committed}. */
    record AskFollower(long request, int group) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(200).writeVarint(request).writeVarint(group);
        }
    }

    /** Answers {@code AskCommitted}, for one group. */
    record Committed(long request, int group, long index) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(53).writeVarint(request).writeVarint(group).writeVarint(index);
        }
    }

    /** Answers {@code ToGroup.Delete}. */
    record Dropped(int share) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(20).writeVarint(share);
        }
    }

    /** Answers {@code ToGroup.NoteDeletion} and {@code ToGroup.Vouch}. */
    record Agreed(long request) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(21).writeLong(request);
        }
    }

    /** A store's word that its log had synced so many flushes by that cluster time. */
    record Flushed(long flushes, long time) implements ToServer {
        public static final Flushed NEVER = new Flushed(0, 0);

        public static Flushed readFields(ByteReader in) {
            return new Flushed(in.readVarint(), in.readVarint());
        }

        public void writeFields(ByteWriter out) {
            out.writeVarint(flushes).writeVarint(time);
        }

        @Override
        public void write(ByteWriter out) {
            writeFields(out.writeByte(50));
        }
    }

    /** Asks for the last {@code Flushed} that was heard from the sender, which has just started. */
    record AskRemembered(long run) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(55).writeLong(run);
        }
    }

    /** Answers an {@code AskRemembered}. */
    record Remembered(long run, Flushed last) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            last.writeFields(out.writeByte(51).writeLong(run));
        }
    }

    /** Tells a replica of group 0 that a fresh read has lacked a version which a process has seen. */
    record DirectoryLost() implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(58);
        }
    }

    /** Answers {@code ToGroup.AskKept}: the group has those commits, or an operator has given them up. */
    record Kept(Progress asked, Progress present) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            asked.write(out.writeByte(57));
            present.write(out);
        }
    }

    /** Tells a server of a history that has parted from its own: the sender's, or the one that has stopped the sender. */
    record OtherHistory(History history) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            history.write(out.writeByte(40));
        }
    }

    /** Tells a store a time, and asks for the highest that it has been told. The answer is {@code ToLane.TimeKept}. */
    record AskTime(int lane, long round, long time) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(70).writeVarint(lane).writeVarint(round).writeVarint(time);
        }
    }

    /**
     * A question for a store that the lane does not reach. Each store on the way passes it to the next.
     *
     * @param way distinct servers, from the lane's to the one that is asked
     */
    record AskTimeVia(List<Integer> way, AskTime ask) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(74).writeInts(way);
            out.writeVarint(ask.lane()).writeVarint(ask.round()).writeVarint(ask.time());
        }
    }

    /** The answer to {@link AskTimeVia}, on its way back. */
    record PassTimeKept(int lane, ToLane.TimeKeptVia answer) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            answer.writeFields(out.writeByte(75).writeVarint(lane));
        }
    }

    /** A store that has started, and may have forgotten times, asks another for its own. */
    record AskShowTime(long run) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(71).writeLong(run);
        }
    }

    /**
     * Answers {@code AskShowTime}.
     *
     * @param countsIn as in {@code ToLane.TimeKept}, or {@link #NO_VERSION}
     * @param isBlank whether it has started with no saved time
     */
    record TimeShown(long run, long time, int countsIn, boolean isBlank) implements ToServer {
        public static final int NO_VERSION = Integer.MAX_VALUE;

        @Override
        public void write(ByteWriter out) {
            out.writeByte(72)
                    .writeLong(run)
                    .writeVarint(time)
                    .writeVarint(countsIn)
                    .writeBoolean(isBlank);
        }
    }

    /** Answers {@code ToGroup.AskHighestTime}. No commit, proposal or closed time of the group lay above the time when the question came. */
    record HighestTime(long request, int group, long time) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(73).writeLong(request).writeVarint(group).writeVarint(time);
        }
    }

    /** Tells a server what a group's leader knows of the holders of some leases. The answer is {@code ToGroup.Silences}. */
    record AskSilences(int group, long poll, List<HolderSilence> known) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(150).writeVarint(group).writeLong(poll).writeList(known, HolderSilence::write);
        }
    }

    /** Passes on the revocations that the sender enforces, and that its copy of the directory lacks. */
    record Revoked(List<HeldRevocation> held) implements ToServer {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(190).writeList(held, HeldRevocation::write);
        }
    }

    private static ByteWriter writeMailbox(Mailbox mailbox, ByteWriter out) {
        return out.writeVarint(mailbox.server()).writeEnum(mailbox.kind()).writeVarint(mailbox.number());
    }

    private static Mailbox readMailbox(ByteReader in) {
        return new Mailbox(in.readInt(), in.readEnum(Mailbox.Kind.values()), in.readInt());
    }

    static ToServer read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 ->
                new Leading(
                        in.readInt(),
                        in.readInt(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readLong(),
                        in.readVarint());
            case 2 ->
                new Alive(
                        in.readLong(),
                        in.readVarint(),
                        in.readLong(),
                        in.readBoolean(),
                        in.readList(ByteReader::readInt),
                        in.readBoolean(),
                        in.readInt(),
                        in.readEnum(Heap.Level.values()),
                        in.readList(ByteReader::readInt),
                        in.readLong(),
                        Room.read(in),
                        in.readInt());
            case 150 -> new AskSilences(in.readInt(), in.readLong(), in.readList(HolderSilence::read));
            case 3 -> new AskDirectory(in.readVarint());
            case 4 -> new DirectoryUpdate(in.readSlice());
            case 160 -> new Chronicled(in.readLong(), Chronicle.read(in));
            case 5 -> new Decided(in.readLong(), in.readBoolean() ? Problem.read(in) : null, in.readSlice());
            case 6 -> new AskReport(in.readLong());
            case 7 -> new Report(in.readLong(), in.readString());
            case 9 -> new Gaps(in.readList(ByteReader::readInt), in.readList(ByteReader::readInt));
            case 10 -> new Forward(readMailbox(in), in.readBoolean(), in.readSlice());
            case 20 -> new Dropped(in.readInt());
            case 21 -> new Agreed(in.readLong());
            case 190 -> new Revoked(in.readList(HeldRevocation::read));
            case 170 -> new HistoryFull();
            case 30 -> new DirectoryComing();
            case 31 -> new Forwarding(readMailbox(in));
            case 40 -> new OtherHistory(History.read(in));
            case 50 -> Flushed.readFields(in);
            case 51 -> new Remembered(in.readLong(), Flushed.readFields(in));
            case 90 -> new Ping(in.readLong(), in.readVarint());
            case 91 -> new Pong(in.readLong());
            case 52 -> new AskCommitted(in.readVarint());
            case 200 -> new AskFollower(in.readVarint(), in.readInt());
            case 53 -> new Committed(in.readVarint(), in.readInt(), in.readVarint());
            case 55 -> new AskRemembered(in.readLong());
            case 58 -> new DirectoryLost();
            case 57 -> new Kept(Progress.read(in), Progress.read(in));
            case 70 -> new AskTime(in.readInt(), in.readVarint(), in.readVarint());
            case 71 -> new AskShowTime(in.readLong());
            case 72 -> new TimeShown(in.readLong(), in.readVarint(), in.readInt(), in.readBoolean());
            case 73 -> new HighestTime(in.readLong(), in.readInt(), in.readVarint());
            case 74 ->
                new AskTimeVia(
                        in.readList(ByteReader::readInt), new AskTime(in.readInt(), in.readVarint(), in.readVarint()));
            case 75 -> new PassTimeKept(in.readInt(), ToLane.TimeKeptVia.readFields(in));
            default -> throw new MalformedException("unknown kind of message to a server: " + kind);
        };
    }
}
