package dev.hawser.server.host.port;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the bytes of the messages that are still arriving at a port. To make room it closes the connection with the oldest
 * message of whoever holds the most, so nobody can make the messages of others fail by leaving some half sent. Any thread may call it.
 */
final class PartialMessages {
    private final LongSupplier maxBytes;
    private final Map<Channel, Partial> oldestFirst = new LinkedHashMap<>();
    private final Map<Object, Long> bytesByHolder = new HashMap<>();
    private long totalBytes;

    private record Partial(Object holder, long bytes) {}

    PartialMessages(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Notes how much of a channel's message has come. That may close this channel, or others. */
    synchronized void grow(Channel channel, Object holder, long bytes) {
        Partial before = oldestFirst.put(channel, new Partial(holder, bytes));
        if (before != null) {
            count(before.holder, -before.bytes);
        }
        count(holder, bytes);
        while (totalBytes > maxBytes.getAsLong()) {
            Channel victim = oldestOfLargestHolder();
            end(victim);
            victim.close();
        }
    }

    synchronized void end(Channel channel) {
        Partial ended = oldestFirst.remove(channel);
        if (ended != null) {
            count(ended.holder, -ended.bytes);
        }
    }

    private void count(Object holder, long bytes) {
        totalBytes += bytes;
        bytesByHolder.merge(holder, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    private Channel oldestOfLargestHolder() {
        long most = Collections.max(bytesByHolder.values());
        return oldestFirst.entrySet().stream()
                .filter(entry -> bytesByHolder.getOrDefault(entry.getValue().holder, 0L) == most)
                .findFirst()
                .orElseThrow()
                .getKey();
    }
}
