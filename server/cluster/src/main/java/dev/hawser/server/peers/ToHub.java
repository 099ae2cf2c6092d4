package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import java.util.List;

/** What replicas send to the part of a gateway that follows groups. All replicas would send the same entries. */
public sealed interface ToHub extends Message {

    /**
     * Continues a group's feed, for a hub that has exactly the previous index, and of the previous era.
     *
     * @param filter the number of the {@link FeedFilter} that chose the entries
     * @param closed for each share, nothing at or below its time will come in a later feed
     * @param entries pairs of a share (varint) and a {@code LogEntry}, in the order applied: they may lie above the
     *     closed time, and out of time order. One without changes says that its share has been deleted
     * @param seals the shares that leave the group with this piece of the feed, after those entries
     */
    record Feed(
            int group,
            long previousIndex,
            long index,
            long filter,
            ClosedTimes closed,
            Slice entries,
            List<Seal> seals,
            long previousEra,
            long era)
            implements ToHub {
        @Override
        public void write(ByteWriter out) {
            closed.write(out.writeByte(1)
                    .writeVarint(group)
                    .writeVarint(previousIndex)
                    .writeVarint(index)
                    .writeLong(filter));
            out.writeSlice(entries)
                    .writeList(seals, Seal::write)
                    .writeLong(previousEra)
                    .writeLong(era);
        }
    }

    /**
     * Starts the feed at an index, for a hub that had none or is too far behind. If the index is above the hub's, its
     * copies of the group's shares are useless; if not, this is a stray and means nothing.
     *
     * @param after where the era that the hub last named has ended, so that a hub which has got further in it does not skip over its loss
     */
    record FeedStart(int group, long index, ClosedTimes closed, long era, Bookmark after) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            closed.write(out.writeByte(2).writeVarint(group).writeVarint(index));
            after.write(out.writeLong(era));
        }
    }

    /** Says that the feeds which follow use this filter. It spares the hub the wait for the next of them. */
    record FilterSet(int group, long filter) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(7).writeVarint(group).writeLong(filter);
        }
    }

    /** Answers {@code AskLatest}. */
    record Latest(int group, long poll, long time) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(3).writeVarint(group).writeVarint(poll).writeVarint(time);
        }
    }

    /**
     * Answers {@code AskCopy}. The chunk has the keys from one up to where the next chunk begins, and for those it holds exactly the feed
     * up to the index. Later chunks may have later indexes.
     *
     * @param opening tells apart the chunks of two answers to one request, as when two leaders were asked
     * @param data for {@code ShareObjects.load}
     */
    record CopyChunk(
            int group, long copy, long opening, int chunk, boolean last, long index, long era, Key from, Slice data)
            implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(4)
                    .writeVarint(group)
                    .writeLong(copy)
                    .writeLong(opening)
                    .writeVarint(chunk)
                    .writeBoolean(last)
                    .writeVarint(index)
                    .writeLong(era);
            from.write(out);
            out.writeSlice(data);
        }
    }

    /** Answers an {@code AskCopy} that wants the entries since a share's arrival. They are in the form of a feed's. */
    record Missed(int group, long copy, Slice entries) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(8).writeVarint(group).writeLong(copy).writeSlice(entries);
        }
    }

    /** Answers {@code AskCopy}: the hub must ask for a whole copy, from the group to which this move has taken the share. */
    record Elsewhere(int group, long copy, int move, int holder) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(9)
                    .writeVarint(group)
                    .writeLong(copy)
                    .writeVarint(move)
                    .writeVarint(holder);
        }
    }

    /** Says that the group is alive and has heard {@code AskLatest}, but that the answer waits for a decision, or behind a large batch. */
    record Reached(int group, long poll) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(5).writeVarint(group).writeVarint(poll);
        }
    }

    /** Goes with the answer to {@code AskLatest}, and asks the hub to let a follower feed it for the next few ticks. If the group is paced, lanes gather attempts. */
    record Crowded(int group, boolean isPaced) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(21).writeVarint(group).writeBoolean(isPaced);
        }
    }

    /** Answers {@code Want} with later closed times, for a hub that has the feed up to exactly this index. */
    record Pledge(int group, long index, ClosedTimes closed) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            closed.write(out.writeByte(6).writeVarint(group).writeVarint(index));
        }
    }

    /** Answers an {@code AskCopy} for nothing. At the index the share is in the group, and none of its entries is later than the time. */
    record TailStart(int group, long copy, long index, long era, long time) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(125)
                    .writeVarint(group)
                    .writeLong(copy)
                    .writeVarint(index)
                    .writeLong(era)
                    .writeVarint(time);
        }
    }

    /** Answers {@code AskCopy} for a share that has been deleted. */
    record NoCopy(int group, int share) implements ToHub {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(20).writeVarint(group).writeVarint(share);
        }
    }

    static ToHub read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 ->
                new Feed(
                        in.readInt(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readLong(),
                        ClosedTimes.read(in),
                        in.readSlice(),
                        in.readList(Seal::read),
                        in.readLong(),
                        in.readLong());
            case 2 ->
                new FeedStart(in.readInt(), in.readVarint(), ClosedTimes.read(in), in.readLong(), Bookmark.read(in));
            case 3 -> new Latest(in.readInt(), in.readVarint(), in.readVarint());
            case 4 ->
                new CopyChunk(
                        in.readInt(),
                        in.readLong(),
                        in.readLong(),
                        in.readInt(),
                        in.readBoolean(),
                        in.readVarint(),
                        in.readLong(),
                        Key.read(in),
                        in.readSlice());
            case 5 -> new Reached(in.readInt(), in.readVarint());
            case 6 -> new Pledge(in.readInt(), in.readVarint(), ClosedTimes.read(in));
            case 7 -> new FilterSet(in.readInt(), in.readLong());
            case 8 -> new Missed(in.readInt(), in.readLong(), in.readSlice());
            case 9 -> new Elsewhere(in.readInt(), in.readLong(), in.readInt(), in.readInt());
            case 125 -> new TailStart(in.readInt(), in.readLong(), in.readVarint(), in.readLong(), in.readVarint());
            case 20 -> new NoCopy(in.readInt(), in.readInt());
            case 21 -> new Crowded(in.readInt(), in.readBoolean());
            default -> throw new MalformedException("unknown kind of message to a hub: " + kind);
        };
    }
}
