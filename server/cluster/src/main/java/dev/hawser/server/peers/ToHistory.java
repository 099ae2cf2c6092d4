package dev.hawser.server.peers;

import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.codegen.Wire.Signed;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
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
@Family(Reader.SERVER)
public sealed interface ToHistory extends Message {
    static Mailbox ofStore(int server) {
        return new Mailbox(server, Mailbox.Kind.HISTORY, 0);
    }

    static Mailbox ofLane(int server, int lane) {
        return new Mailbox(server, Mailbox.Kind.HISTORY, lane + 1);
    }

    /** Asks for a page of one group. If nothing is new, the store waits a moment, and then sends a page that reaches no further. */
    @Kind(1)
    record Read(int lane, @Fixed long request, int group, String pattern, HistoryPosition after, int maxBytes)
            implements ToHistory {}

    /**
     * Answers {@code Read}.
     *
     * @param expectedGroups if the group is the first, none beyond this number has a commit within the page
     * @param endTime the last time of a retired group, and otherwise the highest of all
     * @param trail the last record before the page, or the start time of the history. Then come all within it, of any share, in order
     */
    @Kind(2)
    record Page(@Fixed long request, int expectedGroups, long endTime, HistoryPage page, List<HistoryPosition> trail)
            implements ToHistory {}

    /** Says that the store lacks what was asked for, and what it has. It also answers a {@code Read} without a pattern. */
    @Kind(170)
    record Covering(@Fixed long request, Coverage coverage) implements ToHistory {}

    /**
     * Asks another store what it has.
     *
     * @param isAwaited whether a planned change waits for the fetching of history
     */
    @Kind(171)
    record AskHoldings(@Fixed long request, boolean isAwaited) implements ToHistory {}

    /**
     * Answers {@code AskHoldings}.
     *
     * @param marks a consumer that is before so many of these times is behind by so many percent of the store's retention
     * @param knowsConsumers whether it leads group 1, without which the next field says nothing
     * @param unreadAfter the time of the earliest consumer that has missed nothing, or the highest of all
     */
    @Kind(172)
    record Holdings(
            @Fixed long request,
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
    }

    /**
     * Asks how far a group's time had come at a time of day. The answer is {@code Covering}, or an empty {@code Page} that reaches so far. It
     * reaches nowhere if the store cannot tell yet. Its trail has the first record that was stamped later, if there is one.
     */
    @Kind(20)
    record FindTime(int lane, @Fixed long request, int group, long timeOfDayMicros, long present)
            implements ToHistory {}

    /** Asks another store for the first blocks that it has between two sequence numbers. */
    @Kind(4)
    record AskBlocks(@Fixed long request, int group, long after, long through, int maxBytes) implements ToHistory {}

    @Kind(5)
    record Blocks(@Fixed long request, Slice blocks) implements ToHistory {}

    /**
     * Answers {@code ToGroup.AskConsumers}.
     *
     * @param last whatever reaches the group from now on gets a later time
     * @param highest no commit or proposal of the group has a later time so far
     * @param timeOfDayMicros the leader's, by which it had stamped no commit above the highest time
     */
    @Kind(160)
    record Consumers(
            @Fixed long request,
            long last,
            long highest,
            List<ConsumerEntry> consumers,
            @Signed long timeOfDayMicros) implements ToHistory {}

    /** Answers {@code ToGroup.AskExtract}, with the place in the log and the version of the set of stores that it rests on. */
    @Kind(90)
    record Extracted(@Fixed long request, Bookmark bookmark, int storeSet, Extract extract) implements ToHistory {}

    /**
     * Answers {@code ToGroup.AskExtent}.
     *
     * @param highestShare no share with a higher id has ever had an object in the group, or is about to
     * @param mostGroups from group 1: no group with a higher number has been added
     */
    @Kind(190)
    record Extent(@Fixed long request, int highestShare, int mostGroups) implements ToHistory {}

    /** Answers {@code ToGroup.AskHolders}. The hits hold at each time from {@code since} to {@code through}. */
    @Kind(92)
    record Holders(@Fixed long request, Bookmark bookmark, int storeSet, long since, long through, List<Hit> hits)
            implements ToHistory {}

    /** Says why a group cannot answer either of those. */
    @Kind(91)
    record Unreadable(@Fixed long request, Problem problem) implements ToHistory {
        public static final Problem IN_DOUBT = new Problem(
                Problem.Code.UNAVAILABLE, "a commit on those objects is in doubt, as one of its groups is down");
        public static final Problem ELSEWHERE = new Problem(
                Problem.Code.UNAVAILABLE,
                "a share has just been created, moved or deleted, and not all servers have heard");
        public static final Problem DELETED = new Problem(Problem.Code.NO_SUCH_SHARE, "the share has been deleted");
    }

    long request();

    @Override
    default void write(ByteWriter out) {
        ToHistoryCodec.write(this, out);
    }

    static ToHistory read(ByteReader in) {
        return ToHistoryCodec.read(in);
    }
}
