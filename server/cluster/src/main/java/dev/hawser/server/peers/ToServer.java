package dev.hawser.server.peers;

import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.OptionalField;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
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
@Family(Reader.SERVER)
public sealed interface ToServer extends Message {
    /**
     * A leader's announcement, for {@link Leaders#onLeading}.
     *
     * @param replicationMicros how long its batches since the last announcement took to replicate, on average, or 0 if there were none
     * @param loggedBytes the size of those batches, and of the copies of shares that it has served, which load it likewise
     * @param index the last batch that it has applied, which lies in that era
     * @param lacksKeepers whether its time rounds have been short of answers for longer than a failover takes
     */
    @Kind(1)
    record Leading(
            int group,
            int term,
            long settled,
            long replicationMicros,
            long loggedBytes,
            @Fixed long era,
            long index,
            @OptionalField(1) boolean lacksKeepers)
            implements ToServer {}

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
     * @param stalledPercent for what part of the last two seconds it has stood still, if it is a gateway
     */
    @Kind(2)
    record Alive(
            @Fixed long cluster,
            long version,
            @Fixed long run,
            boolean takesReplicas,
            List<Integer> fitToLead,
            boolean takesProcesses,
            int load,
            Heap.Level heap,
            List<Integer> forkedGroups,
            @Fixed long era,
            Room room,
            int loopDelayMicros,
            @OptionalField(1) int stalledPercent)
            implements ToServer {}

    /** Asks for a server's copy of the directory, less what the sender's revision of the shares has. */
    @Kind(3)
    record AskDirectory(long knownRevision) implements ToServer {}

    /** Answers {@code AskDirectory}. */
    @Kind(4)
    record DirectoryUpdate(Slice update) implements ToServer {}

    /** Says, at each tick, that a store's disk has no room for more history, as it has the last copy of what a consumer has yet to read. */
    @Kind(170)
    record HistoryFull() implements ToServer {}

    /** Says that a large {@code DirectoryUpdate} is on its way, so that no other server is asked for one too. */
    @Kind(30)
    record DirectoryComing() implements ToServer {}

    /**
     * Says that the directory's leader has applied a command.
     *
     * @param update the directory after the command, or nothing if the sender of the command had that version
     */
    @Kind(5)
    record Decided(@Fixed long request, @Nullable Problem refusal, Slice update) implements ToServer {}

    /** Answers the directory's command {@code ReadChronicle}, in place of {@link Decided}. */
    @Kind(160)
    record Chronicled(@Fixed long request, Chronicle chronicle) implements ToServer {}

    /** Asks a server what it is doing. */
    @Kind(6)
    record AskReport(@Fixed long request) implements ToServer {}

    /** Answers {@code AskReport}. It is JSON, so that releases that report different things can run side by side. */
    @Kind(7)
    record Report(@Fixed long request, String json) implements ToServer {}

    /**
     * Goes with each heartbeat, for {@link Paths}. Both lists are empty as a rule.
     *
     * @param unheard the members that the sender has not heard lately
     * @param unheardBy the members who say that of the sender
     */
    @Kind(9)
    record Gaps(List<Integer> unheard, List<Integer> unheardBy) implements ToServer {}

    /**
     * Asks the receiver to pass a parcel on to a server that the sender cannot reach.
     *
     * @param ahead whether the parcel's order does not matter, so that it need not wait behind large ones
     */
    @Kind(10)
    record Forward(Mailbox to, boolean ahead, Slice parcel) implements ToServer {}

    /** Tells the sender of a large {@link Forward} that its parcel is still on the second half of its way. */
    @Kind(31)
    record Forwarding(Mailbox to) implements ToServer {}

    /**
     * Times a round trip from a store, and tells what such round trips have shown of that store, or 0.
     *
     * @param stalledPercent for what part of the time since its last ping the store has stood still
     * @param withheldPercent what part of the processor time that its machine wanted meanwhile the host has withheld
     * @param applyingMillicores what changing the objects has taken meanwhile
     */
    @Kind(90)
    record Ping(
            @Fixed long sentAtMicros,
            long latencyMicros,
            @OptionalField(1) int stalledPercent,
            @OptionalField(2) int withheldPercent,
            @OptionalField(3) int applyingMillicores)
            implements ToServer {
        public static final int STALLS_VERSION = 11;
    }

    @Kind(91)
    record Pong(@Fixed long sentAtMicros) implements ToServer {}

    /** Asks a server how far the groups that it leads have committed. */
    @Kind(52)
    record AskCommitted(long request) implements ToServer {}

    /** Asks a server whether it still follows the sender in a group. If so, it answers with {@code Committed}. */
    @Kind(200)
    record AskFollower(long request, int group) implements ToServer {}

    /** Answers {@code AskCommitted}, for one group. */
    @Kind(53)
    record Committed(long request, int group, long index) implements ToServer {}

    /** Answers {@code ToGroup.Delete}. */
    @Kind(20)
    record Dropped(int share) implements ToServer {}

    /** Answers {@code ToGroup.NoteDeletion} and {@code ToGroup.Vouch}. */
    @Kind(21)
    record Agreed(@Fixed long request) implements ToServer {}

    /** A store's word that its log had synced so many flushes by that cluster time. */
    @Kind(50)
    record Flushed(long flushes, long time) implements ToServer {
        public static final Flushed NEVER = new Flushed(0, 0);

