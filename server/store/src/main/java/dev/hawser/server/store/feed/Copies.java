package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.SharePiece;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Moves;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands out copies of shares, to hubs and to the targets of moves, a small chunk for each request and each pass of the loop, so that commits go on in between.
 *
 * <p>A follower hands out copies too, to the hubs that it feeds. It only sends what it has, and leaves all other answers to the leader.
 *
 * <p>A copy shares this replica's threads and network with the commits, and a hub would take all of both. So while the
 * group is busy, all of them together get one {@link CopyWindow}. On a {@linkplain CopyLink narrow link}, the oldest go first. A hub
 * waits for a first chunk without end, but begins again if a later one is late.
 *
 * <p>A frozen share keeps alive all that is overwritten later, and any number of hubs may be slow. So each chunk for a hub is cut from the
 * share as it then is, and the hub evens them out with the feed. A move's pass is frozen, and a target has one at a time.
 *
 * <p>Keys may be added ahead of a hub's copy faster than its chunks go. So once it has sent as many keys as the share had at first, the
 * rest is cut from a frozen share. Such copies take turns, unless there is room for several.
 */
public final class Copies {
    private static final int LAPSE_TICKS = 100;
    private static final int MAX_CHUNK_BYTES = 128 << 10;
    private static final long LOOK_AT_LINK_MICROS = 2_000;

    private final GroupContext context;
    private final GroupState state;
    private final FeedTail tail;
    private final Map<Long, OpenCopy> open = new LinkedHashMap<>();
    private final Set<OpenCopy> asked = new LinkedHashSet<>();

    private final CopyWindow window = new CopyWindow();
    private final CopyLink link;
    private final boolean isFollower;
    private final BooleanSupplier isCrowded;

    /** It counts on from the term, or from a random number above all terms, so that no two give out the same. */
    private long latestOpening;

    private long fedBytes;
    private boolean busy;
    private Timer nextServing = Timer.NONE;
    private long nextServingAtMicros = Long.MAX_VALUE;
    private int cutting;
    private long servedBytes;

    public Copies(GroupContext context, GroupState state, FeedTail tail, int term, BooleanSupplier isCrowded) {
        this(context, state, tail, term, false, isCrowded);
    }

    /** Hubs ask a follower only while its group is busy. */
    static Copies ofFollower(GroupContext context, GroupState state, FeedTail tail) {
        return new Copies(
                context, state, tail, context.loop().random().nextInt(1 << 30, Integer.MAX_VALUE), true, () -> false);
    }

    private Copies(
            GroupContext context,
            GroupState state,
            FeedTail tail,
            int term,
            boolean isFollower,
            BooleanSupplier isCrowded) {
        this.isCrowded = isCrowded;
        this.isFollower = isFollower;
        this.context = context;
        this.state = state;
        this.tail = tail;
        link = new CopyLink(to ->
                context.paths().isCarrying(to) && context.paths().liveness().isUp(to.server()));
        latestOpening = (long) term << 32;
    }

    public void onAsk(int server, ToGroup.AskCopy ask) {
        if (ask.chunk() == 0 && !open.containsKey(ask.copy()) && ask.minIndex() <= state.index()) {
            begin(server, ask);
        }
        onAsk(ask.copy(), ask.chunk());
    }

