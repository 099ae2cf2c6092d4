package dev.hawser.server.store.turns;

/** The kinds of turn whose leases are reckoned differently. */
public enum TurnKind {
    ORDINARY,
    /** It writes a hot key, so a queue waits for it. */
    HOT,
    /** The same, and it comes through the leader's own server, which takes about half as long. */
    HOT_AND_DIRECT
}
