package dev.hawser;

import java.util.List;

/** What {@link Hawser#resolve} found out. The first two answers are final, and every process gets the same one. */
public sealed interface Resolution {
    /**
     * It committed its writes, at this time.
     *
     * @param results one for each update that was {@linkplain Update#returning returning} values, in the order in which the body made them
     */
    record Committed(long time, List<UpdateResult> results) implements Resolution {
        public Committed(long time) {
            this(time, List.of());
        }
    }

    /**
     * It has changed nothing, and now never will, so running the work again is safe. This says no more than that: it may have
     * been aborted, refused or never sent, or it may have committed without writing, which leaves no record.
     */
    record NothingWritten() implements Resolution {}

    /**
     * The cluster has forgotten it. It may or may not have committed, but cannot any more. An id that the library made may expire as soon
     * as its call has returned a definite outcome. Any other is kept for at least an hour.
     */
    record Expired() implements Resolution {}

    /** Part of the cluster did not answer in time. Ask again. */
    record Unknown() implements Resolution {}
}
