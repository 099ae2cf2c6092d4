package dev.hawser.client.remote;

import dev.hawser.ReadContext;
import dev.hawser.UnavailableException;
import dev.hawser.client.raw.Fetching;
import dev.hawser.client.raw.InsideBody;
import dev.hawser.client.raw.RunScope;
import dev.hawser.client.raw.RunStopped;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.lookup.Selection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One call of {@code fetch}. It runs the block until all that it reads holds at one time. For one thread at a time. */
public final class FetchCall<T extends @Nullable Object> {
    private final Function<ReadContext, T> block;
    private final BooleanSupplier isOverdue;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private Extracts extracts;
    private LongConsumer beforeMore = bytes -> {};

    public FetchCall(Fetcher fetcher, Function<ReadContext, T> block, BooleanSupplier isOverdue) {
        InsideBody.forbidRead("fetch()");
        this.block = Objects.requireNonNull(block);
        this.isOverdue = isOverdue;
        extracts = new Extracts(fetcher, 0, true, 0);
    }

    /** Before more of a share is fetched, the check gets the bytes that are held of it. What it throws ends the call. */
    public FetchCall<T> limitedBy(LongConsumer check) {
        beforeMore = check;
        return this;
    }

    /** Runs the block on this thread, and has the consumer wait for answers. */
    public T run(Consumer<CompletableFuture<?>> wait) {
        while (!tryBlock()) {
            wait.accept(extracts.answered().exceptionally(thrownByTheNextRun -> null));
        }
        return result.join();
    }

    /** Runs the block on the executor. */
    public CompletableFuture<T> start(Executor executor) {
        executor.execute(() -> {
            try {
                if (!result.isDone() && !tryBlock()) {
                    extracts.answered().whenComplete((unused, thrownByTheNextRun) -> start(executor));
                }
            } catch (Throwable thrown) {
                result.completeExceptionally(thrown);
            }
        });
        return result;
    }

    /** Returns false if answers must be awaited first. */
    private boolean tryBlock() {
        var run = new Run();
        if (!extracts.takeAnswers()) {
            run.last = Extracts.Result.STALE;
        } else {
            try {
                T value = block.apply(run);
                if (run.last == Extracts.Result.ADDED) {
                    result.complete(value);
                    return true;
                }
            } catch (Throwable thrown) {
                if (run.last == Extracts.Result.ADDED) {
                    throw thrown;
                }
            } finally {
                run.isOver = true;
            }
        }
        if (isOverdue.getAsBoolean()) {
            throw new UnavailableException(
                    "The fetch did not end by the deadline. It reads too much, or objects that change too often. Read less, or open the share.");
        }
        extracts = run.last == Extracts.Result.STALE ? extracts.renewed() : extracts;
        return false;
    }

    private final class Run implements Fetching {
        private final Thread owner = Thread.currentThread();
        private final Map<ShareIdentity, ShareWriter> readers = new HashMap<>();
        private final RunScope scope = new RunScope();

        /** Recorded as well as thrown, since the block may swallow the signal. */
        Extracts.Result last = Extracts.Result.ADDED;

        boolean isOver;

        @Override
        public ShareWriter remote(ShareIdentity share) {
            if (!owner.equals(Thread.currentThread()) || isOver) {
                throw new IllegalStateException(
                        "Use the context of a fetch only inside its block, and on the block's own thread.");
            }
            InsideBody.forbidRead("the context of a fetch");
            return readers.computeIfAbsent(
                    share,
                    unused -> new ShareWriter(extracts.copyOf(share), selection -> fetch(share, selection), scope));
        }

        @Override
        public long snapshotTime() {
            return extracts.time();
        }

        private void fetch(ShareIdentity share, Selection selection) {
            beforeMore.accept(extracts.copyOf(share).copy().pages().bytes());
            last = last == Extracts.Result.ADDED ? extracts.fetch(share, selection) : last;
            if (last != Extracts.Result.ADDED) {
                throw new RunStopped();
            }
        }
    }
}
