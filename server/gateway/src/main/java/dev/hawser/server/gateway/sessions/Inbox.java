package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.server.memory.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The packet that a connection is taking, and those that were read before the {@link Throttle} could stop the link. The port no longer
 * counts them, so they may wait through a rest only if their identity has room for them.
 */
final class Inbox {
    private static final int OVERHEAD_BYTES_PER_PACKET = 96;

    /** Room is taken in steps, as a budget lets small work have nearly all of it. */
    private static final long STEP_BYTES = 128 << 10;

    private final MemoryBudget budget;
    private final Deque<Packet> packets = new ArrayDeque<>(1);
    private Object holder = this;
    private long heldBytes;
    private long chargedBytes;

    private record Packet(ByteReader reader, int heldBytes) {}

    Inbox(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Must be called before anything has waited. */
    void chargeTo(Object holder) {
        this.holder = holder;
    }

    void add(ByteReader reader, int bytes) {
        var packet = new Packet(reader, bytes + OVERHEAD_BYTES_PER_PACKET);
        packets.add(packet);
        heldBytes += packet.heldBytes;
    }

    @Nullable
    ByteReader first() {
        return packets.isEmpty() ? null : packets.element().reader;
    }

    void removeFirst() {
        heldBytes -= packets.remove().heldBytes;
        if (packets.isEmpty()) {
            clear();
        }
    }

    /** Takes room for all its packets until it is empty again, and tells whether there was enough. */
    boolean tryKeep() {
        if (heldBytes > chargedBytes) {
            long dueBytes = Math.max(STEP_BYTES, heldBytes - chargedBytes);
            if (!budget.tryTake(holder, dueBytes)) {
                return false;
            }
            chargedBytes += dueBytes;
        }
        return true;
    }

    void clear() {
        if (chargedBytes > 0) {
            budget.giveBack(holder, chargedBytes);
        }
        packets.clear();
        heldBytes = 0;
        chargedBytes = 0;
    }
}
