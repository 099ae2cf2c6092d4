package dev.hawser.client.view;

import dev.hawser.client.connection.Connection;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.wire.ToGateway;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells each main session which keys it may leave out of frames. That only saves bytes: a session begins with whole shares, shortcuts and
 * excerpts stay whole, and {@link Views} drops what it does not want. So all that matters is never to name less than a copy has.
 */
final class Narrowings {
    private final Connection connection;
    private final Map<String, KeyRanges> byName = new LinkedHashMap<>();

    Narrowings(Connection connection) {
        this.connection = connection;
    }

    void sendAll() {
        byName.forEach(this::send);
    }

    void set(String share, KeyRanges ranges) {
        KeyRanges former = ranges.isAll() ? byName.remove(share) : byName.put(share, ranges);
        if (!ranges.equals(former == null ? KeyRanges.ALL : former)) {
            send(share, ranges);
        }
    }

    private void send(String share, KeyRanges ranges) {
        connection.send(new ToGateway.Narrow(share, ranges.isAll() ? List.of() : ranges.toList(), ranges.forms()));
    }
}
