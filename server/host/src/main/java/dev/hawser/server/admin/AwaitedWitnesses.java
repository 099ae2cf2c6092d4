package dev.hawser.server.admin;

import java.util.List;

/**
 * Whom a store that has started must still hear from, before its replicas may elect a leader on the strength of their disk.
 *
 * @param count how many of those stores must answer
 */
public record AwaitedWitnesses(int count, List<Integer> stores) {
    public static final AwaitedWitnesses NONE = new AwaitedWitnesses(0, List.of());
}
