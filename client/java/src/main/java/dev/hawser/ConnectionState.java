package dev.hawser;

/** Whether a process can reach the cluster. {@link Snapshot#age} says how fresh its view is. */
public enum ConnectionState {
    /** A gateway is answering. */
    CONNECTED,
    /**
     * A gateway is answering, but cannot reach the group of some open share. Commits to that share are refused, and the
     * view stands still until the group is back or the share is closed. Other gateways are tried meanwhile.
     */
    DEGRADED,
    /** No gateway is answering, and the library keeps trying. Local reads work; commits end as refused. */
    DISCONNECTED,
    /** The connection has ended for good. */
    CLOSED
}
