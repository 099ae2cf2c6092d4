package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.SharePiece;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Moves;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands out copies of shares, to hubs and to the targets of moves, a small chunk for each request and one chunk at a time, so that commits go on in between.
 *
 * <p>A copy shares this leader's thread and network with the commits, and a hub would take all of both. So while the
 * group is busy, all of them together get a fixed rate.
 */
public final class Copies {
    private static final int MAX_OPEN = 256;
    private static final int LAPSE_TICKS = 100;
    private static final int MAX_CHUNK_BYTES = 128 << 10;
    private static final int BUSY_BYTES_PER_MICRO = 32;

    /** A group is busy while its feed carries this much between two ticks, which is about a hundred small commits. */
    private static final int BUSY_FEED_BYTES = 16 << 10;

    private final GroupContext context;
    private final GroupState state;
    private final FeedTail tail;
    private final Map<Long, OpenCopy> open = new LinkedHashMap<>();
    private final Set<OpenCopy> asked = new LinkedHashSet<>();
    private long fedBytes;
    private boolean busy;
    private @Nullable Timer next;

    public Copies(GroupContext context, GroupState state, FeedTail tail) {
        this.context = context;
        this.state = state;
        this.tail = tail;
    }

    public void onAsk(int server, ToGroup.AskCopy ask) {
        if (ask.chunk() == 0 && !open.containsKey(ask.copy()) && ask.minIndex() <= state.index()) {
            begin(server, ask);
        }
        onAsk(ask.copy(), ask.chunk());
    }

    /** Opens a copy if the share is here by the move that the hub names. A state that has not seen that move must stay silent. */
    private void begin(int server, ToGroup.AskCopy ask) {
        int group = context.group();
        Moves.Place place = state.moves().placeOf(ask.share());
        boolean arriving = place.stage() == Moves.Stage.ARRIVING;
        if (state.hasEnded(ask.share())) {
            // An empty copy would pass for the share, and views would have only the other halves of its commits.
            context.sendToHub(server, new ToHub.NoCopy(group, ask.share()));
        } else if (place.move() > ask.move()) {
            int holder = place.stage() == Moves.Stage.HERE ? group : place.otherGroup();
            context.sendToHub(
                    server, new ToHub.Elsewhere(group, ask.copy(), place.move() - (arriving ? 1 : 0), holder));
        } else if (place.move() == ask.move() && ask.sinceArrival()) {
            Slice missed = tail.entriesOf(ask.share(), arriving ? state.index() : place.index(), ask.minIndex());
            context.sendToHub(
                    server,
                    missed != null
                            ? new ToHub.Missed(group, ask.copy(), missed)
                            : new ToHub.Elsewhere(group, ask.copy(), ask.move(), group));
        } else if (place.move() == ask.move() && place.stage() == Moves.Stage.HERE) {
            long index = state.index();
            open(
                    ask.copy(),
                    new Mailbox(server, Mailbox.Kind.HUB, 0),
                    copyForHub(ask.share()),
                    0,
                    (number, last, data) -> context.sendToHub(
                            server, new ToHub.CopyChunk(group, ask.copy(), number, last, index, Slice.of(data))));
        }
    }

    /** Remembered deletes may far outweigh the objects, and a hub needs them only to spare a late process a fresh copy. */
    private ShareCopy copyForHub(int share) {
        ShareCopy copy = state.share(share).freeze();
        return context.heap().clusterLevel() == Heap.Level.ROOMY ? copy : copy.withoutDeletes();
    }

    /** Takes a request from the leader of a move's target. */
    public void onAsk(int server, ToGroup.AskPiece ask) {
        if (!ask.salvages() && state.moves().isSealedForAnother(ask.share(), ask.move(), ask.target())) {
            return;
        }
        Moves.Pass pass = ask.number() == 0 && !open.containsKey(ask.pass())
                ? state.moves().passFor(ask.share(), ask.move(), ask.since())
                : null;
        if (pass != null) {
            var cutAt = new Bookmark(context.group(), state.eras().at(state.index()), state.index());
            var target = new Mailbox(server, Mailbox.Kind.GROUP, ask.target());
            open(ask.pass(), target, pass.copy(), pass.since(), (number, last, data) -> {
                var piece = new SharePiece(
                        ask.share(),
                        ask.move(),
                        cutAt,
                        pass.since(),
                        number,
                        last,
                        pass.through(),
                        pass.sealed(),
                        data);
                context.courier().send(target, new ToGroup.Piece(ask.pass(), piece));
            });
        }
        onAsk(ask.pass(), ask.number());
    }

    public boolean isOnePiece(Moves.Pass pass) {
        Iterator<byte[]> chunks = chunksOf(pass.copy(), pass.since());
        chunks.next();
        return !chunks.hasNext();
    }

    private void open(long id, Mailbox to, ShareCopy copy, long since, Receiver receiver) {
        if (open.size() < MAX_OPEN) {
            open.put(id, new OpenCopy(id, to, chunksOf(copy, since), receiver));
        }
    }

    private Iterator<byte[]> chunksOf(ShareCopy copy, long since) {
        return copy.chunksAfter(since, Math.min(context.settings().chunkBytes(), MAX_CHUNK_BYTES));
    }

    private void onAsk(long id, int chunk) {
        OpenCopy copy = open.get(id);
        if (copy == null) {
            return;
        }
        copy.askedAtMicros = context.nowMicros();
        boolean isLost = chunk == copy.latestNumber
                && !context.courier()
                        .mayBeOnItsWay(copy.to, copy.latest.length, context.nowMicros() - copy.sentAtMicros);
        if (isLost || chunk == copy.latestNumber + 1) {
            copy.askedNumber = Math.max(copy.askedNumber, chunk);
            asked.add(copy);
            if (next == null) {
                serve();
            }
        }
    }

    public void onFed(int bytes) {
        fedBytes += bytes;
    }

    /** Does the periodic work, ten times a second. */
    public void tick() {
        busy = fedBytes >= BUSY_FEED_BYTES;
        fedBytes = 0;
        open.values()
                .removeIf(copy -> context.nowMicros() - copy.askedAtMicros
                        > context.paths().silence().microsOf(LAPSE_TICKS));
    }

    public void stop() {
        if (next != null) {
            next.cancel();
        }
    }

    private void serve() {
        next = null;
        if (asked.isEmpty()) {
            return;
        }
        OpenCopy copy = asked.iterator().next();
        asked.remove(copy);
        if (copy.askedNumber > copy.latestNumber) {
            copy.latest = copy.chunks.next();
            copy.latestNumber++;
        }
        boolean last = !copy.chunks.hasNext();
        copy.receiver.send(copy.latestNumber, last, copy.latest);
        copy.sentAtMicros = context.nowMicros();
        if (last) {
            open.remove(copy.id);
        }
        next = context.loop().schedule(1 + (busy ? copy.latest.length / BUSY_BYTES_PER_MICRO : 0), this::serve);
    }

    private interface Receiver {
        void send(int number, boolean last, byte[] chunk);
    }

    private static final class OpenCopy {
        final long id;
        final Mailbox to;
        final Receiver receiver;
        final Iterator<byte[]> chunks;
        byte[] latest = new byte[0];
        int latestNumber = -1;
        int askedNumber;
        long askedAtMicros;
        long sentAtMicros;

        OpenCopy(long id, Mailbox to, Iterator<byte[]> chunks, Receiver receiver) {
            this.id = id;
            this.to = to;
            this.receiver = receiver;
            this.chunks = chunks;
        }
    }
}
