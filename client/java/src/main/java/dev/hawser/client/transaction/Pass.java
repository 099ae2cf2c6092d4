package dev.hawser.client.transaction;

import dev.hawser.client.transaction.Admission.Load;
import org.jspecify.annotations.Nullable;

/**
 * One call's standing with the {@link Admission}, and its place in one {@link CallList} at a time. A queue can hold a hundred thousand calls,
 * which are not in the processor's cache. So this has all that a sweep of the queue needs.
 */
final class Pass {
    final Call call;
    final long allowedMicros;
    final long deadlineMicros;

    // These are the admission's.
    Load load = Load.NONE;
    boolean wasLetIn;
    boolean hasQueued;

    /** Whether it waits behind other calls of its process, in the queue or in a line. */
    boolean isBehindOthers;

    /** Whether the {@link Cuts} count it as work. */
    boolean isCounted;

    /** Whether it keeps a run in memory while it queues. */
    boolean holdsRun;

    /** The calls of the share for whose keys a sweep has found it waiting. */
    Cuts.@Nullable Crowd crowd;

    // These are the list's.
    @Nullable
    CallList list;

    @Nullable
    Pass before;

    @Nullable
    Pass after;

    Pass(Call call, Timing timing) {
        this.call = call;
        allowedMicros = timing.allowedMicros;
        deadlineMicros = timing.deadlineMicros;
    }
}
