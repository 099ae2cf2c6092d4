package dev.hawser.spring;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Snapshot;
import java.util.List;
import java.util.Map;

/** How a connection is doing. It is found without asking the cluster, so a health check never waits. */
record ConnectionHealth(ConnectionState state, long snapshotAgeMillis, List<String> unavailableShares) {
    /** This is well beyond the stall that comes before a lost group's shares are set aside, which strikes all instances at once. */
    private static final long FRESH_MILLIS = 10_000;

    static ConnectionHealth of(Hawser hawser) {
        Snapshot snapshot = hawser.snapshot();
        return new ConnectionHealth(hawser.state(), snapshot.age().toMillis(), snapshot.unavailableShares());
    }

    /**
     * A degraded connection is up while its view moves on with its other shares. A lost group is lost to every instance of a service, so
     * taking them out of service for it would spread the outage to all shares.
     */
    boolean isUp() {
        return (state == ConnectionState.CONNECTED || state == ConnectionState.DEGRADED)
                && snapshotAgeMillis < FRESH_MILLIS;
    }

    Map<String, Object> details() {
        return Map.of(
                "state", state.name(), "snapshotAgeMillis", snapshotAgeMillis, "unavailableShares", unavailableShares);
    }
}
