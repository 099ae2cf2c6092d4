package dev.hawser.replication.log;

import java.util.List;

/** What an entry does. */
public sealed interface Operation permits Operation.Noop, Operation.Admit, Operation.Part, Members {
    /** Does nothing. It opens a term, or lets a new checkpoint be written. */
    record Noop() implements Operation {}

    /**
     * The fresh entry by which these servers' replicas rejoin. Every run of theirs that an earlier entry admitted is
     * replaced, and counts no more. It may also open a term.
     */
    record Admit(List<Integer> servers) implements Operation {}

    /** A command or a part of one. Parts that a term leaves without their last are void. */
    record Part(byte[] bytes, boolean last) implements Operation {}
}
