package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands out copies of shares, a small chunk for each request and one chunk at a time, so that commits go on in between.
 *
 * <p>A copy shares this leader's thread and network with the commits, and a hub would take all of both. So while the
 * group is busy, all hubs together get a fixed rate.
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
    private final Map<Long, OpenCopy> open = new LinkedHashMap<>();
    private final Set<OpenCopy> asked = new LinkedHashSet<>();
    private long fedBytes;
    private boolean busy;
    private @Nullable Timer next;

    public Copies(GroupContext context, GroupState state) {
        this.context = context;
        this.state = state;
    }

    public void onAsk(int server, ToGroup.AskCopy ask) {
        OpenCopy copy = open.get(ask.copy());
        if (copy == null) {
            if (ask.chunk() != 0 || ask.minIndex() > state.index() || open.size() >= MAX_OPEN) {
                return;
            }
            int chunkBytes = Math.min(context.settings().chunkBytes(), MAX_CHUNK_BYTES);
            copy = new OpenCopy(
                    server,
                    ask.copy(),
                    state.index(),
                    state.share(ask.share()).freeze().chunks(chunkBytes));
            open.put(ask.copy(), copy);
        }
        copy.askedAtMicros = context.nowMicros();
        if (ask.chunk() == copy.latestNumber || ask.chunk() == copy.latestNumber + 1) {
            copy.askedNumber = Math.max(copy.askedNumber, ask.chunk());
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
        context.sendToHub(
                copy.server,
                new ToHub.CopyChunk(
                        context.group(), copy.id, copy.latestNumber, last, copy.index, Slice.of(copy.latest)));
        if (last) {
            open.remove(copy.id);
        }
        next = context.loop().schedule(1 + (busy ? copy.latest.length / BUSY_BYTES_PER_MICRO : 0), this::serve);
    }

    private static final class OpenCopy {
        final int server;
        final long id;
        final long index;
        final Iterator<byte[]> chunks;
        byte[] latest = new byte[0];
        int latestNumber = -1;
        int askedNumber;
        long askedAtMicros;

        OpenCopy(int server, long id, long index, Iterator<byte[]> chunks) {
            this.server = server;
            this.id = id;
            this.index = index;
            this.chunks = chunks;
        }
    }
}
