package dev.hawser.server.host.port;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the bytes of the large messages that are still arriving at a port. To make room it closes the connection with the oldest
 * message of whoever holds the most, so nobody can make the messages of others fail by leaving some half sent. Any thread may call it.
 */
final class PartialMessages {
    private final LongSupplier maxBytes;
    private final Map<Channel, Partial> oldestFirst = new LinkedHashMap<>();
    private long totalBytes;

    private record Partial(Object holder, long bytes) {}

    PartialMessages(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Notes how much of a channel's message has come. That may close this channel, or others. */
    synchronized void grow(Channel channel, Object holder, long bytes) {
        Partial before = oldestFirst.put(channel, new Partial(holder, bytes));
        totalBytes += bytes - (before == null ? 0 : before.bytes);
        while (totalBytes > maxBytes.getAsLong()) {
            Channel victim = oldestOfLargestHolder();
            end(victim);
            victim.close();
        }
    }

    synchronized void end(Channel channel) {
        Partial ended = oldestFirst.remove(channel);
        totalBytes -= ended == null ? 0 : ended.bytes;
    }

    private Channel oldestOfLargestHolder() {
        Map<Object, Long> held = new HashMap<>();
        oldestFirst.values().forEach(partial -> held.merge(partial.holder, partial.bytes, Long::sum));
        long most = held.values().stream().mapToLong(Long::longValue).max().orElseThrow();
        return oldestFirst.entrySet().stream()
                .filter(entry -> held.getOrDefault(entry.getValue().holder, 0L) == most)
                .findFirst()
                .orElseThrow()
                .getKey();
    }
}
