package dev.hawser.spring;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import java.util.Map;

/** How a connection is doing. It is found without asking the cluster, so a health check never waits. */
record ConnectionHealth(ConnectionState state, long snapshotAgeMillis) {
    static ConnectionHealth of(Hawser hawser) {
        return new ConnectionHealth(hawser.state(), hawser.snapshot().age().toMillis());
    }

    /** A degraded connection is down too, as its view stands still and some commits are refused. */
    boolean isUp() {
        return state == ConnectionState.CONNECTED;
    }

    Map<String, Object> details() {
        return Map.of("state", state.name(), "snapshotAgeMillis", snapshotAgeMillis);
    }
}
