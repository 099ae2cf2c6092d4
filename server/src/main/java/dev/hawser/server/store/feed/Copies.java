package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.GroupState;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Hands out copies of shares, a chunk for each request, so that a hub sets the pace and commits go on in between. */
public final class Copies {
    private static final int MAX_OPEN = 256;
    private static final long LAPSE_MICROS = Micros.ofSeconds(10);

    private final GroupContext context;
    private final GroupState state;
    private final Map<Long, OpenCopy> open = new LinkedHashMap<>();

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
            copy = new OpenCopy(
                    state.index(),
                    state.share(ask.share()).freeze().chunks(context.settings().chunkBytes()));
            open.put(ask.copy(), copy);
        }
        copy.askedAtMicros = context.nowMicros();
        if (ask.chunk() == copy.latestNumber + 1) {
            copy.latest = copy.chunks.next();
            copy.latestNumber++;
        }
        if (ask.chunk() == copy.latestNumber) {
            boolean last = !copy.chunks.hasNext();
            context.sendToHub(
                    server,
                    new ToHub.CopyChunk(
                            context.group(), ask.copy(), ask.chunk(), last, copy.index, Slice.of(copy.latest)));
            if (last) {
                open.remove(ask.copy());
            }
        }
    }

    public void dropLapsed() {
        open.values().removeIf(copy -> context.nowMicros() - copy.askedAtMicros > LAPSE_MICROS);
    }

    private static final class OpenCopy {
        final long index;
        final Iterator<byte[]> chunks;
        byte[] latest = new byte[0];
        int latestNumber = -1;
        long askedAtMicros;

        OpenCopy(long index, Iterator<byte[]> chunks) {
            this.index = index;
            this.chunks = chunks;
        }
    }
}
