package dev.hawser;

/**
 * A handle on a named collection in a share. It holds no data, and any thread may use it. Reads are local and never
 * block. In a transaction they see its own writes, and a change to what they saw is a conflict. A write that is called
 * <i>blind</i> reads nothing, so it does not make its transaction conflict with other writers.
 */
public interface SharedCollection {
    /** Returns the name of the share. */
    String share();

    /** Returns the collection's name. */
    String name();

    /** Returns whether the changes touch this collection, if only in that some of it goes into doubt or comes out of it. */
    boolean changedIn(ChangeSet changes);
}
