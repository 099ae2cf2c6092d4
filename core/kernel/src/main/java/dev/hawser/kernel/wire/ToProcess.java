package dev.hawser.kernel.wire;

import dev.hawser.codegen.Wire.Big;
import dev.hawser.codegen.Wire.Copied;
import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Longer;
import dev.hawser.codegen.Wire.OptionalField;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.codegen.Wire.Via;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.values.KeyForm;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a gateway sends. */
@Family(Reader.PROCESS)
public sealed interface ToProcess extends Message {
    /**
     * Accepts a session.
     *
     * @param owner what the ids of this identity's transactions must carry
     * @param time a time that some group has logged lately, for births
     * @param gateways the addresses of the cluster's gateways
     * @param commitLimit as in {@link CommitLimit}
     * @param version the session's version, or 0 if that is the oldest that the hello has named
     * @param gateway this gateway's own address
     */
    @Kind(1)
    record Welcome(
            @Fixed long cluster,
            @Big long owner,
            long time,
            List<String> gateways,
            int commitLimit,
            @Longer(value = 120, first = true) int version,
            @OptionalField(1) String gateway)
            implements ToProcess {
        public Welcome(long cluster, long owner, long time, List<String> gateways) {
            this(cluster, owner, time, gateways, Attempt.MAX_BYTES, 0, "");
        }
    }

    /**
     * Says that a {@code Submit} of more bytes is now too large for the servers' memory. The process must refuse such an attempt itself, as
     * the gateway may have no room even to read it.
     */
    @Kind(71)
    record CommitLimit(int bytes) implements ToProcess {
        /** The refusal, by either side. */
        public static final Problem EXCEEDED = new Problem(
                Problem.Code.OVERLOADED,
                "the commit is too large for the memory that some server has left; split it, or raise the servers' 'memory'");
    }

    /** Says that the cluster has switched to a version that the hello offered. The process may send its forms, and is answered as before. */
    @Kind(173)
    record Switched(int version) implements ToProcess {}

    /** Ends a session. */
    @Kind(2)
    record Goodbye(Problem problem) implements ToProcess {}

    /** Turns down a request. */
    @Kind(3)
    record Failed(int request, Problem problem) implements ToProcess {}

    /**
     * Gives the ids of the shares asked for, which join in the next frame. It never comes in the middle of a frame.
     *
     * @param generations for each share, what tells it from earlier and later ones of its name
     */
    @Kind(4)
    record Opened(int request, List<Integer> shares, List<Long> generations) implements ToProcess {
        public Opened(int request, List<Integer> shares) {
            this(request, shares, Collections.nCopies(shares.size(), 0L));
        }
    }

    /** Says that one of the session's shares has moved, and to which group. Attempts that begin from now on should name that group. */
    @Kind(34)
    record Moved(int share, int group) implements ToProcess {}

    /** Says which group each of some of the session's shares is in. It comes after {@code Opened}, and no promise rests on it. */
    @Kind(22)
    record Groups(List<Integer> shares, List<Integer> groups) implements ToProcess {}

    /** Answers {@code ListShares}. */
    @Kind(5)
    record ShareNames(int request, List<String> names) implements ToProcess {}

    /** Answers {@code ListClosed}. */
    @Kind(180)
    record ClosedShares(int request, List<ClosedShare> shares) implements ToProcess {}

    /** Carries some of a frame. Nothing of it may be shown before the {@link FrameEnd}. */
    @Kind(6)
    record FramePart(Section section) implements ToProcess {}

    /** Carries the start of the next {@link FramePart}'s data, or more of it, where that is too large to hold up all other messages. */
    @Kind(27)
    record Fragment(Slice data) implements ToProcess {}

    /**
     * Says how far the frame under way has got in one share. Should it never end, the process can go on from what it has staged of that now.
     *
     * @param keysLeft about how many of its keys the frame has yet to go through
     */
    @Kind(42)
    record Progress(long keysLeft, ResumePoint point) implements ToProcess {}

    /** Says which forms of a narrowed share it has keys of, and which not. That holds from the end of this frame until the next such message. */
    @Kind(230)
    record Forms(int share, List<KeyForm> inUse, List<KeyForm> unused) implements ToProcess {}

