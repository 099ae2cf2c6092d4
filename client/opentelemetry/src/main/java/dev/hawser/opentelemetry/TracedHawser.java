package dev.hawser.opentelemetry;

import dev.hawser.ConnectionState;
import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.FeedConsumer;
import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.Lease;
import dev.hawser.Match;
import dev.hawser.Outcome;
import dev.hawser.Range;
import dev.hawser.ReadContext;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareLocation;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.Watcher;
import io.opentelemetry.api.trace.Tracer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Traces the two methods that all transactions go through, and passes everything else on. */
final class TracedHawser implements Hawser {
    private final Hawser hawser;
    private final Tracer tracer;

    TracedHawser(Hawser hawser, Tracer tracer) {
        this.hawser = hawser;
        this.tracer = tracer;
    }

    @Override
    public <T extends @Nullable Object> Outcome<T> tryTransact(
            TransactionOptions options, Function<Transaction, T> body) {
        var spans = new TransactionSpans(tracer, options.label());
        try {
            Outcome<T> outcome = hawser.tryTransact(spans.withWaits(options), spans.withRuns(body));
            spans.end(outcome, null);
            return outcome;
        } catch (Throwable thrown) {
            spans.end(null, thrown);
            throw thrown;
        }
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<Outcome<T>> transactAsync(
            TransactionOptions options, Function<Transaction, T> body) {
        var spans = new TransactionSpans(tracer, options.label());
        try {
            CompletableFuture<Outcome<T>> call = hawser.transactAsync(spans.withWaits(options), spans.withRuns(body));
            // An ordinary stage would wrap what the body threw, and cancelling it would leave the span open.
            CompletableFuture<Outcome<T>> result = call.newIncompleteFuture();
            call.whenComplete((outcome, thrown) -> {
                spans.end(outcome, thrown);
                if (thrown == null) {
                    result.complete(outcome);
                } else {
                    result.completeExceptionally(thrown);
                }
            });
            return result;
        } catch (Throwable thrown) {
            spans.end(null, thrown);
            throw thrown;
        }
    }

    @Override
    public List<Share> open(List<String> names) {
        return hawser.open(names);
    }

    @Override
    public CompletableFuture<List<Share>> openAsync(List<String> names) {
        return hawser.openAsync(names);
    }

    @Override
    public List<Share> create(List<String> names) {
        return hawser.create(names);
    }

    @Override
    public CompletableFuture<List<Share>> createAsync(List<String> names) {
        return hawser.createAsync(names);
    }

    @Override
    public List<String> list(String prefix) {
        return hawser.list(prefix);
    }

    @Override
    public boolean delete(String name, int id) {
        return hawser.delete(name, id);
    }

    @Override
    public CompletableFuture<Boolean> deleteAsync(String name, int id) {
        return hawser.deleteAsync(name, id);
    }

    @Override
    public Feed createFeed(String consumer, String pattern, Feed.Start start) {
        return hawser.createFeed(consumer, pattern, start);
    }

    @Override
    public Feed feed(String consumer, String pattern) {
        return hawser.feed(consumer, pattern);
    }

    @Override
    public Stream<FeedCommit> history(HistoryQuery query) {
        return hawser.history(query);
    }

    @Override
    public Snapshot snapshotAt(Instant timeOfDay, String pattern) {
        return hawser.snapshotAt(timeOfDay, pattern);
    }

    @Override
    public Snapshot snapshotAt(long time, String pattern) {
        return hawser.snapshotAt(time, pattern);
    }

    @Override
    public List<FeedConsumer> consumers() {
        return hawser.consumers();
    }

    @Override
    public boolean removeConsumer(String name) {
        return hawser.removeConsumer(name);
    }

    @Override
    public Share remote(String name) {
        return hawser.remote(name);
    }

    @Override
    public Share open(String name, Range range, Range... more) {
        return hawser.open(name, range, more);
    }

    @Override
    public CompletableFuture<Share> openAsync(String name, Range range, Range... more) {
        return hawser.openAsync(name, range, more);
    }

    @Override
    public CompletableFuture<Share> remoteAsync(String name) {
        return hawser.remoteAsync(name);
    }

    @Override
    public <T extends @Nullable Object> T fetch(Function<ReadContext, T> block) {
        return hawser.fetch(block);
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> fetchAsync(Function<ReadContext, T> block) {
        return hawser.fetchAsync(block);
    }

    @Override
    public List<Match> find(String index, Object value) {
        return hawser.find(index, value);
    }

    @Override
    public CompletableFuture<List<Match>> findAsync(String index, Object value) {
        return hawser.findAsync(index, value);
    }

    @Override
    public ShareLocation locate(String name) {
        return hawser.locate(name);
    }

    @Override
    public TransactionId newTransactionId() {
        return hawser.newTransactionId();
    }

    @Override
    public Resolution resolve(TransactionId id) {
        return hawser.resolve(id);
    }

    @Override
    public CompletableFuture<Resolution> resolveAsync(TransactionId id) {
        return hawser.resolveAsync(id);
    }

    @Override
    public Snapshot lastWholeSnapshot() {
        return hawser.lastWholeSnapshot();
    }

    @Override
    public Snapshot snapshot() {
        return hawser.snapshot();
    }

    @Override
    public <T extends @Nullable Object> T read(Function<Snapshot, T> block) {
        return hawser.read(block);
    }

    @Override
    public <T extends @Nullable Object> Subscription liveQuery(
            Executor executor, Function<Snapshot, T> query, Consumer<? super @Nullable T> listener) {
        return hawser.liveQuery(executor, query, listener);
    }

    @Override
    public Subscription watch(Executor executor, Watcher watcher) {
        return hawser.watch(executor, watcher);
    }

    @Override
    public <K, V> Lease<V> lease(SharedMap<K, V> map, K key, Duration timeToLive) {
        return hawser.lease(map, key, timeToLive);
    }

    @Override
    public ConnectionState state() {
        return hawser.state();
    }

    @Override
    public Subscription watchState(Executor executor, Consumer<ConnectionState> listener) {
        return hawser.watchState(executor, listener);
    }

    @Override
    public String admin(String command, String argumentsJson) {
        return hawser.admin(command, argumentsJson);
    }

    @Override
    public void close() {
        hawser.close();
    }
}
