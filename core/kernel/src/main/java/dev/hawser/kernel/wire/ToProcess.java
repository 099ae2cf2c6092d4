package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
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

/** What a gateway sends. */
public sealed interface ToProcess extends Message {
    /**
     * Accepts a session.
     *
     * @param owner what the ids of this identity's transactions must carry
     * @param time a time that some group has logged lately, for births
     * @param gateways the addresses of the cluster's gateways
     * @param commitLimit as in {@link CommitLimit}
     * @param version the session's version, or 0 if that is the oldest that the hello has named
     */
    record Welcome(long cluster, long owner, long time, List<String> gateways, int commitLimit, int version)
            implements ToProcess {
        public Welcome(long cluster, long owner, long time, List<String> gateways) {
            this(cluster, owner, time, gateways, Attempt.MAX_BYTES, 0);
        }

        @Override
        public void write(ByteWriter out) {
            (version == 0 ? out.writeByte(1) : out.writeByte(120).writeVarint(version))
                    .writeLong(cluster)
                    .writeVarint(owner)
                    .writeVarint(time)
                    .writeStrings(gateways)
                    .writeVarint(commitLimit);
        }

        private static Welcome read(int version, ByteReader in) {
            return new Welcome(
                    in.readLong(),
                    in.readVarint(),
                    in.readVarint(),
                    in.readList(ByteReader::readString),
                    in.readInt(),
                    version);
        }
    }

    /**
     * Says that a {@code Submit} of more bytes is now too large for the servers' memory. The process must refuse such an attempt itself, as
     * the gateway may have no room even to read it.
     */
    record CommitLimit(int bytes) implements ToProcess {
        /** The refusal, by either side. */
        public static final Problem EXCEEDED = new Problem(
                Problem.Code.OVERLOADED,
                "the commit is too large for the memory that some server has left; split it, or raise the servers' 'memory'");

        @Override
        public void write(ByteWriter out) {
            out.writeByte(71).writeVarint(bytes);
        }
    }

