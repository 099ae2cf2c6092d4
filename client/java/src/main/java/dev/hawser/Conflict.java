package dev.hawser;

/**
 * The object on which a transaction failed.
 *
 * @param key the collection's name and the object's key, as in {@code slots/A-12-3}
 * @param label the {@linkplain TransactionOptions#labelled label} of the transaction that failed, or empty
 */
public record Conflict(String share, String key, String label) {
    /** What the library says of an object on which transactions keep conflicting. */
    public static final String ADVICE =
            "If many writers change this object, let the leader compute the change, as with Update.add or Update.max, and do not read it.";

    @Override
    public String toString() {
        return (label.isEmpty() ? "" : "'" + label + "' ") + "on " + key + " in share " + share;
    }
}
