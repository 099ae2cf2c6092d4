package dev.hawser.checker;

/** One run of a transaction's body. */
record Attempt(Transaction transaction, Observation snapshot, Appended[] appends) {
    /** A value that an attempt appends. */
    record Appended(ListHistory list, long value) {}

    @SuppressWarnings("ReferenceEquality") // Two runs can be alike in everything.
    boolean isLast() {
        return transaction.lastAttempt == this;
    }
}
