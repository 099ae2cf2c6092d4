package dev.hawser;

/** What {@link Hawser#resolve} found out. Committed and aborted are final, and every process gets the same answer. */
public sealed interface Resolution {
    /** It committed, at this time. */
    record Committed(long time) implements Resolution {}

    /** It was not applied, and now never will be. A transaction that only read leaves no record, so it gets this too. */
    record Aborted() implements Resolution {}

    /** It is older than the cluster's memory of outcomes. It may or may not have committed, but cannot any more. */
    record Expired() implements Resolution {}

    /** Part of the cluster did not answer in time. Ask again. */
    record Unknown() implements Resolution {}
}
