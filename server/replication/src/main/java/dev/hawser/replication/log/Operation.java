package dev.hawser.replication.log;

/** What an entry does. */
public sealed interface Operation permits Operation.Noop, Operation.Part, Members {
    /** Does nothing. It opens a term, or gives a rejoining replica a fresh entry to hold. */
    record Noop() implements Operation {}

    /** A command or a part of one. Parts that a term leaves without their last are void. */
    record Part(byte[] bytes, boolean last) implements Operation {}
}
