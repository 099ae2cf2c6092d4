package dev.hawser.client;

import dev.hawser.ConnectionState;
import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.FeedConsumer;
import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.HistoryQuery;
import dev.hawser.Lease;
import dev.hawser.Match;
import dev.hawser.Outcome;
import dev.hawser.OutcomeListener;
import dev.hawser.Range;
import dev.hawser.ReadContext;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareLocation;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.StageListener;
import dev.hawser.Subscription;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.Watcher;
import dev.hawser.client.connection.Moment;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.HistorySearch;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.client.feed.Rewind;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.mapping.StoredRef;
import dev.hawser.client.raw.InsideBody;
import dev.hawser.client.remote.FetchCall;
import dev.hawser.client.threads.ListenerFailures;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one implementation of {@link Hawser}: it carries calls from the application's threads to an {@link Engine}. */
public final class HawserClient implements Hawser {
    private static final Problem CLOSED = new Problem(Problem.Code.UNAVAILABLE, "The connection has been closed.");
    private static final long WAIT_FOR_TIME_MICROS = 5_000_000;

    private final Engine engine;
    private final Feeds feeds;
    private final Loop loop;
    private final long deadlineMicros;
    private final BooleanSupplier mayBlock;
    private final List<OutcomeListener> outcomeListeners;
    private volatile Runnable afterClose = () -> {};
    private volatile boolean closing;

    HawserClient(
            ClientSettings settings,
            Loop loop,
            Dialer dialer,
            BooleanSupplier mayBlock,
            List<OutcomeListener> outcomeListeners) {
        this.loop = loop;
        this.outcomeListeners = outcomeListeners;
        this.mayBlock = mayBlock;
        deadlineMicros = ClientSettings.toMicros(settings.deadline());
        engine = new Engine(settings, loop, dialer, mayBlock);
        feeds = new Feeds(
                loop,
                engine.questions::ask,
                engine.questions.fetchSender(0),
                engine.connection::speaks,
                this::await,
                engine.views.latest().origin());
        engine.inbox.post(engine.connection::start);
    }

    /**
     * Starts a client in a world of the caller's, such as a simulation. It starts no threads, keeps trying to connect
     * until it is closed, and throws from every call that would block.
     */
    public static HawserClient start(ClientSettings settings, Loop loop, Dialer dialer) {
        return new HawserClient(settings, loop, dialer, () -> false, List.of());
    }

    /** Completes on the loop, when a gateway first accepts the client, or rejects its token or version. */
    public CompletableFuture<@Nullable Void> connected() {
        return engine.connected;
    }

    /** Completes on the loop, once the client has closed. */
    CompletableFuture<@Nullable Void> closed() {
        return engine.closed;
    }

    /** Completes on the loop, once the client has no more use for it. */
    CompletableFuture<@Nullable Void> disconnected() {
        return engine.closed.thenCompose(closed -> engine.farewell);
    }

    void onLoopDied(Throwable cause) {
        engine.onLoopDied(cause);
    }

    /** Returns the id of the cluster that it has connected to. */
    public long cluster() {
        return engine.connection.cluster();
    }

    String trouble() {
        return engine.connection.trouble().text();
    }

    @Override
    public List<Share> open(List<String> names) {
        return awaitOpening(() -> engine.questions.open(names, false));
    }

    @Override
    public CompletableFuture<List<Share>> openAsync(List<String> names) {
        return startOpening(engine.questions.open(names, false));
    }

    @Override
    public Share open(String name, Range range, Range... more) {
        return awaitOpening(() -> openRanges(name, range, more)).get(0);
    }

    @Override
    public CompletableFuture<Share> openAsync(String name, Range range, Range... more) {
        CompletableFuture<List<Share>> opening = startOpening(openRanges(name, range, more));
        return closingIfAbandoned(opening, opening.thenApply(shares -> shares.get(0)));
    }

    private CompletableFuture<List<Share>> openRanges(String name, Range range, Range... more) {
        return engine.questions.openRanges(
                name, Stream.concat(Stream.of(range), Stream.of(more)).toList());
    }

    @Override
    public List<Share> create(List<String> names) {
        return awaitOpening(() -> engine.questions.open(names, true));
    }

    @Override
    public CompletableFuture<List<Share>> createAsync(List<String> names) {
        return startOpening(engine.questions.open(names, true));
    }

    private List<Share> awaitOpening(Supplier<CompletableFuture<List<Share>>> start) {
        requireMayBlock();
        CompletableFuture<List<Share>> opening = start.get();
        try {
            return awaitOrder(() -> opening);
        } catch (UnavailableException perhapsInterrupted) {
            closeOnArrival(opening);
            throw perhapsInterrupted;
        }
    }