        public static Flushed readFields(ByteReader in) {
            return new Flushed(in.readVarint(), in.readVarint());
        }

        public void writeFields(ByteWriter out) {
            out.writeVarint(flushes).writeVarint(time);
        }
    }

    /** Asks for the last {@code Flushed} that was heard from the sender, which has just started. */
    @Kind(55)
    record AskRemembered(@Fixed long run) implements ToServer {}

    /** Answers an {@code AskRemembered}. */
    @Kind(51)
    record Remembered(@Fixed long run, Flushed last) implements ToServer {}

    /** Tells a replica of group 0 that a fresh read has lacked a version which a process has seen. */
    @Kind(58)
    record DirectoryLost() implements ToServer {}

    /** Answers {@code ToGroup.AskKept}: the group has those commits, or an operator has given them up. */
    @Kind(57)
    record Kept(Progress asked, Progress present) implements ToServer {}

    /** Tells a server of a history that has parted from its own: the sender's, or the one that has stopped the sender. */
    @Kind(40)
    record OtherHistory(History history) implements ToServer {}

    /**
     * Tells a keeper a time, and asks for the highest that it has been told. The answer is {@code TimeKept}.
     *
     * @param asker the number of a lane, or {@link #LEADERS} plus that of the group whose leader asks
     */
    @Kind(70)
    record AskTime(int asker, long round, long time) implements ToServer {
        public static final int LEADERS = 1 << 12;
    }

    /**
     * A question for a keeper that the asker does not reach. Each keeper on the way passes it to the next.
     *
     * @param way distinct servers, from the asker's to the one that is asked
     */
    @Kind(74)
    record AskTimeVia(List<Integer> way, AskTime ask) implements ToServer {}

    /** The answer to {@link AskTimeVia}, on its way back. */
    @Kind(75)
    record PassTimeKept(int asker, ToLane.TimeKeptVia answer) implements ToServer {}

    /** A store that has started, and may have forgotten times, asks another for its own. */
    @Kind(71)
    record AskShowTime(@Fixed long run) implements ToServer {}

    /**
     * Answers {@code AskShowTime}.
     *
     * @param countsIn as in {@code ToLane.TimeKept}, or {@link #NO_VERSION}
     * @param isBlank whether it has started with no saved time
     */
    @Kind(72)
    record TimeShown(@Fixed long run, long time, int countsIn, boolean isBlank) implements ToServer {
        public static final int NO_VERSION = Integer.MAX_VALUE;
    }

    /** Answers {@code ToGroup.AskHighestTime}. No commit, proposal or closed time of the group lay above the time when the question came. */
    @Kind(73)
    record HighestTime(@Fixed long request, int group, long time) implements ToServer {}

    /** Tells a server what a group's leader knows of the holders of some leases. The answer is {@code ToGroup.Silences}. */
    @Kind(150)
    record AskSilences(int group, @Fixed long poll, List<HolderSilence> known) implements ToServer {}

    /** Passes on the revocations that the sender enforces, and that its copy of the directory lacks. */
    @Kind(190)
    record Revoked(List<HeldRevocation> held) implements ToServer {}

    /** Asks a gateway for the keys for tokens, which the sender cannot fetch. */
    @Kind(192)
    record AskKeys(@Fixed long atMicros) implements ToServer {
        public static final int FIRST_VERSION = 12;
    }

    /** Answers {@code AskKeys}. The source is empty if the sender has fetched none. The age of saved keys rests on a wall clock. */
    @Kind(193)
    record Keys(@Fixed long askedAtMicros, String source, String keys, long ageMicros, boolean isSaved)
            implements ToServer {}

    /** Asks a gateway which shares its processes have open together, as the sender may soon split a group. */
    @Kind(230)
    record AskOpened() implements ToServer {
        public static final int FIRST_VERSION = 11;
    }

    /** Answers {@code AskOpened}, with the ids of the shares of each of some sessions. */
    @Kind(231)
    record Opened(List<List<Integer>> sessions) implements ToServer {}

    /**
     * Goes with a store's heartbeat to some of the servers that are only gateways, and passes on the heartbeats of all of those.
     */
    @Kind(232)
    record OthersAlive(List<Heard> gateways) implements ToServer {
        public static final int FIRST_VERSION = 11;

        /** A gateway's last heartbeat, and for how many periods the store has had no later one. */
        public record Heard(int server, int missedBeats, Alive heartbeat) {
            public void write(ByteWriter out) {
                heartbeat.write(out.writeVarint(server).writeVarint(missedBeats));
            }

            public static Heard read(ByteReader in) {
                int server = in.readInt();
                int missedBeats = in.readInt();
                ToServer heartbeat = ToServer.read(in);
                ByteReader.require(heartbeat instanceof Alive, "a store has passed on something else than a heartbeat");
                return new Heard(server, missedBeats, (Alive) heartbeat);
            }
        }
    }

    /** Goes with a gateway's heartbeat to another, and asks for that one's own heartbeats for a while. */
    @Kind(233)
    record Watching() implements ToServer {}

    @Override
    default void write(ByteWriter out) {
        ToServerCodec.write(this, out);
    }

    static ToServer read(ByteReader in) {
        return ToServerCodec.read(in);
    }
}
