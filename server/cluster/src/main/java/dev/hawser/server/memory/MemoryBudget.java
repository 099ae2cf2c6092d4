package dev.hawser.server.memory;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory that clients' work in progress holds in a gateway, or in a server's leaders. Any thread may use it.
 *
 * <p>A holder must leave as much free as it takes. So a lone one gets half, a second gets half of the rest, and however
 * greedy some are there is room for a newcomer. Small work need leave only room for a thousand more of its size. So it
 * goes on while large work of the same holder is turned away, which matters where many clients share an identity.
 */
public final class MemoryBudget {
    /**
     * The largest attempt takes 48 MB, and must fit into half. The limit does not grow with the heap, because it also
     * bounds how much work a small attempt can find ahead of it.
     */
    public static final long MOST_BYTES = 128 << 20;

    private static final int ROOM_LEFT_IN_OWN_SIZES = 1_024;
    private static final int PARTS_FOR_OPTIONAL = 4;

    private final LongSupplier limitBytes;
    private final WorkAccount.Part account;
    private final Map<Object, Held> heldByHolder = new HashMap<>();

    private static final class Held {
        long bytes;
    }

    public MemoryBudget(long limitBytes) {
        this(() -> limitBytes, WorkAccount.boundless());
    }

    /** Makes a budget whose limit moves, as {@link Heap#roomForWork} does, and that also needs room in an account. */
    public MemoryBudget(LongSupplier limitBytes, WorkAccount.Part account) {
        this.account = account;
        this.limitBytes = limitBytes;
    }

    public long limitBytes() {
        return limitBytes.getAsLong();
    }

    public long takenBytes() {
        return account.takenBytes();
    }

    /** Takes room for a piece of work, if the holder may have it. Holders are told apart by {@code equals}. */
    public synchronized boolean tryTake(Object holder, long bytes) {
        return tryTake(holder, bytes, ROOM_LEFT_IN_OWN_SIZES * bytes, limitBytes());
    }

    /** Takes room for what may be held for good. However small that is, the holder must leave as much free as it has. */
    public synchronized boolean tryTakeForLong(Object holder, long bytes) {
        return tryTake(holder, bytes, Long.MAX_VALUE, limitBytes());
    }

    /** Does the same for what only saves work. That is kept only while most of the budget is free. */
    public synchronized boolean tryTakeOptional(Object holder, long bytes) {
        return tryTake(holder, bytes, Long.MAX_VALUE, limitBytes() / PARTS_FOR_OPTIONAL);
    }

    private boolean tryTake(Object holder, long bytes, long mostToLeaveBytes, long mostBytes) {
        Held held = heldByHolder.get(holder);
        long ownBytes = (held == null ? 0 : held.bytes) + bytes;
        long mustLeaveBytes = Math.min(ownBytes, mostToLeaveBytes);
        if (takenBytes() + bytes + mustLeaveBytes > mostBytes || !account.hasRoomFor(bytes, mostToLeaveBytes)) {
            return false;
        }
        add(holder, held, bytes);
        return true;
    }

    /** Takes room for work that a gateway has let in. The limit may have fallen since, so any size passes while nothing else is held. */
    public synchronized boolean tryTakeAdmitted(Object holder, long bytes) {
        if (takenBytes() > 0) {
            return tryTake(holder, bytes);
        }
        add(holder, heldByHolder.get(holder), bytes);
        return true;
    }

    public synchronized void giveBack(Object holder, long bytes) {
        Held held = heldByHolder.get(holder);
        long ownBytes = held == null ? 0 : held.bytes;
        invariant(bytes <= ownBytes, "%s bytes are given back, of %s that were taken", bytes, ownBytes);
        add(holder, held, -bytes);
    }

    private void add(Object holder, @Nullable Held known, long bytes) {
        Held held = known != null ? known : heldByHolder.computeIfAbsent(holder, unused -> new Held());
        held.bytes += bytes;
        account.add(bytes);
        if (held.bytes == 0) {
            heldByHolder.remove(holder);
        }
    }
}
