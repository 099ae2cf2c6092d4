package dev.hawser.checker.history;

/** What a process was told about a transaction. */
public enum Fate {
    COMMITTED,
    ABORTED,
    REFUSED,
    /** Too old to tell. Only a resolution says this. */
    EXPIRED,
    UNKNOWN
}
