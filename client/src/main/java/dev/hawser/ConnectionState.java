package dev.hawser;

/** Whether a process can reach the cluster. {@link Snapshot#age} says how fresh its view is. */
public enum ConnectionState {
    /** A gateway is answering. */
    CONNECTED,
    /** No gateway is answering, and the library keeps trying. Local reads work; commits end as refused. */
    DISCONNECTED,
    /** The connection has ended for good. */
    CLOSED
}
