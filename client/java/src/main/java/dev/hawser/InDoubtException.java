package dev.hawser;

/**
 * A snapshot cannot tell an object's value: a commit across shares may have changed it, and a group that must confirm
 * that commit is down. Other objects stay readable. A transaction waits instead.
 */
public final class InDoubtException extends HawserException {
    private static final long serialVersionUID = 1;

    public InDoubtException(String share, String key) {
        super(key + " in share '" + share + "' is in doubt: a commit that changes it waits for a part of the cluster "
                + "that is down. Read it from a later snapshot, or in a transaction, which waits.");
    }
}
