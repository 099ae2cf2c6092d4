package dev.hawser;

/**
 * A feed was to be opened whose consumer does not exist. Either nobody has created it, or it was removed, or a restore or a recovery has
 * lost it. In the last three cases its position is gone, and a new consumer may miss commits.
 */
public final class NoSuchConsumerException extends HawserException {
    private static final long serialVersionUID = 1;

    public NoSuchConsumerException(String consumer, String pattern) {
        super(
                ("There is no consumer '%1$s'. If it is new, create it once, with createFeed or: hawser consumers --create %1$s '%2$s'."
                                + " If it has read before, it was removed or lost with its position, and a new one may miss commits.")
                        .formatted(consumer, pattern));
    }
}
