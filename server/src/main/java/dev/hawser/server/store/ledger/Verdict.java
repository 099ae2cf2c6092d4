package dev.hawser.server.store.ledger;

/**
 * One record of the ledger.
 *
 * @param attempt the attempt's number, or 0 for a fence
 * @param detail the time of a commit, or the reason for a denial
 */
record Verdict(Kind kind, long birth, int attempt, long detail) {
    enum Kind {
        COMMITTED,
        DENIED,
        FENCED
    }
}
