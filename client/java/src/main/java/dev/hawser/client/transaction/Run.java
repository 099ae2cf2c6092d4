package dev.hawser.client.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How one run of a body ended. */
sealed interface Run {
    /** It returned, and what it did can be sent. Or it threw or broke a limit, which is believed only if its reads commit. */
    record Ready(
            Draft draft,
            Submission submission,
            @Nullable Object value,
            @Nullable Throwable thrown) implements Run {}

    /** The outline of a long transaction has run in the body's place. What it did is only claimed, and never sent. */
    record Outlined(Submission submission) implements Run {}

    /** It has to wait for something that it read: to change, or to come out of doubt. */
    record Stopped(Draft draft) implements Run {}

    /** It needs objects of a share that is not open, and those have been asked for. */
    record AwaitsFetch(CompletableFuture<Void> answered, Draft.@Nullable Entry entry) implements Run {}

    /** It needs a share that is unavailable. */
    record Lacks(String share) implements Run {}

    /** It has settled the call without the cluster. */
    record Settled(Ending ending) implements Run {}

    /** The body has not run, because other calls already wait for room, or the view has not reached its token. */
    record Deferred() implements Run {}

    /** The body has not run, because its id must be adopted first. */
    record Foreign() implements Run {}
}
