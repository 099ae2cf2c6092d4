package dev.hawser;

/** Whether a process can reach the cluster. {@link Snapshot#age} says how fresh its view is. */
public enum ConnectionState {
    /** A gateway is answering. */
    CONNECTED,
    /**
     * A gateway is answering, but cannot reach the group of some open share. Commits to that share are refused. If
     * there are other shares, the view moves on with those, and {@linkplain Snapshot#unavailableShares names the ones that it lacks}. Other gateways are tried meanwhile.
     */
    DEGRADED,
    /** No gateway is answering, and the library keeps trying. Local reads work; commits end as refused. */
    DISCONNECTED,
    /** The connection has ended for good. It also closes itself after an error that may have damaged its copies, such as a full heap. */
    CLOSED
}