    /** Answers {@code AskForms}: whether the share has a key of the form. That holds only for the view of this frame. */
    @Kind(243)
    record FormUse(int share, KeyForm form, boolean isInUse) implements ToProcess {}

    /** Carries some of a packet whose replies are so long that the process would take the wait for silence. Nothing comes between the parts. */
    @Kind(60)
    record PacketPart(boolean isLast, Slice data) implements ToProcess {}

    /** Asks the process to halve its attempts in flight, as the gateway lacks the time for all its work. It comes with each pulse while that lasts. */
    @Kind(62)
    record HoldBack() implements ToProcess {}

    /** Asks for a {@code Receipt} at once, as frames will soon have to wait for one. */
    @Kind(26)
    record AskReceipt() implements ToProcess {}

    /**
     * Completes a frame: every change to the open shares up to the view has now been sent.
     *
     * @param probe the view holds every commit confirmed before this probe was sent; 0 if that is known of none
     */
    @Kind(7)
    record FrameEnd(long view, long probe) implements ToProcess {}

    /** The attempt is durable, or if it wrote nothing, valid. A frame that holds it follows as soon as it can. */
    @Kind(8)
    record Committed(TxId id, int attempt, long time, Returned returned) implements ToProcess {
        public Committed(TxId id, int attempt, long time) {
            this(id, attempt, time, Returned.NONE);
        }
    }

    /** No copy of the attempt will ever commit. The rank is for the transaction's next attempts and turns. */
    @Kind(9)
    record Denied(
            TxId id,
            int attempt,
            @Big long rank,

            @Via(read = "readWithFound", write = "writeWithFound")
            Denial denial) implements ToProcess {}

    /** This copy of the attempt has no effect. That says nothing of a copy sent earlier, or in another session. */
    @Kind(10)
    record Refused(TxId id, int attempt, Problem problem) implements ToProcess {}

    /**
     * The turn has begun, and the frames sent so far hold the latest writes to all that it claims.
     *
     * @param limitMicros the longest that such a turn may last, whatever lease it has asked for
     */
    @Kind(11)
    record TurnGranted(TxId id, int turn, @Big long rank, long limitMicros) implements ToProcess {}

    /**
     * From version 11, goes ahead of a grant on a hot key, while the last holder's commit is replicated. The turn begins as soon as any
     * session has brought the view this far. The {@code TurnGranted} that follows is then ignored.
     */
    @Kind(140)
    record TurnGrantedAt(TxId id, int turn, @Big long rank, long limitMicros, long view) implements ToProcess {
        public static final int FIRST_VERSION = 11;

        public TurnGranted grant() {
            return new TurnGranted(id, turn, rank, limitMicros);
        }
    }

    /** Answers {@code Resolve}. The time and the number are those of the attempt that committed, or 0. The number is also 0 if that is not the attempt that was asked about. */
    @Kind(12)
    record Resolved(int request, Resolution resolution, long time, int attempt, Returned returned)
            implements ToProcess {
        public Resolved(int request, Resolution resolution, long time, int attempt) {
            this(request, resolution, time, attempt, Returned.NONE);
        }
    }

    /**
     * Answers a probe, to show that the link works both ways. One with the probe 0 shows that while probes are held up by an upload.
     *
     * @param time as in {@link Welcome}
     * @param unavailable the session's shares whose group this gateway cannot reach
     * @param heldMicros how long it has waited to share a frame's packet, which is no part of the round trip
     * @param refusedShares how many of the session's other shares can be watched here, but take no commits for want of time keepers
     */
    @Kind(13)
    record Pulse(
            long probe,
            long time,
            List<Integer> unavailable,
            @OptionalField(1) long heldMicros,
            @OptionalField(2) int refusedShares)
            implements ToProcess {
        public Pulse(long probe, long time, List<Integer> unavailable) {
            this(probe, time, unavailable, 0, 0);
        }
    }

    /** Answers {@code Admin}, in JSON. */
    @Kind(14)
    record AdminReply(int request, String result) implements ToProcess {}

    /** Says that the gateway will stop within seconds. It serves as usual until the process has gone, or has sent {@code Leave}. */
    @Kind(18)
    record Closing() implements ToProcess {}

