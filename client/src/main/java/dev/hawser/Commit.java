package dev.hawser;

/** One transaction's changes to the shares that this process has open. */
public interface Commit extends ChangeSet {
    /** Returns the id of the transaction. */
    TransactionId id();

    /**
     * Returns its cluster time. Commits that have nothing in common may share a time. One that was in doubt has the time
     * at which it was settled, which is later than the one that its outcome gives.
     */
    long time();
}
