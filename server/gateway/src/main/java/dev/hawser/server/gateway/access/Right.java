package dev.hawser.server.gateway.access;

/** What may be done with a share. Each right includes those before it. */
public enum Right {
    /** Open it, and read it in transactions. */
    READ,
    /** Create it, and write to it. */
    WRITE,
    /** Delete it. Granted on every share, it also allows operators' commands and resolving the transactions of others. */
    ADMIN
}
