package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.server.peers.FeedEntries;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.log.FeedStep;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Moves;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a feed's tail backwards for a hub, so little at a time that commits go on in between. */
final class PastPages {
    private static final int SENT_CHUNKS = 4;
    private static final int READ_CHUNKS = 32;

    /** A larger step would hold up the hub's feed, and a copy may well be smaller. */
    private static final int MOST_BYTES_OF_A_STEP = 4 << 20;

    private PastPages() {}

    /** The page has no step if none is needed, or no more can be given. */
    static ToHub.Past answer(int group, ToGroup.AskPast ask, GroupState state, FeedTail tail, int chunkBytes) {
        var entries = new ByteWriter();
        FeedStep step = tail.endingAt(ask.throughIndex());
        if (step == null) {
            return new ToHub.Past(group, ask.request(), List.of(), ask.throughIndex(), 0, entries.toSlice());
        }
        var filter = new FeedFilter(0, ask.shares().stream().sorted().toList());
        long readBytes = 0;
        while (step.closed().last() > ask.after()
                && entries.size() < SENT_CHUNKS * chunkBytes
                && readBytes < (long) READ_CHUNKS * chunkBytes) {
            // The oldest step that is kept can only tell the time at which the others begin.
            FeedStep earlier = tail.endingAt(step.previousIndex());
            Slice own = new FeedEntries(step.entries()).passing(filter);
            if (earlier == null || own.length() > MOST_BYTES_OF_A_STEP) {
                break;
            }
            entries.writeRaw(own.array(), own.offset(), own.length());
            readBytes += step.entries().length + FeedTail.STEP_OVERHEAD_BYTES;
            step = earlier;
        }
        long afterIndex = step.index();
        List<Integer> shares = IntStream.range(0, ask.shares().size())
                .filter(i -> hasBeenHereSince(
                        afterIndex, ask.shares().get(i), ask.moves().get(i), state))
                .mapToObj(ask.shares()::get)
                .toList();
        return new ToHub.Past(
                group, ask.request(), shares, afterIndex, step.closed().last(), entries.toSlice());
    }

    /** A move that is called off leaves no record of when the share had come. */
    private static boolean hasBeenHereSince(long index, int share, int move, GroupState state) {
        Moves.Place place = state.moves().placeOf(share);
        return place.stage() == Moves.Stage.HERE
                && place.move() == move
                && (move == 0 || (place.index() > 0 && place.index() < index))
                && !state.hasEnded(share);
    }
}
