package dev.hawser.client.feed;

import dev.hawser.NoSuchShareException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Fetches whole shares, piece by piece and without opening them. Each piece is of a time of its own, which is at least the given one. */
public final class ShareScan {
    private static final int PIECES_AT_ONCE = 32;

    /** Takes what is found. */
    public interface Sink {
        /** Takes encoded puts. Every share that still exists has a piece, and a share's pieces come in order. */
        void onPiece(ListedShare share, Slice puts);

        /** Hears that a share's deletion has begun, perhaps after some of its pieces. */
        void onDeleted(ListedShare share);
    }

    private record Rest(ListedShare share, Selection keys) {}

    private final Feeds feeds;
    private final long time;
    private final Sink sink;
    private final Executor worker;
    private final Deque<Rest> unread = new ArrayDeque<>();

    public ShareScan(Feeds feeds, List<ListedShare> shares, long time, Sink sink, Executor worker) {
        this(feeds, shares, KeyRange.ORDINARY, time, sink, worker);
    }

    /** Fetches only these keys of each share. */
    ShareScan(Feeds feeds, List<ListedShare> shares, KeyRange keys, long time, Sink sink, Executor worker) {
        this.feeds = feeds;
        this.time = time;
        this.sink = sink;
        this.worker = worker;
        shares.forEach(share -> unread.add(new Rest(share, Selection.of(keys))));
    }

    public boolean isDone() {
        return unread.isEmpty();
    }

    /** Gives the sink some pieces, on the worker. A step that has failed may be repeated. */
    public CompletableFuture<Void> step() {
        List<CompletableFuture<Optional<Extract>>> answers =
                unread.stream().limit(PIECES_AT_ONCE).map(this::fetch).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(() -> answers.forEach(answer -> take(unread.remove(), answer.join())), worker);
    }

    private CompletableFuture<Optional<Extract>> fetch(Rest rest) {
        return feeds.fetcher()
                .fetch(rest.share.name(), rest.share.generation(), time, false, rest.keys)
                .thenApply(fetched -> Optional.of(fetched.extract()))
                .exceptionallyCompose(failure -> failure.getCause() instanceof NoSuchShareException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private void take(Rest rest, Optional<Extract> answer) {
        if (answer.isEmpty()) {
            sink.onDeleted(rest.share);
        } else if (answer.get().through() < time) {
            // The gateway's clock had not got so far.
            unread.add(rest);
        } else {
            sink.onPiece(rest.share, answer.get().objects());
            KeyRange later = rest.keys.after(answer.get().range());
            if (later != null) {
                unread.add(new Rest(rest.share, Selection.of(later)));
            }
        }
    }
}
