package dev.hawser.server.host.mesh;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Knows which large messages of a connection are on their way, by asking the receiver for receipts.
 *
 * <p>A busy leader's appends are all large, and a receipt for each would double its followers' packets. So for a moment after a receipt has come
 * at once, the requests for moderate appends are put off, and then made together. A link that has just narrowed is noticed that much later.
 * Other senders bound their memory by what is on its way, so they must know at once.
 */
final class Receipts {
    static final long PUT_OFF_MICROS = 40_000;
    static final long PROMPT_MICROS = 10_000;
    static final int MODERATE_BYTES = 4 * Mesh.LARGE_MESSAGE_BYTES;

    private record Awaited(int tag, long sinceMicros) {}

    private final Loop loop;
    private final IntConsumer ask;
    private final IntConsumer onEnded;
    private final Queue<Awaited> awaited = new ArrayDeque<>();
    private final Set<Integer> putOff = new LinkedHashSet<>();
    private boolean isPuttingOff;

    /** Takes what asks for a receipt behind the messages to a mailbox's tag, and what hears that those have arrived or been lost. */
    Receipts(Loop loop, IntConsumer ask, IntConsumer onEnded) {
        this.loop = loop;
        this.ask = ask;
        this.onEnded = onEnded;
    }

    boolean areAwaited() {
        return !awaited.isEmpty();
    }

    void onSent(int tag, int bytes) {
        if (bytes < Mesh.LARGE_MESSAGE_BYTES) {
            return;
        }
        if (isPuttingOff && bytes < MODERATE_BYTES && Tags.kindOf(tag) == Mailbox.Kind.RAFT) {
            putOff.add(tag);
        } else {
            askFor(tag);
        }
    }

    void onReceipt() {
        Awaited oldest = awaited.poll();
        if (oldest == null) {
            return;
        }
        onEnded.accept(oldest.tag);
        if (!isPuttingOff && loop.nowMicros() - oldest.sinceMicros < PROMPT_MICROS) {
            isPuttingOff = true;
            loop.schedule(PUT_OFF_MICROS, () -> {
                isPuttingOff = false;
                putOff.forEach(this::askFor);
                putOff.clear();
            });
        }
    }

    /** Hears that the connection has ended. */
    void onLost() {
        putOff.clear();
        while (!awaited.isEmpty()) {
            onEnded.accept(awaited.remove().tag);
        }
    }

    private void askFor(int tag) {
        awaited.add(new Awaited(tag, loop.nowMicros()));
        ask.accept(tag);
    }
}