    private CompletableFuture<List<Share>> startOpening(CompletableFuture<List<Share>> opening) {
        return closingIfAbandoned(opening, orderOffLoop(opening));
    }

    private <T> CompletableFuture<T> closingIfAbandoned(
            CompletableFuture<List<Share>> opening, CompletableFuture<T> result) {
        result.whenComplete((shares, cancelledOrFailed) -> {
            if (cancelledOrFailed != null) {
                closeOnArrival(opening);
            }
        });
        return result;
    }

    /** Nobody else could close the shares of a caller who has stopped waiting just as they came. */
    private static void closeOnArrival(CompletableFuture<List<Share>> abandoned) {
        abandoned.thenAccept(shares -> shares.forEach(Share::close));
    }

    /** Tells whether all servers know of closed shares. */
    public boolean canCloseShares() {
        return engine.connection.speaks(ClosedShare.FIRST_VERSION);
    }

    /** From now on, the shares that it creates are closed to all who do not fill under this number. With 0 it is an application again. */
    public void fillAs(long filler) {
        engine.questions.fillAs(filler);
    }

    /** Lists the closed shares that it may read. */
    public List<ClosedShare> closedShares() {
        return canCloseShares()
                ? await(() -> engine.questions.ask(ToGateway.ListClosed::new, ToProcess.ClosedShares.class))
                        .shares()
                : List.of();
    }

    /** Lets applications use these shares, all at once. */
    public void reopen(List<ClosedShare> shares) {
        List<Integer> ids = shares.stream().map(closed -> closed.share().id()).toList();
        if (!ids.isEmpty()) {
            await(() -> engine.questions.ask(number -> new ToGateway.EndFilling(number, ids), ToProcess.Done.class));
        }
    }

    /** Gives an import's shares its other number. See {@link ClosedShare#pinned}. Before version 12 no share lapses, and this does nothing. */
    public void setFiller(List<ClosedShare> shares, long filler) {
        List<Integer> ids = shares.stream().map(closed -> closed.share().id()).toList();
        if (!ids.isEmpty() && engine.connection.speaks(ToGateway.SetFiller.FIRST_VERSION)) {
            await(() ->
                    engine.questions.ask(number -> new ToGateway.SetFiller(number, ids, filler), ToProcess.Done.class));
        }
    }

    /** Returns the size of the largest commit that the cluster takes at present. */
    public int commitLimit() {
        return engine.commitLimit();
    }

    @Override
    public List<String> list(String prefix) {
        return await(() -> engine.questions.list(prefix));
    }

    /** Does what {@link #list} does, without blocking. */
    public CompletableFuture<List<String>> listAsync(String prefix) {
        return offLoop(engine.questions.list(prefix));
    }

    @Override
    public boolean delete(String name, int id) {
        return awaitOrder(() -> engine.questions.delete(name, id));
    }

    @Override
    public CompletableFuture<Boolean> deleteAsync(String name, int id) {
        return orderOffLoop(engine.questions.delete(name, id));
    }

    @Override
    public Feed createFeed(String consumer, String pattern, Feed.Start start) {
        return await(() -> feeds.create(consumer, pattern, start));
    }

    @Override
    public Feed feed(String consumer, String pattern) {
        return await(() -> feeds.open(consumer, pattern));
    }

    @Override
    public Stream<FeedCommit> history(HistoryQuery query) {
        return HistorySearch.run(feeds, query);
    }

    @Override
    public Snapshot snapshotAt(Instant timeOfDay, String pattern) {
        return snapshotAt(await(() -> MomentSearch.timeAt(timeOfDay, pattern, feeds)), pattern);
    }

    @Override
    public Snapshot snapshotAt(long time, String pattern) {
        return await(() -> Rewind.to(time, pattern, feeds, engine.completions::execute));
    }

    @Override
    public List<FeedConsumer> consumers() {
        return await(feeds::list);
    }

    @Override
    public boolean removeConsumer(String name) {
        return await(() -> feeds.remove(name));
    }

    /** Returns the means to do these three without blocking. Their futures complete on the loop. */
    public Feeds feeds() {
        return feeds;
    }

    @Override
    public Share remote(String name) {
        return await(() -> engine.fetcher.find(name));
    }

    @Override
    public CompletableFuture<Share> remoteAsync(String name) {
        return offLoop(engine.fetcher.find(name));
    }