    /** Says that the cluster has switched to a version that the hello offered. The process may send its forms, and is answered as before. */
    record Switched(int version) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(173).writeVarint(version);
        }
    }

    /** Ends a session. */
    record Goodbye(Problem problem) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            problem.write(out.writeByte(2));
        }
    }

    /** Turns down a request. */
    record Failed(int request, Problem problem) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            problem.write(out.writeByte(3).writeVarint(request));
        }
    }

    /**
     * Gives the ids of the shares asked for, which join in the next frame. It never comes in the middle of a frame.
     *
     * @param generations for each share, what tells it from earlier and later ones of its name
     */
    record Opened(int request, List<Integer> shares, List<Long> generations) implements ToProcess {
        public Opened(int request, List<Integer> shares) {
            this(request, shares, Collections.nCopies(shares.size(), 0L));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(4).writeVarint(request).writeInts(shares);
            out.writeList(generations, (Long generation, ByteWriter list) -> list.writeVarint(generation));
        }
    }

    /** Says that one of the session's shares has moved, and to which group. Attempts that begin from now on should name that group. */
    record Moved(int share, int group) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(34).writeVarint(share).writeVarint(group);
        }
    }

    /** Says which group each of some of the session's shares is in. It comes after {@code Opened}, and no promise rests on it. */
    record Groups(List<Integer> shares, List<Integer> groups) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(22).writeInts(shares).writeInts(groups);
        }
    }

    /** Answers {@code ListShares}. */
    record ShareNames(int request, List<String> names) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(5).writeVarint(request).writeStrings(names);
        }
    }

    /** Answers {@code ListClosed}. */
    record ClosedShares(int request, List<ClosedShare> shares) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(180).writeVarint(request).writeList(shares, ClosedShare::write);
        }
    }

    /** Carries some of a frame. Nothing of it may be shown before the {@link FrameEnd}. */
    record FramePart(Section section) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            section.write(out.writeByte(6));
        }
    }

    /** Carries the start of the next {@link FramePart}'s data, or more of it, where that is too large to hold up all other messages. */
    record Fragment(Slice data) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(27).writeSlice(data);
        }
    }

    /**
     * Says how far the frame under way has got in one share. Should it never end, the process can go on from what it has staged of that now.
     *
     * @param keysLeft about how many of its keys the frame has yet to go through
     */
    record Progress(long keysLeft, ResumePoint point) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            point.write(out.writeByte(42).writeVarint(keysLeft));
        }
    }

    /** Says which forms of a narrowed share it has keys of, and which not. That holds from the end of this frame until the next such message. */
    record Forms(int share, List<KeyForm> inUse, List<KeyForm> unused) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(230)
                    .writeVarint(share)
                    .writeList(inUse, KeyForm::write)
                    .writeList(unused, KeyForm::write);
        }
    }

    /** Answers {@code AskForms}: whether the share has a key of the form. That holds only for the view of this frame. */
    record FormUse(int share, KeyForm form, boolean isInUse) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            form.write(out.writeByte(243).writeVarint(share));
            out.writeBoolean(isInUse);
        }
    }

    /** Carries some of a packet whose replies are so long that the process would take the wait for silence. Nothing comes between the parts. */
    record PacketPart(boolean isLast, Slice data) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(60).writeBoolean(isLast).writeSlice(data);
        }
    }

    /** Asks the process to halve its attempts in flight, as the gateway lacks the time for all its work. It comes with each pulse while that lasts. */
    record HoldBack() implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(62);
        }
    }

    /** Asks for a {@code Receipt} at once, as frames will soon have to wait for one. */
    record AskReceipt() implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(26);
        }
    }

    /**
     * Completes a frame: every change to the open shares up to the view has now been sent.
     *
     * @param probe the view holds every commit confirmed before this probe was sent; 0 if that is known of none
     */
    record FrameEnd(long view, long probe) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(7).writeVarint(view).writeVarint(probe);
        }
    }

    /** The attempt is durable, or if it wrote nothing, valid. A frame that holds it follows as soon as it can. */
    record Committed(TxId id, int attempt, long time, Returned returned) implements ToProcess {
        public Committed(TxId id, int attempt, long time) {
            this(id, attempt, time, Returned.NONE);
        }

        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(8));
            returned.write(out.writeVarint(attempt).writeVarint(time));
        }
    }

    /** No copy of the attempt will ever commit. The rank is for the transaction's next attempts and turns. */
    record Denied(TxId id, int attempt, long rank, Denial denial) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(9));
            denial.write(out.writeVarint(attempt).writeVarint(rank));
            denial.writeFound(out);
        }
    }

    /** This copy of the attempt has no effect. That says nothing of a copy sent earlier, or in another session. */
    record Refused(TxId id, int attempt, Problem problem) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(10));
            problem.write(out.writeVarint(attempt));
        }
    }

    /**
     * The turn has begun, and the frames sent so far hold the latest writes to all that it claims.
     *
     * @param limitMicros the longest that such a turn may last, whatever lease it has asked for
     */
    record TurnGranted(TxId id, int request, long rank, long limitMicros) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(11));
            out.writeVarint(request).writeVarint(rank).writeVarint(limitMicros);
        }
    }

    /** Answers {@code Resolve}. The time and the number are those of the attempt that committed, or 0. The number is also 0 if that is not the attempt that was asked about. */
    record Resolved(int request, Resolution resolution, long time, int attempt, Returned returned)
            implements ToProcess {
        public Resolved(int request, Resolution resolution, long time, int attempt) {
            this(request, resolution, time, attempt, Returned.NONE);
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(12)
                    .writeVarint(request)
                    .writeEnum(resolution)
                    .writeVarint(time)
                    .writeVarint(attempt);
            returned.write(out);
        }
    }

    /**
     * Answers a probe at once, to show that the link works both ways. One with the probe 0 shows that while probes are held up by an upload.
     *
     * @param time as in {@link Welcome}
     * @param unavailable the session's shares whose group this gateway cannot reach
     */
    record Pulse(long probe, long time, List<Integer> unavailable) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(13).writeVarint(probe).writeVarint(time).writeInts(unavailable);
        }
    }

    /** Answers {@code Admin}, in JSON. */
    record AdminReply(int request, String result) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(14).writeVarint(request).writeString(result);
        }
    }

    /** Says that the gateway will stop within seconds. It serves as usual until the process has gone, or has sent {@code Leave}. */
    record Closing() implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(18);
        }
    }

    /** Asks the process to move to the first of some gateways that will have it, or else to send {@code Stay}. */
    record Referral(List<String> gateways) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(19).writeStrings(gateways);
        }
    }

    /** Gives the order in which to try the gateways if this session is lost. The first ones hold some of the process's shares already. */
    record Fallbacks(List<String> gateways) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(30).writeStrings(gateways);
        }
    }

    /**
     * Names the gateways that this one is not in touch with, while it cannot serve the session in full. It could reach a leader by way of
     * any other, so these are the ones that may do better.
     */
    record OutOfTouch(List<String> gateways) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(61).writeStrings(gateways);
        }
    }

    /** Replaces the addresses that {@link Welcome} gave. A session can outlive all the other gateways that it knew. */
    record Gateways(List<String> addresses) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(15).writeStrings(addresses);
        }
    }

    /**
     * Comes ahead of a grant, to say that many processes take turns on a key that the turn writes. It may be ignored.
     *
     * @param gateway where a shortcut to the key's leader would go, or empty if none would help
     */
    record HotKey(int share, Key key, String gateway) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            key.write(out.writeByte(16).writeVarint(share));
            out.writeString(gateway);
        }
    }

    /** Tells a shortcut that one of its turns is next in line, so that the process can get its other shares up to date. */
    record TurnIsNext() implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(20);
        }
    }

    /**
     * Answers {@code AskExcerpt}. Unlike a frame, it takes each share as far as that share is closed, and does not move the
     * session's frames on. It names no share if the entries are too many or too old to send.
     */
    record Excerpt(List<Run> runs) implements ToProcess {
        /** All of a share's entries after the view that was asked about, up to a time. */
        public record Run(int share, long through, Slice entries) {}

        @Override
        public void write(ByteWriter out) {
            out.writeByte(21)
                    .writeList(
                            runs,
                            (Run run, ByteWriter list) -> list.writeVarint(run.share)
                                    .writeVarint(run.through)
                                    .writeSlice(run.entries));
        }
    }

    /** Answers {@code Adopt}: no attempt of the id has committed, and only the adopter's ever can. */
    record Adopted(int request) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(17).writeVarint(request);
        }
    }

    /**
     * Answers {@code Locate}.
     *
     * @param leader the server that last led the group, or 0 if the gateway knows of none
     */
    record Located(int request, int share, int group, int leader) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(31)
                    .writeVarint(request)
                    .writeVarint(share)
                    .writeVarint(group)
                    .writeVarint(leader);
        }
    }

    /** Says that an order has had no effect, and will have none unless the process sends it again in a {@code Confirm} with this ticket. */
    record Ticket(int request, Slice ticket) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(50).writeVarint(request).writeSlice(ticket);
        }
    }

    /** Answers {@code Delete}: the share takes no more commits, and its name is free. */
    record Done(int request) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(32).writeVarint(request);
        }
    }

    /**
     * Says that some of the session's shares have been deleted, and that frames go on without them.
     * A shortcut gets it only just after its welcome, and must then be closed.
     */
    record Deleted(List<Integer> shares) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(33).writeInts(shares);
        }
    }

    /** Says how far in their groups' histories the frames and excerpts that follow may reach. The process names the latest in each hello. */
    record Bookmarks(List<SignedBookmark> bookmarks) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(40).writeList(bookmarks, SignedBookmark::write);
        }
    }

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
    record Consumers(int request, long history, long time, List<ConsumerEntry> consumers, List<Long> lagsMicros)
            implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(80).writeVarint(request).writeLong(history).writeVarint(time);
            out.writeList(consumers, ConsumerEntry::write);
            out.writeList(lagsMicros, (Long lag, ByteWriter list) -> list.writeVarint(lag));
        }
    }

    /**
     * Answers {@code Fetch}.
     *
     * @param movedTo the group that attempts should name for the share, as in {@code Submit}
     */
    record Fetched(int request, int share, long generation, int movedTo, Extract extract) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(90).writeVarint(request).writeVarint(share).writeVarint(generation);
            extract.write(out.writeVarint(movedTo));
        }
    }

    /**
     * Answers {@code AskPresent}.
     *
     * @param earliest whatever is submitted from now on gets a later time
     * @param latest nothing that was committed or deleted before the shares were listed has a later time
     * @param shares those that are being deleted too. There are none if the version is the known one
     * @param timeOfDayMicros that of the leader whose clock is furthest behind. No commit that was stamped by then is after the latest time
     */
    record Present(
            int request,
            long history,
            long earliest,
            long latest,
            long version,
            List<ListedShare> shares,
            long timeOfDayMicros)
            implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(85).writeVarint(request).writeLong(history);
            out.writeVarint(earliest).writeVarint(latest).writeVarint(version).writeList(shares, ListedShare::write);
            out.writeLong(timeOfDayMicros);
        }
    }

    /** Answers {@code Find}. */
    record Hits(int request, List<Hit> hits) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(91).writeVarint(request).writeList(hits, Hit::write);
        }
    }

    /**
     * Answers {@code FindTime}.
     *
     * @param time has every commit that was stamped by then
     * @param laterAfter every commit that was stamped later lies after this. It is below the time only if clocks differ or have gone back
     */
    record TimeFound(int request, long time, long laterAfter) implements ToProcess {
        public TimeFound(int request, long time) {
            this(request, time, time);
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(laterAfter == time ? 84 : 170).writeVarint(request).writeVarint(time);
            if (laterAfter != time) {
                out.writeVarint(laterAfter);
            }
        }
    }

    record FeedPage(int request, HistoryPage page) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            page.write(out.writeByte(81).writeVarint(request));
        }
    }

    /** Says that no store has what follows a position any more. The history is whole after the time. */
    record NotRetained(int request, long wholeAfter) implements ToProcess {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(82).writeVarint(request).writeVarint(wholeAfter);
        }
    }

    static ToProcess read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 -> Welcome.read(0, in);
            case 120 -> Welcome.read(in.readInt(), in);
            case 173 -> new Switched(in.readInt());
            case 71 -> new CommitLimit(in.readInt());
            case 2 -> new Goodbye(Problem.read(in));
            case 3 -> new Failed(in.readInt(), Problem.read(in));
            case 4 -> new Opened(in.readInt(), in.readList(ByteReader::readInt), in.readList(ByteReader::readVarint));
            case 5 -> new ShareNames(in.readInt(), in.readList(ByteReader::readString));
            case 180 -> new ClosedShares(in.readInt(), in.readList(ClosedShare::read));
            case 6 -> new FramePart(Section.read(in));
            case 26 -> new AskReceipt();
            case 27 -> new Fragment(in.readSlice());
            case 243 -> new FormUse(in.readInt(), KeyForm.read(in), in.readBoolean());
            case 230 -> new Forms(in.readInt(), in.readList(KeyForm::read), in.readList(KeyForm::read));
            case 42 -> new Progress(in.readVarint(), ResumePoint.read(in));
            case 60 -> new PacketPart(in.readBoolean(), in.readSlice());
            case 61 -> new OutOfTouch(in.readList(ByteReader::readString));
            case 62 -> new HoldBack();
            case 7 -> new FrameEnd(in.readVarint(), in.readVarint());
            case 8 -> new Committed(TxId.read(in), in.readInt(), in.readVarint(), Returned.read(in));
            case 9 ->
                new Denied(
                        TxId.read(in),
                        in.readInt(),
                        in.readVarint(),
                        Denial.read(in).readFound(in));
            case 10 -> new Refused(TxId.read(in), in.readInt(), Problem.read(in));
            case 11 -> new TurnGranted(TxId.read(in), in.readInt(), in.readVarint(), in.readVarint());
            case 12 ->
                new Resolved(
                        in.readInt(),
                        in.readEnum(Resolution.values()),
                        in.readVarint(),
                        in.readInt(),
                        Returned.read(in));
            case 13 -> new Pulse(in.readVarint(), in.readVarint(), in.readList(ByteReader::readInt));
            case 14 -> new AdminReply(in.readInt(), in.readString());
            case 15 -> new Gateways(in.readList(ByteReader::readString));
            case 16 -> new HotKey(in.readInt(), Key.read(in), in.readString());
            case 17 -> new Adopted(in.readInt());
            case 18 -> new Closing();
            case 19 -> new Referral(in.readList(ByteReader::readString));
            case 34 -> new Moved(in.readInt(), in.readInt());
            case 22 -> new Groups(in.readList(ByteReader::readInt), in.readList(ByteReader::readInt));
            case 20 -> new TurnIsNext();
            case 21 ->
                new Excerpt(in.readList(run -> new Excerpt.Run(run.readInt(), run.readVarint(), run.readSlice())));
            case 30 -> new Fallbacks(in.readList(ByteReader::readString));
            case 31 -> new Located(in.readInt(), in.readInt(), in.readInt(), in.readInt());
            case 32 -> new Done(in.readInt());
            case 80 ->
                new Consumers(
                        in.readInt(),
                        in.readLong(),
                        in.readVarint(),
                        in.readList(ConsumerEntry::read),
                        in.readList(ByteReader::readVarint));
            case 81 -> new FeedPage(in.readInt(), HistoryPage.read(in));
            case 91 -> new Hits(in.readInt(), in.readList(Hit::read));
            case 90 -> new Fetched(in.readInt(), in.readInt(), in.readVarint(), in.readInt(), Extract.read(in));
            case 82 -> new NotRetained(in.readInt(), in.readVarint());
            case 170 -> new TimeFound(in.readInt(), in.readVarint(), in.readVarint());
            case 84 -> new TimeFound(in.readInt(), in.readVarint());
            case 85 ->
                new Present(
                        in.readInt(),
                        in.readLong(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readList(ListedShare::read),
                        in.readLong());
            case 50 -> new Ticket(in.readInt(), Slice.of(in.readBytes()));
            case 33 -> new Deleted(in.readList(ByteReader::readInt));
            case 40 -> new Bookmarks(SignedBookmark.readList(in));
            default -> throw new MalformedException("unknown kind of message " + kind);
        };
    }
}
