package dev.hawser.server.peers;

import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import java.util.List;

/** What replicas send to the part of a gateway that follows groups. All replicas would send the same entries. */
@Family(Reader.SERVER)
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
    @Kind(1)
    record Feed(
            int group,
            long previousIndex,
            long index,
            @Fixed long filter,
            ClosedTimes closed,
            Slice entries,
            List<Seal> seals,
            @Fixed long previousEra,
            @Fixed long era)
            implements ToHub {}

    /**
     * Starts the feed at an index, for a hub that had none or is too far behind. If the index is above the hub's, its
     * copies of the group's shares are useless; if not, this is a stray and means nothing.
     *
     * @param after where the era that the hub last named has ended, so that a hub which has got further in it does not skip over its loss
     */
    @Kind(2)
    record FeedStart(
            int group,
            long index,
            ClosedTimes closed,
            @Fixed long era,
            Bookmark after) implements ToHub {}

    /** Says that the feeds which follow use this filter. It spares the hub the wait for the next of them. */
    @Kind(7)
    record FilterSet(int group, @Fixed long filter) implements ToHub {}

    /** Answers {@code AskLatest}. */
    @Kind(3)
    record Latest(int group, long poll, long time) implements ToHub {}

    /**
     * Answers {@code AskCopy}. The chunk has the keys from one up to where the next chunk begins, and for those it holds exactly the feed
     * up to the index. Later chunks may have later indexes.
     *
     * @param opening tells apart the chunks of two answers to one request, as when two leaders were asked
     * @param data for {@code ShareObjects.load}
     */
    @Kind(4)
    record CopyChunk(
            int group,
            @Fixed long copy,
            @Fixed long opening,
            int chunk,
            boolean last,
            long index,
            @Fixed long era,
            Key from,
            Slice data)
            implements ToHub {}

    /** Answers an {@code AskCopy} that wants the entries since a share's arrival. They are in the form of a feed's. */
    @Kind(8)
    record Missed(int group, @Fixed long copy, Slice entries) implements ToHub {}

    /** Answers {@code AskCopy}: the hub must ask for a whole copy, from the group to which this move has taken the share. */
    @Kind(9)
    record Elsewhere(int group, @Fixed long copy, int move, int holder) implements ToHub {}

    /** Says that the group is alive and has heard {@code AskLatest}, but that the answer waits for a decision, or behind a large batch. */
    @Kind(5)
    record Reached(int group, long poll) implements ToHub {}

    /** Goes with the answer to {@code AskLatest}, and asks the hub to let a follower feed it for the next few ticks. If the group is paced, lanes gather attempts. */
    @Kind(21)
    record Crowded(int group, boolean isPaced) implements ToHub {}

    /** Goes with the answer to {@code AskLatest} while processes queue for keys of these shares. Their watchers keep the full beat. */
    @Kind(22)
    record HotShares(List<Integer> shares) implements ToHub {
        public static final int FIRST_VERSION = 12;
    }

    /** Answers {@code Want} with later closed times, for a hub that has the feed up to exactly this index. */
    @Kind(6)
    record Pledge(int group, long index, ClosedTimes closed) implements ToHub {}

    /** Answers an {@code AskCopy} for nothing. At the index the share is in the group, and none of its entries is later than the time. */
    @Kind(125)
    record TailStart(
            int group, @Fixed long copy, long index, @Fixed long era, long time) implements ToHub {}

    /**
     * Answers {@code AskPast} with the entries of the steps after an index, in the form of a feed's.
     *
     * @param shares those that it speaks for, as they have been in the group since that index
     * @param time none of their entries up to that index is later
     */
    @Kind(23)
    record Past(int group, @Fixed long request, List<Integer> shares, long afterIndex, long time, Slice entries)
            implements ToHub {}

    /** Answers {@code AskCopy} for a share that has been deleted. */
    @Kind(20)
    record NoCopy(int group, int share) implements ToHub {}

    @Override
    default void write(ByteWriter out) {
        ToHubCodec.write(this, out);
    }

    static ToHub read(ByteReader in) {
        return ToHubCodec.read(in);
    }
}