    /**
     * Asks the process to move to the first of some gateways that will have it, or else to send {@code Stay}.
     *
     * @param urgent whether this gateway is slow, so that the process should move even if it has just done so
     * @param sought whether the process must find them behind its own addresses, by their {@code Welcome}
     */
    @Kind(19)
    record Referral(
            List<String> gateways,
            @OptionalField(1) boolean urgent,
            @OptionalField(2) boolean sought) implements ToProcess {
        public static final int SOUGHT_VERSION = 11;

        public Referral(List<String> gateways) {
            this(gateways, false, false);
        }
    }

    /**
     * Gives the order in which to try the gateways if this session is lost. The first ones hold some of the process's shares already.
     *
     * @param dearToMove whether another gateway would take many seconds to copy the shares, so that a short silence is better waited out
     */
    @Kind(30)
    record Fallbacks(
            List<String> gateways, @OptionalField(1) boolean dearToMove) implements ToProcess {
        public Fallbacks(List<String> gateways) {
            this(gateways, false);
        }
    }

    /**
     * Names the gateways that this one is not in touch with, while it cannot serve the session in full. It could reach a leader by way of
     * any other, so these are the ones that may do better.
     */
    @Kind(61)
    record OutOfTouch(List<String> gateways) implements ToProcess {}

    /** Replaces the addresses that {@link Welcome} gave. A session can outlive all the other gateways that it knew. */
    @Kind(15)
    record Gateways(List<String> addresses) implements ToProcess {}

    /**
     * Comes ahead of a grant, to say that many processes take turns on a key that the turn writes. It may be ignored.
     *
     * @param gateway where a shortcut to the key's leader would go, or empty if none would help
     * @param followers the gateways on the servers of the key's two other replicas, which know of a commit before its leader does
     */
    @Kind(16)
    record HotKey(
            int share,
            Key key,
            String gateway,
            @OptionalField(1) List<String> followers) implements ToProcess {
        public HotKey(int share, Key key, String gateway) {
            this(share, key, gateway, List.of());
        }
    }

    /**
     * From version 12, comes ahead of a grant or a denial while turns queue on keys of the share that are not hot, and a little longer. It
     * holds for a second, or until the next. It may be ignored.
     *
     * @param keys a filter of the keys that have queues. An attempt that writes one without a turn would be held off
     */
    @Kind(142)
    record Queues(int share, @Copied Slice keys) implements ToProcess {
        public static final int FIRST_VERSION = 12;
    }

    /** From version 11, tells a shortcut of its shares' new leader. It replaces the addresses of every {@code HotKey} in those shares. */
    @Kind(141)
    record NewLeader(List<Integer> shares, String gateway, List<String> followers) implements ToProcess {
        public static final int FIRST_VERSION = 11;
    }

    /**
     * Says that a turn on a hot key is next in line, so that the process can get its view up to date. A main session gets it from version 11.
     *
     * @param awaited from version 12, the write that the turn is likely to wait for
     */
    @Kind(20)
    record TurnIsNext(@OptionalField(1) @Nullable NextWrite awaited) implements ToProcess {
        public TurnIsNext() {
            this(null);
        }
    }

    /**
     * Answers {@code AskExcerpt}. Unlike a frame, it takes each share as far as that share is closed, and does not move the
     * session's frames on. It names no share if the entries are too many or too old to send.
     */
    @Kind(21)
    record Excerpt(List<Run> runs) implements ToProcess {
        /** All of a share's entries after the view that was asked about, up to a time. */
        public record Run(int share, long through, Slice entries) {}
    }

    /** Answers {@code Adopt}: no attempt of the id has committed, and only the adopter's ever can. */
    @Kind(17)
    record Adopted(int request) implements ToProcess {}

    /**
     * Answers {@code Locate}.
     *
     * @param leader the server that last led the group, or 0 if the gateway knows of none
     */
    @Kind(31)
    record Located(int request, int share, int group, int leader) implements ToProcess {}

    /** Says that an order has had no effect, and will have none unless the process sends it again in a {@code Confirm} with this ticket. */
    @Kind(50)
    record Ticket(int request, @Copied Slice ticket) implements ToProcess {}

