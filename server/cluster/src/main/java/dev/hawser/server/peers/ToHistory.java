package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import java.util.List;

/** What goes to a store's history, and what comes back to a gateway or a store that has asked. */
public sealed interface ToHistory extends Message {
    static Mailbox ofStore(int server) {
        return new Mailbox(server, Mailbox.Kind.HISTORY, 0);
    }

    static Mailbox ofLane(int server, int lane) {
        return new Mailbox(server, Mailbox.Kind.HISTORY, lane + 1);
    }

    /** Asks for a page of one group. If nothing is new, the store waits a moment, and then sends a page that reaches no further. */
    record Read(int lane, long request, int group, String pattern, HistoryPosition after, int maxBytes)
            implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(1).writeVarint(lane).writeLong(request).writeVarint(group);
            after.write(out.writeString(pattern));
            out.writeVarint(maxBytes);
        }
    }

    /**
     * Answers {@code Read}.
     *
     * @param expectedGroups if the group is the first, none beyond this number has a commit within the page
     * @param endTime the last time of a retired group, and otherwise the highest of all
     * @param trail the last record before the page, or the start time of the history. Then come all within it, of any share, in order
     */
    record Page(long request, int expectedGroups, long endTime, HistoryPage page, List<HistoryPosition> trail)
            implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            page.write(out.writeByte(2)
                    .writeLong(request)
                    .writeVarint(expectedGroups)
                    .writeVarint(endTime));
            out.writeList(trail, HistoryPosition::write);
        }
    }

    /** Says that the store lacks what was asked for, and what it has. It also answers a {@code Read} without a pattern. */
    record Covering(long request, Coverage coverage) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            coverage.write(out.writeByte(170).writeLong(request));
        }
    }

    /**
     * Asks another store what it has.
     *
     * @param isAwaited whether a planned change waits for the fetching of history
     */
    record AskHoldings(long request, boolean isAwaited) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(171).writeLong(request).writeBoolean(isAwaited);
        }
    }

    /**
     * Answers {@code AskHoldings}.
     *
     * @param marks a consumer that is before so many of these times is behind by so many percent of the store's retention
     * @param knowsConsumers whether it leads group 1, without which the next field says nothing
     * @param unreadAfter the time of the earliest consumer that has missed nothing, or the highest of all
     */
    record Holdings(
            long request,
            List<Coverage> groups,
            boolean isShortOfDisk,
            List<Long> marks,
            boolean knowsConsumers,
            long unreadAfter)
            implements ToHistory {
        public Coverage of(int group) {
            return groups.stream()
                    .filter(each -> each.group() == group)
                    .findAny()
                    .orElse(Coverage.none(group));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(172)
                    .writeLong(request)
                    .writeList(groups, Coverage::write)
                    .writeBoolean(isShortOfDisk);
            out.writeList(marks, (Long time, ByteWriter list) -> list.writeVarint(time));
            out.writeBoolean(knowsConsumers).writeVarint(unreadAfter);
        }
    }

    /**
     * Asks how far a group's time had come at a time of day. The answer is {@code Covering}, or an empty {@code Page} that reaches so far. It
     * reaches nowhere if the store cannot tell yet. Its trail has the first record that was stamped later, if there is one.
     */
    record FindTime(int lane, long request, int group, long timeOfDayMicros, long present) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(20).writeVarint(lane).writeLong(request).writeVarint(group);
            out.writeVarint(timeOfDayMicros).writeVarint(present);
        }
    }

    /** Asks another store for the first blocks that it has between two sequence numbers. */
    record AskBlocks(long request, int group, long after, long through, int maxBytes) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(4)
                    .writeLong(request)
                    .writeVarint(group)
                    .writeVarint(after)
                    .writeVarint(through)
                    .writeVarint(maxBytes);
        }
    }

    record Blocks(long request, Slice blocks) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(5).writeLong(request).writeSlice(blocks);
        }
    }

    /**
     * Answers {@code ToGroup.AskConsumers}.
     *
     * @param last whatever reaches the group from now on gets a later time
     * @param highest no commit or proposal of the group has a later time so far
     * @param timeOfDayMicros the leader's, by which it had stamped no commit above the highest time
     */
    record Consumers(long request, long last, long highest, List<ConsumerEntry> consumers, long timeOfDayMicros)
            implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(timeOfDayMicros == 0 ? 6 : 160)
                    .writeLong(request)
                    .writeVarint(last)
                    .writeVarint(highest);
            out.writeList(consumers, ConsumerEntry::write);
            if (timeOfDayMicros != 0) {
                out.writeSigned(timeOfDayMicros);
            }
        }
    }

    /** Answers {@code ToGroup.AskExtract}, with the place in the log and the version of the set of stores that it rests on. */
    record Extracted(long request, Bookmark bookmark, int storeSet, Extract extract) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            bookmark.write(out.writeByte(90).writeLong(request));
            extract.write(out.writeVarint(storeSet));
        }
    }

    /**
     * Answers {@code ToGroup.AskExtent}.
     *
     * @param highestShare no share with a higher id has ever had an object in the group, or is about to
     * @param mostGroups from group 1: no group with a higher number has been added
     */
    record Extent(long request, int highestShare, int mostGroups) implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(190).writeLong(request).writeVarint(highestShare).writeVarint(mostGroups);
        }
    }

    /** Answers {@code ToGroup.AskHolders}. The hits hold at each time from {@code since} to {@code through}. */
    record Holders(long request, Bookmark bookmark, int storeSet, long since, long through, List<Hit> hits)
            implements ToHistory {
        @Override
        public void write(ByteWriter out) {
            bookmark.write(out.writeByte(92).writeLong(request));
            out.writeVarint(storeSet).writeVarint(since).writeVarint(through).writeList(hits, Hit::write);
        }
    }

    /** Says why a group cannot answer either of those. */
    record Unreadable(long request, Problem problem) implements ToHistory {
        public static final Problem IN_DOUBT = new Problem(
                Problem.Code.UNAVAILABLE, "a commit on those objects is in doubt, as one of its groups is down");
        public static final Problem ELSEWHERE = new Problem(
                Problem.Code.UNAVAILABLE,
                "a share has just been created, moved or deleted, and not all servers have heard");
        public static final Problem DELETED = new Problem(Problem.Code.NO_SUCH_SHARE, "the share has been deleted");

        @Override
        public void write(ByteWriter out) {
            problem.write(out.writeByte(91).writeLong(request));
        }
    }

    long request();

    static ToHistory read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 ->
                new Read(
                        in.readInt(),
                        in.readLong(),
                        in.readInt(),
                        in.readString(),
                        HistoryPosition.read(in),
                        in.readInt());
            case 2 ->
                new Page(
                        in.readLong(),
                        in.readInt(),
                        in.readVarint(),
                        HistoryPage.read(in),
                        in.readList(HistoryPosition::read));
            case 4 -> new AskBlocks(in.readLong(), in.readInt(), in.readVarint(), in.readVarint(), in.readInt());
            case 90 -> new Extracted(in.readLong(), Bookmark.read(in), in.readInt(), Extract.read(in));
            case 91 -> new Unreadable(in.readLong(), Problem.read(in));
            case 190 -> new Extent(in.readLong(), in.readInt(), in.readInt());
            case 92 ->
                new Holders(
                        in.readLong(),
                        Bookmark.read(in),
                        in.readInt(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readList(Hit::read));
            case 5 -> new Blocks(in.readLong(), in.readSlice());
            case 6, 160 ->
                new Consumers(
                        in.readLong(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readList(ConsumerEntry::read),
                        kind == 6 ? 0 : in.readSigned());
            case 170 -> new Covering(in.readLong(), Coverage.read(in));
            case 171 -> new AskHoldings(in.readLong(), in.readBoolean());
            case 172 ->
                new Holdings(
                        in.readLong(),
                        in.readList(Coverage::read),
                        in.readBoolean(),
                        in.readList(ByteReader::readVarint),
                        in.readBoolean(),
                        in.readVarint());
            case 20 -> new FindTime(in.readInt(), in.readLong(), in.readInt(), in.readVarint(), in.readVarint());
            default -> throw new MalformedException("unknown kind of message about the history: " + kind);
        };
    }
}