    /** Opens a copy if the share is here by the move that the hub names. A state that has not seen that move must stay silent. */
    private void begin(int server, ToGroup.AskCopy ask) {
        if (isFollower && !(isHere(ask) && ask.extent() == ToGroup.AskCopy.Extent.OBJECTS)) {
            return;
        }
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
        } else if (place.move() == ask.move() && ask.extent() == ToGroup.AskCopy.Extent.SINCE_ARRIVAL) {
            Slice missed = tail.entriesOf(ask.share(), arriving ? state.index() : place.index(), ask.minIndex());
            context.sendToHub(
                    server,
                    missed != null
                            ? new ToHub.Missed(group, ask.copy(), missed)
                            : new ToHub.Elsewhere(group, ask.copy(), ask.move(), group));
        } else if (isHere(ask) && ask.extent() == ToGroup.AskCopy.Extent.NOTHING) {
            long index = state.index();
            context.sendToHub(
                    server,
                    new ToHub.TailStart(group, ask.copy(), index, state.eras().at(index), state.last()));
        } else if (isHere(ask)) {
            open(new HubCopy(server, ask));
        }
    }

    private boolean isHere(ToGroup.AskCopy ask) {
        Moves.Place place = state.moves().placeOf(ask.share());
        return place.move() == ask.move() && place.stage() == Moves.Stage.HERE && !state.hasEnded(ask.share());
    }

    public void onAsk(int server, ToGroup.AskPast ask) {
        long index = ask.fed().index();
        if (index <= state.index() && state.eras().at(index) == ask.fed().era()) {
            context.sendToHub(server, PastPages.answer(context.group(), ask, state, tail, chunkBytes()));
        }
    }

    /** Takes a request from the leader of a move's target. */
    public void onAsk(int server, ToGroup.AskPiece ask) {
        if (state.moves().isSealedForAnother(ask.share(), ask.move(), ask.target())) {
            return;
        }
        Moves.Pass pass = ask.number() == 0 && !open.containsKey(ask.pass())
                ? state.moves().passFor(ask.share(), ask.move(), ask.since())
                : null;
        if (pass != null) {
            open.values().removeIf(copy -> copy instanceof PassCopy earlier && earlier.isReplacedBy(server, ask));
            asked.retainAll(open.values());
            open(new PassCopy(server, ask, pass));
        }
        onAsk(ask.pass(), ask.number());
    }

    public boolean isOnePiece(Moves.Pass pass) {
        Iterator<byte[]> chunks = chunksOf(pass);
        chunks.next();
        return !chunks.hasNext();
    }

    private void open(OpenCopy copy) {
        if (open.size() >= context.sizeOf(Size.OPEN_COPIES)) {
            dropOneAbandoned();
        }
        if (open.size() < context.sizeOf(Size.OPEN_COPIES)) {
            open.put(copy.id, copy);
        }
    }

    /** A hub does not say when it gives a copy up. But if it has more than a few, it has probably given up those that are silent longest. */
    private void dropOneAbandoned() {
        open.values().stream()
                .filter(copy -> countFor(copy.to) > ToGroup.AskCopy.USUALLY_AT_ONCE)
                .min(Comparator.comparingLong(copy -> copy.askedAtMicros))
                .ifPresent(copy -> asked.remove(open.remove(copy.id)));
    }

    private long countFor(Mailbox receiver) {
        return open.values().stream().filter(copy -> copy.to.equals(receiver)).count();
    }

    private Iterator<byte[]> chunksOf(Moves.Pass pass) {
        return pass.copy().chunksAfter(pass.since(), chunkBytes());
    }

    private boolean mayFreeze(long bytes) {
        long frozenBytes = open.values().stream()
                .mapToLong(copy -> copy instanceof HubCopy hub && hub.frozen != null ? hub.frozen.heldBytes : 0)
                .sum();
        return frozenBytes == 0 || frozenBytes + bytes <= context.heap().roomForFrozenShares(context.group());
    }

    private int chunkBytes() {
        return Math.min(context.settings().chunkBytes(), MAX_CHUNK_BYTES);
    }

    private void onAsk(long id, int chunk) {
        OpenCopy copy = open.get(id);
        if (copy == null) {
            return;
        }
        copy.askedAtMicros = context.nowMicros();
        boolean isLost = chunk == copy.latestNumber
                && !context.courier().mayBeOnItsWay(copy.to, copy.sentBytes, context.nowMicros() - copy.sentAtMicros);
        boolean isNext = chunk == copy.latestNumber + 1;
        if (copy.isBeingCut || !(isLost || isNext)) {
            return;
        }
        if (isNext && copy instanceof HubCopy && !isCrowded.getAsBoolean()) {
            window.onArrived(id);
        }
        if (isNext && !asked.contains(copy)) {
            link.onAsked(copy.to, id, chunk == 0);
        }
        copy.askedNumber = Math.max(copy.askedNumber, chunk);
        asked.add(copy);
        serveAfter(0);
    }

    /** Returns how much it has sent since the last call. */
    public long takeServedBytes() {
        long taken = servedBytes;
        servedBytes = 0;
        return taken;
    }

    public void onFed(int bytes) {
        fedBytes += bytes;
    }

    /** Does the periodic work, ten times a second. */
    public void tick() {
        busy = fedBytes >= context.sizeOf(Size.BUSY_FEED_BYTES);
        fedBytes = 0;
        dropLapsed();
    }

    boolean isIdle() {
        return open.isEmpty();
    }

    void dropLapsed() {
        open.values()
                .removeIf(copy -> context.nowMicros() - copy.askedAtMicros
                        > context.paths().silence().microsOf(LAPSE_TICKS));
        asked.removeIf(copy -> !open.containsKey(copy.id));
    }

    private void serveAfter(long micros) {
        long atMicros = context.nowMicros() + 1 + micros;
        if (!asked.isEmpty() && atMicros < nextServingAtMicros) {
            nextServing.cancel();
            nextServingAtMicros = atMicros;
            nextServing = context.loop().schedule(1 + micros, this::serve);
        }
    }

    /** A cut waits its turn on the objects' thread, so several are under way at once. */
    private void serve() {
        nextServingAtMicros = Long.MAX_VALUE;
        long waitMicros =
                window.microsUntilRoom((long) cutting * chunkBytes(), isCrowded.getAsBoolean(), context.nowMicros());
        if (waitMicros == 0 && !asked.isEmpty()) {
            OpenCopy copy = nextToServe();
            if (copy == null) {
                serveAfter(LOOK_AT_LINK_MICROS);
                return;
            }
            asked.remove(copy);
            copy.isBeingCut = true;
            cutting++;
            copy.send(bytes -> onSent(copy, bytes));
        }
        serveAfter(waitMicros);
    }

    private @Nullable OpenCopy nextToServe() {
        long nowMicros = context.nowMicros();
        boolean hasRoom = link.hasRoom((long) cutting * chunkBytes(), nowMicros);
        if (hasRoom && !link.isNarrow(nowMicros)) {
            return asked.iterator().next();
        }
        for (OpenCopy copy : asked) {
            if (!copy.waitsForLink() || (hasRoom && link.isDueForTrial(copy.to, nowMicros))) {
                return copy;
            }
        }
        return hasRoom
                ? open.values().stream().filter(asked::contains).findFirst().orElse(null)
                : null;
    }

    private void onSent(OpenCopy copy, int bytes) {
        if (copy instanceof HubCopy) {
            if (bytes >= Mesh.LARGE_MESSAGE_BYTES) {
                // The link takes a chunk that the mesh is not carrying to have arrived.
                context.courier().flush(copy.to);
            }
            link.onSent(copy.to, copy.id, bytes, copy.isOver(), context.nowMicros());
        }
        copy.isBeingCut = false;
        cutting--;
        copy.sentBytes = bytes;
        servedBytes += bytes;
        copy.sentAtMicros = context.nowMicros();
        if (copy.isOver()) {
            open.remove(copy.id, copy);
        }
        if (busy || isFollower) {
            window.onSent(copy.id, bytes, context.nowMicros());
        }
        serveAfter(0);
    }

    private abstract static class OpenCopy {
        final long id;
        final Mailbox to;
        int latestNumber = -1;
        int askedNumber;
        long askedAtMicros;
        long sentAtMicros;
        int sentBytes;
        boolean isBeingCut;

        OpenCopy(long id, Mailbox to) {
            this.id = id;
            this.to = to;
        }

        /** Sends the chunk that has been asked for, which is the latest or the one after it, now or soon, and then tells its size. */
        abstract void send(IntConsumer onSent);

        abstract boolean isOver();

        /** A move has one piece on its way, and a small share is one small message, so neither of them does. */
        boolean waitsForLink() {
            return false;
        }
    }

    /** A share as of an index, and the most that it can keep alive. */
    private record Version(ShareCopy share, long index, long heldBytes) {}

    private record Cut(ShareCopy.Stretch stretch, long keysInShare) {}

    private final class HubCopy extends OpenCopy {
        private final int server;
        private final ToGroup.AskCopy ask;
        private final long opening = ++latestOpening;
        private final boolean isLarge;

        /** Remembered deletes may far outweigh the objects, and a hub needs them only to spare a late process a fresh copy. */
        private final boolean hasDeletes = context.heap().clusterLevel() == Heap.Level.ROOMY;

        /** A chunk that is sent again must be the same, as it is not known which of the two the hub takes. */
        private ToHub.@Nullable CopyChunk latest;

        private @Nullable Key nextKey = KeyRange.ALL.from();

        /** How many more keys it sends before it is taken to be chasing a writer. */
        private long keysLeft;

        private @Nullable Version frozen;

        HubCopy(int server, ToGroup.AskCopy ask) {
            super(ask.copy(), new Mailbox(server, Mailbox.Kind.HUB, 0));
            this.server = server;
            this.ask = ask;
            isLarge = state.recentBytesOf(ask.share()) >= Mesh.LARGE_MESSAGE_BYTES;
        }

        @Override
        boolean waitsForLink() {
            return isLarge;
        }

        @Override
        void send(IntConsumer onSent) {
            if (!isHere(ask)) {
                nextKey = null;
                // This tells the hub what has become of the share.
                begin(server, ask);
                onSent.accept(0);
            } else if (latest != null && askedNumber <= latestNumber) {
                sendChunk(latest, onSent);
            } else {
                cut(Objects.requireNonNull(nextKey), onSent);
            }
        }

        private void cut(Key from, IntConsumer onSent) {
            if (latest != null && frozen == null && keysLeft <= 0 && isNextToFreeze()) {
                freezeIfThereIsRoom();
            }
            int bytes = chunkBytes();
            if (frozen != null) {
                sendChunk(advance(from, frozen.share.stretchFrom(from, bytes), frozen.index), onSent);
                return;
            }
            long index = state.index();
            state.readInTurn(
                    ask.share(),
                    share -> new Cut(share.stretchFrom(from, bytes, hasDeletes), share.keyCount(hasDeletes)),
                    context.loop(),
                    cut -> {
                        keysLeft = latest == null ? cut.keysInShare : keysLeft;
                        sendChunk(advance(from, cut.stretch, index), onSent);
                    });
        }

        private void freezeIfThereIsRoom() {
            ShareObjects share = state.share(ask.share());
            if (mayFreeze(share.heldBytes())) {
                ShareCopy now = share.freeze();
                frozen = new Version(hasDeletes ? now : now.withoutDeletes(), state.index(), share.heldBytes());
            }
        }

        private ToHub.CopyChunk advance(Key from, ShareCopy.Stretch stretch, long index) {
            keysLeft -= stretch.keyCount();
            nextKey = stretch.next();
            latestNumber++;
            return new ToHub.CopyChunk(
                    context.group(),
                    id,
                    opening,
                    latestNumber,
                    isOver(),
                    index,
                    state.eras().at(index),
                    from,
                    Slice.of(stretch.chunk()));
        }

        private void sendChunk(ToHub.CopyChunk chunk, IntConsumer onSent) {
            latest = chunk;
            context.sendToHub(server, chunk);
            onSent.accept(chunk.data().length());
        }

        /** The oldest goes first, or one hub could lose every turn. One that has fallen silent holds nobody up. */
        private boolean isNextToFreeze() {
            long sinceMicros = context.nowMicros() - context.paths().silence().redialMicros();
            return open.values().stream()
                    .takeWhile(copy -> !copy.equals(this))
                    .noneMatch(copy -> copy instanceof HubCopy older
                            && older.frozen == null
                            && older.keysLeft <= 0
                            && older.askedAtMicros >= sinceMicros);
        }

        @Override
        boolean isOver() {
            return nextKey == null;
        }
    }

    private final class PassCopy extends OpenCopy {
        private final ToGroup.AskPiece ask;
        private final Moves.Pass pass;
        private final Bookmark cutAt =
                new Bookmark(context.group(), state.eras().at(state.index()), state.index());
        private final Iterator<byte[]> chunks;
        private byte[] latest = new byte[0];

        PassCopy(int server, ToGroup.AskPiece ask, Moves.Pass pass) {
            super(ask.pass(), new Mailbox(server, Mailbox.Kind.GROUP, ask.target()));
            this.ask = ask;
            this.pass = pass;
            chunks = chunksOf(pass);
        }

        boolean isReplacedBy(int asker, ToGroup.AskPiece other) {
            return asker == to.server() && other.target() == ask.target() && other.share() == ask.share();
        }

        @Override
        void send(IntConsumer onSent) {
            if (askedNumber > latestNumber) {
                latest = chunks.next();
                latestNumber++;
            }
            var piece = new SharePiece(
                    ask.share(),
                    ask.move(),
                    cutAt,
                    pass.since(),
                    latestNumber,
                    isOver(),
                    pass.through(),
                    pass.sealed(),
                    latest);
            context.courier().send(to, new ToGroup.Piece(id, piece));
            onSent.accept(latest.length);
        }

        @Override
        boolean isOver() {
            return !chunks.hasNext();
        }
    }
}