    /** Answers {@code Delete}: the share takes no more commits, and its name is free. */
    @Kind(32)
    record Done(int request) implements ToProcess {}

    /**
     * Says that some of the session's shares have been deleted, and that frames go on without them.
     * A shortcut gets it only just after its welcome, and must then be closed.
     *
     * @param through a view that has reached this time has had all their commits. It is 0 if the gateway does not know one
     */
    @Kind(33)
    record Deleted(List<Integer> shares, @OptionalField(1) long through) implements ToProcess {}

    /** Says how far in their groups' histories the frames and excerpts that follow may reach. The process names the latest in each hello. */
    @Kind(40)
    record Bookmarks(@Via(read = "readList") List<SignedBookmark> bookmarks) implements ToProcess {}

    /** What became of an id. */
    enum Resolution {
        COMMITTED,
        /** No group has a commit of it, and none will. That is so too for a transaction that committed but only read. */
        NOTHING_WRITTEN,
        EXPIRED
    }

    /**
     * Answers a request about consumers, with those that it concerns, as they are afterwards.
     *
     * @param time the present. When a feed is opened or created, no commit that was confirmed before that request has a later time
     */
    @Kind(80)
    record Consumers(int request, @Fixed long history, long time, List<ConsumerEntry> consumers, List<Long> lagsMicros)
            implements ToProcess {}

    /**
     * Answers {@code Fetch}.
     *
     * @param movedTo the group that attempts should name for the share, as in {@code Submit}
     */
    @Kind(90)
    record Fetched(int request, int share, long generation, int movedTo, Extract extract) implements ToProcess {}

    /**
     * Answers {@code AskPresent}.
     *
     * @param earliest whatever is submitted from now on gets a later time
     * @param latest nothing that was committed or deleted before the shares were listed has a later time
     * @param shares those that are being deleted too. There are none if the version is the known one
     * @param timeOfDayMicros that of the leader whose clock is furthest behind. No commit that was stamped by then is after the latest time
     * @param closed the ids of the listed shares that are closed
     * @param unchecked the ids of those that a recovery has closed, as they may hold halves of commits
     */
    @Kind(85)
    record Present(
            int request,
            @Fixed long history,
            long earliest,
            long latest,
            @Big long version,
            List<ListedShare> shares,
            @Fixed long timeOfDayMicros,
            @OptionalField(1) List<Integer> closed,
            @OptionalField(2) List<Integer> unchecked)
            implements ToProcess {
        /** Returns the shares that a copy has even if they have no commit. A closed share counts only from its first. */
        public List<ListedShare> openShares() {
            Set<Integer> ids = Set.copyOf(closed);
            return shares.stream().filter(share -> !ids.contains(share.id())).toList();
        }
    }

    /** Answers {@code Find}. */
    @Kind(91)
    record Hits(int request, List<Hit> hits) implements ToProcess {}

    /**
     * Answers {@code FindTime}.
     *
     * @param time has every commit that was stamped by then
     * @param laterAfter every commit that was stamped later lies after this. It is below the time only if clocks differ or have gone back
     */
    @Kind(84)
    record TimeFound(
            int request,
            long time,
            @Longer(value = 170, otherwise = "time") long laterAfter) implements ToProcess {
        public TimeFound(int request, long time) {
            this(request, time, time);
        }
    }

    /** Answers {@code ReadFeed}. */
    @Kind(81)
    record FeedPage(int request, HistoryPage page) implements ToProcess {}

    /** Says that no store has what follows a position any more. The history is whole after the time. */
    @Kind(82)
    record NotRetained(int request, long wholeAfter) implements ToProcess {}

    @Override
    default void write(ByteWriter out) {
        ToProcessCodec.write(this, out);
    }

    /** Writes it for a session of this version. Version 10 cannot pass over optional fields, so they are left out for it. */
    default void writeFor(int version, ByteWriter out) {
        if (version >= FIRST_VERSION_WITH_OPTIONAL_FIELDS) {
            ToProcessCodec.write(this, out);
        } else {
            ToProcessCodec.writeWithoutOptionalFields(this, out);
        }
    }

    static ToProcess read(ByteReader in) {
        return ToProcessCodec.read(in);
    }
}