    @Override
    public <T extends @Nullable Object> T fetch(Function<ReadContext, T> block) {
        return newFetch(block).run(answers -> await(() -> answers));
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> fetchAsync(Function<ReadContext, T> block) {
        return newFetch(block).start(engine.completions::execute);
    }

    public <T extends @Nullable Object> FetchCall<T> newFetch(Function<ReadContext, T> block) {
        long untilMicros = loop.nowMicros() + deadlineMicros;
        return new FetchCall<>(engine.fetcher, block, () -> loop.nowMicros() >= untilMicros);
    }

    @Override
    public List<Match> find(String index, Object value) {
        return await(() -> engine.questions.lookUpAny(index, ObjectMapper.fieldForms(value)));
    }

    @Override
    public CompletableFuture<List<Match>> findAsync(String index, Object value) {
        return offLoop(engine.questions.lookUpAny(index, ObjectMapper.fieldForms(value)));
    }

    public CompletableFuture<List<Match>> findEncodedAsync(String index, byte[] value) {
        return offLoop(engine.questions.lookUp(index, value));
    }

    /** Completes once no deletion whose caller has given up can strike the share. Whoever promises that a share exists must wait for that. */
    public CompletableFuture<?> keepAsync(String share) {
        return offLoop(engine.questions.keep(share));
    }

    /** Completes once an index has been built. If it is unique, and some entries had one value before it was enforced, it gives those. */
    public CompletableFuture<List<Match>> duplicatesAsync(String index) {
        return offLoop(engine.questions.lookUp(index, new byte[0]));
    }

    @Override
    public ShareLocation locate(String name) {
        return await(() -> engine.questions.locate(name));
    }

    /** Does what {@link #locate} does, without blocking. */
    public CompletableFuture<ShareLocation> locateAsync(String name) {
        return offLoop(engine.questions.locate(name));
    }

    @Override
    public <T extends @Nullable Object> Outcome<T> tryTransact(
            TransactionOptions options, Function<Transaction, T> body) {
        requireMayBlock();
        long startMicros = loop.nowMicros();
        return reported(options, startMicros, engine.bodies.transact(followed(options), body));
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<Outcome<T>> transactAsync(
            TransactionOptions options, Function<Transaction, T> body) {
        if (outcomeListeners.isEmpty()) {
            return engine.bodies.start(options, body);
        }
        long startMicros = loop.nowMicros();
        CompletableFuture<Outcome<T>> call = engine.bodies.start(followed(options), body);
        // An ordinary stage would wrap what the body threw. Like one, this future stops the call if it is ended early.
        CompletableFuture<Outcome<T>> result = call.newIncompleteFuture();
        call.whenComplete((outcome, thrown) -> {
            if (thrown == null) {
                result.complete(reported(options, startMicros, outcome));
            } else {
                result.completeExceptionally(thrown);
            }
        });
        return result;
    }

    private TransactionOptions followed(TransactionOptions given) {
        TransactionOptions options = given;
        for (OutcomeListener listener : outcomeListeners) {
            try {
                StageListener follower = listener.followStages(options.label());
                options = follower == null ? options : options.onStage(follower);
            } catch (Throwable failure) {
                ListenerFailures.report("An outcome listener failed. The transaction goes ahead.", failure);
            }
        }
        return options;
    }

    private <T extends @Nullable Object> Outcome<T> reported(
            TransactionOptions options, long startMicros, Outcome<T> outcome) {
        for (OutcomeListener listener : outcomeListeners) {
            try {
                listener.onOutcome(
                        options.label(), outcome, TimeUnit.MICROSECONDS.toNanos(loop.nowMicros() - startMicros));
            } catch (Throwable failure) {
                ListenerFailures.report("An outcome listener failed. The transaction's outcome stands.", failure);
            }
        }
        return outcome;
    }

    public TransactionIds ids() {
        return engine.ids;
    }

    @Override
    public TransactionId newTransactionId() {
        // After a long pause the cluster's time is not known, until a pulse comes and tells it.
        long untilMicros = loop.nowMicros() + WAIT_FOR_TIME_MICROS;
        while (!engine.ids.knowsRecentTime(Moment.now(loop))
                && (engine.connection.isAnswering() || !engine.ids.knowsUsableTime(Moment.now(loop)))
                && mayBlock.getAsBoolean()
                && !Thread.currentThread().isInterrupted()
                && loop.nowMicros() < untilMicros) {
            LockSupport.parkNanos(1_000_000);
        }
        return engine.ids.mintForLater(Moment.now(loop));
    }

    @Override
    public Resolution resolve(TransactionId id) {
        return await(() -> engine.questions.resolve(id));
    }

    @Override
    public CompletableFuture<Resolution> resolveAsync(TransactionId id) {
        return offLoop(engine.questions.resolve(id));
    }

    @Override
    public Snapshot snapshot() {
        InsideBody.forbidRead("snapshot()");
        return engine.views.latest();
    }

    @Override
    public <T extends @Nullable Object> T read(Function<Snapshot, T> block) {
        InsideBody.forbidRead("read()");
        return block.apply(snapshot());
    }

    @Override
    public Snapshot lastWholeSnapshot() {
        InsideBody.forbidRead("lastWholeSnapshot()");
        return engine.views.lastWhole();
    }

    @Override
    public Subscription watch(Executor executor, Watcher watcher) {
        return engine.watchers.watch(
                Objects.requireNonNull(executor), Objects.requireNonNull(watcher), engine.views::latest);
    }

    @Override
    public <T extends @Nullable Object> Subscription liveQuery(
            Executor executor, Function<Snapshot, T> query, Consumer<? super @Nullable T> listener) {
        return engine.watchers.liveQuery(Objects.requireNonNull(executor), query, listener, engine.views::latest);
    }

    @Override
    public <K, V> Lease<V> lease(SharedMap<K, V> map, K key, Duration timeToLive) {
        return engine.leases.on((StoredRef<V>) map.ref(key), timeToLive);
    }

    /** Passes on one word of a lease that another program holds. */
    public void keepLease(String share, long token, boolean ends) {
        engine.inbox.post(() -> engine.connection.send(new ToGateway.KeepLease(share, token, ends)));
    }

    @Override
    public ConnectionState state() {
        return closing ? ConnectionState.CLOSED : engine.connection.state();
    }

    @Override
    public Subscription watchState(Executor executor, Consumer<ConnectionState> listener) {
        return engine.watchers.watchState(
                Objects.requireNonNull(executor), Objects.requireNonNull(listener), engine.connection::state);
    }

    @Override
    public String admin(String command, String argumentsJson) {
        return awaitOrder(() -> engine.questions.admin(command, argumentsJson));
    }

    /** Does what {@link #admin} does, without blocking. */
    public CompletableFuture<String> adminAsync(String command, String argumentsJson) {
        return orderOffLoop(engine.questions.admin(command, argumentsJson));
    }

    @Override
    public void close() {
        closing = true;
        engine.watchers.endChanges();
        engine.inbox.post(() -> engine.close(CLOSED));
        afterClose.run();
    }

    /** Sets what the caller of {@link #close} does last. */
    void afterClose(Runnable last) {
        afterClose = last;
    }

    /** Keeps the stages that an application adds to a future off the loop. */
    private <T> CompletableFuture<T> offLoop(CompletableFuture<T> onLoop) {
        return offLoop(onLoop, new CompletableFuture<>());
    }

    private <T> CompletableFuture<T> offLoop(CompletableFuture<T> onLoop, CompletableFuture<T> result) {
        onLoop.whenComplete((value, failure) -> engine.completions.execute(() -> {
            if (failure == null) {
                result.complete(value);
            } else if (!onLoop.isCancelled()) {
                result.completeExceptionally(Questions.unwrapped(failure));
            }
        }));
        return result;
    }

    private <T> CompletableFuture<T> orderOffLoop(CompletableFuture<T> onLoop) {
        return offLoop(onLoop, new OrderFuture<>(onLoop));
    }

    /** Waits for an order, which must learn that its caller has been interrupted. */
    private <T> T awaitOrder(Supplier<CompletableFuture<T>> give) {
        requireMayBlock();
        CompletableFuture<T> order = give.get();
        try {
            return await(() -> order);
        } finally {
            order.cancel(false);
        }
    }

    private <T> T await(Supplier<CompletableFuture<T>> question) {
        requireMayBlock();
        try {
            return question.get().get();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("The thread was interrupted while it waited for the cluster.");
        } catch (ExecutionException failed) {
            throw rethrown(failed);
        }
    }

    /** Gives a failure the caller's stack in place of the loop's, which would tell nobody anything. */
    static HawserException rethrown(ExecutionException failed) {
        if (failed.getCause() instanceof HawserException cause) {
            cause.fillInStackTrace();
            return cause;
        }
        return new HawserException("The client failed unexpectedly.", failed);
    }

    private void requireMayBlock() {
        if (!mayBlock.getAsBoolean()) {
            throw new IllegalStateException("This call blocks, and would stop the connection's own thread, on which it "
                    + "was made. Use its asynchronous form, or give the watcher or callback an executor.");
        }
    }
}
