package dev.hawser.server.host.port;

import dev.hawser.server.memory.WorkAccount;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Limits the bytes that a port's connections hold in one direction. To make room it ends the connection that has been counted for longest,
 * of whoever holds the most. So nobody can make others fail by leaving messages half sent or unread. Any thread may call it.
 *
 * @param <C> what stands for a connection
 */
final class HeldBytes<C> {
    private final LongSupplier maxBytes;
    private final Consumer<C> close;
    private final Map<C, Held> oldestFirst = new LinkedHashMap<>();
    private final Map<Object, Long> bytesByHolder = new HashMap<>();
    private final WorkAccount.Part account;

    private record Held(Object holder, long bytes) {}

    HeldBytes(LongSupplier maxBytes, WorkAccount.Part account, Consumer<C> close) {
        this.account = account;
        this.close = close;
        this.maxBytes = maxBytes;
    }

    /** Notes how much a connection holds. That may close this one, or others. */
    synchronized void grow(C connection, Object holder, long bytes) {
        Held before = oldestFirst.put(connection, new Held(holder, bytes));
        if (before != null) {
            count(before.holder, -before.bytes);
        }
        count(holder, bytes);
        while (account.takenBytes() > Math.min(maxBytes.getAsLong(), account.roomBytes())) {
            C victim = oldestOfLargestHolder();
            end(victim);
            close.accept(victim);
        }
    }

    synchronized void end(C connection) {
        Held ended = oldestFirst.remove(connection);
        if (ended != null) {
            count(ended.holder, -ended.bytes);
        }
    }

    private void count(Object holder, long bytes) {
        account.add(bytes);
        bytesByHolder.merge(holder, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    private C oldestOfLargestHolder() {
        long most = Collections.max(bytesByHolder.values());
        return oldestFirst.entrySet().stream()
                .filter(entry -> bytesByHolder.getOrDefault(entry.getValue().holder, 0L) == most)
                .findFirst()
                .orElseThrow()
                .getKey();
    }
}
