package dev.hawser.client.remote;

import dev.hawser.Share;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Sends a connection's fetches, and remembers the ids and groups of their shares, so that a blind write needs none. Any thread may use it. */
public final class Fetcher {
    /** No collection has this key, so its answer tells only of the share. */
    public static final Selection NOTHING = Selection.of(Key.EMPTY);

    /** A run that would wait longer is unwound, so that a group which is down holds none of the executor's threads. */
    private static final long WAIT_IN_PLACE_MILLIS = 250;

    private static final int MAX_HANDLES = 16_384;

    /** Sends one request. The future completes on the loop. */
    public interface Sender {
        CompletableFuture<ToProcess.Fetched> fetch(
                String share, long generation, long time, boolean latest, Selection selection);
    }

    private final LongFunction<Sender> senders;
    private final BooleanSupplier mayBlock;
    private final Map<ShareIdentity, ShareHandle> handles = new ConcurrentHashMap<>();

    /** Takes what makes a sender that waits for at least so many microseconds. */
    public Fetcher(LongFunction<Sender> senders, BooleanSupplier mayBlock) {
        this.senders = senders;
        this.mayBlock = mayBlock;
    }

    /** Finds the share that has the name now. */
    public CompletableFuture<Share> find(String name) {
        return senders.apply(0)
                .fetch(name, ToGateway.Fetch.ANY_GENERATION, 0, true, NOTHING)
                .thenApply(found ->
                        note(new ShareIdentity(name, found.generation()), found).asShare());
    }

    CompletableFuture<ToProcess.Fetched> fetch(
            ShareIdentity share, long time, boolean latest, Selection selection, long patienceMicros) {
        return senders.apply(patienceMicros).fetch(share.name(), share.generation(), time, latest, selection);
    }

    ShareHandle note(ShareIdentity share, ToProcess.Fetched found) {
        if (handles.size() >= MAX_HANDLES) {
            handles.clear();
        }
        ShareHandle handle = handles.computeIfAbsent(
                share, unused -> ShareHandle.remote(found.share(), share.asRemote(), found.movedTo()));
        handle.markMovedTo(found.movedTo());
        return handle;
    }

    @Nullable
    ShareHandle handleOf(ShareIdentity share) {
        return handles.get(share);
    }

    /** Has the next transaction that uses the share ask about it first. */
    public void forget(ShareIdentity share) {
        handles.remove(share);
    }

    /** Waits a moment, if this thread may, and tells whether the answer has come. */
    boolean awaitBriefly(CompletableFuture<?> answer) {
        if (!mayBlock.getAsBoolean()) {
            return false;
        }
        try {
            answer.get(WAIT_IN_PLACE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException leftToTheLoop) {
            // The run is unwound, and its call judges a failure.
        }
        return answer.isDone() && !answer.isCompletedExceptionally();
    }
}
