package dev.hawser;

import dev.hawser.net.ClientExecutors;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's connection to a cluster, and its live copy of the shares that it has opened.
 *
 * <pre>{@code
 * try (Hawser hawser = Hawser.connect("port-1:7400,port-2:7400")) {
 *     SharedMap<String, Slot> slots = hawser.create("yard/A").map("slots", Slot.class);
 *     hawser.run(tx -> slots.put(tx, "A-12-3", Slot.EMPTY));
 *     Slot slot = hawser.read(snapshot -> slots.get(snapshot, "A-12-3"));
 * }
 * }</pre>
 *
 * <p>It reconnects and resumes by itself, and is safe for use by many threads. Methods that return a future never
 * block. Their futures complete on {@linkplain HawserBuilder#executor the connection's executor}.
 * Calls other than transactions wait for the cluster until the default deadline, and then fail with {@link
 * UnavailableException}. An interrupt ends a wait as the deadline would, and leaves the thread's flag set.
 */
public interface Hawser extends AutoCloseable {
    /**
     * Connects with default settings, blocking until a gateway answers.
     *
     * @param addresses one or more gateways as {@code host:port}, separated by commas
     * @throws UnavailableException if none answers within the connect timeout
     */
    static Hawser connect(String addresses) {
        return builder(addresses).connect();
    }

    /** Starts a connection with settings of its own. */
    static HawserBuilder builder(String addresses) {
        return new HawserBuilder(addresses);
    }

    /**
     * Opens a share, blocking until its copy is in this process's view. Each call gives a handle of its own, and
     * the share stays open until all of them have been closed. The copy has every commit that was confirmed before the
     * call. That takes an answer from the cluster, also for a share that is open already.
     *
     * @throws NoSuchShareException if it was never created, or has been deleted
     */
    default Share open(String name) {
        return open(List.of(name)).get(0);
    }

    /** Opens several shares together, as {@link #open(String)} does, and returns them in the order named. */
    List<Share> open(List<String> names);

    /** Does what {@link #open(List)} does, without blocking. */
    CompletableFuture<List<Share>> openAsync(List<String> names);

    /**
     * Opens only some ranges of a share, and otherwise does what {@link #open(String)} does. Only those are downloaded and kept up to date.
     * A read or a write of another key throws {@link RangeNotOpenException}.
     *
     * <p>A connection has one copy of a share, with at least the ranges of all its handles that are not closed. A call that needs more
     * than the copy has replaces it, without a break, by one with just those ranges.
     */
    Share open(String name, Range range, Range... more);

    /** Does what {@link #open(String, Range, Range...)} does, without blocking. */
    CompletableFuture<Share> openAsync(String name, Range range, Range... more);

    /**
     * Creates the share unless it exists, and opens it. Blocks. No deletion whose caller had given up before the call strikes the share
     * that this returns. That takes an answer from the cluster's directory or the share's group, which {@link #open(String)} of a known share does not.
     */
    default Share create(String name) {
        return create(List.of(name)).get(0);
    }

    /** Creates those of the shares that don't exist, opens all, and returns them in the order named. Blocks. */
    List<Share> create(List<String> names);

    /** Does what {@link #create(List)} does, without blocking. Cancelling ends only the wait, so the shares may still be made. */
    CompletableFuture<List<Share>> createAsync(List<String> names);

    /**
     * Finds a share without opening it, so nothing of it is downloaded. Blocks. The result holds nothing, and needs no closing.
     *
     * <p>Its collections work in transactions and in {@link #fetch}. Each read of a key, or of a page of a range, takes a round trip to the
     * share's leader, and a transaction's blind writes share one. In a transaction these reads are of its snapshot, and are checked like any other.
     * Snapshots and watchers need the share open. While it is, transactions read the local copy.
     *
     * @throws NoSuchShareException if it was never created, or has been deleted
     */
    Share remote(String name);

    /** Does what {@link #remote} does, without blocking. */
    CompletableFuture<Share> remoteAsync(String name);

    /**
     * Runs a block whose reads go to the cluster, and returns its value. Blocks. It can read the collections of {@linkplain #remote any share},
     * and follow any {@link Ref}. All its reads are of one moment, which has every commit that was confirmed before the call.
     * The block may run more than once, and must not catch {@link Error}.
     *
     * @throws IllegalStateException inside a transaction's body, whose commit would not be checked against these reads
     */
    <T extends @Nullable Object> T fetch(Function<ReadContext, T> block);

    /** Does what {@link #fetch} does, without blocking. The block runs on the connection's executor. */
    <T extends @Nullable Object> CompletableFuture<T> fetchAsync(Function<ReadContext, T> block);

    /**
     * Asks an index that the servers keep for the entries whose field has the value, and returns them by share and key. No share need be open,
     * and those that this identity may not read are left out. The answer is of one moment, which has every commit that was confirmed before
     * the call. An operator makes such an index with {@code hawser index create}. Blocks.
     *
     * @throws HawserException if there is no such index, or if over 25,000 entries of one group have the value
     * @throws IllegalStateException inside a transaction's body. Look up first, and follow the {@linkplain Match#ref reference} in the body
     */
    List<Match> find(String index, Object value);

    /** Does what {@link #find} does, without blocking. */
    CompletableFuture<List<Match>> findAsync(String index, Object value);

    /** Asks the cluster for the names of the shares that start with the prefix, in order. Blocks. */
    List<String> list(String prefix);

    /**
     * Deletes a share and all its objects, for good. It takes the admin right on the share, which need not be open here. Blocks.
     *
     * <p>Once this has returned, nothing more commits to the share, and its name is free. A commit that also touches other shares has taken
     * place whole, or not at all. Every process that has the share open is told: see {@link Share#isDeleted} and {@link
     * Changes#deletedShares}.
     *
     * @param id what {@link #locate} has said. Only that share is deleted, so any process may repeat the call at any time
     * @return false if the name has no share, or another one
     * @throws UnavailableException if it did not finish by the deadline, as when a commit on the share is in doubt. If it has begun, the
     *     cluster finishes it. Repeat it with the same id
     */
    boolean delete(String name, int id);

    /** Does what {@link #delete} does, without blocking. Once the order has gone out, {@code cancel} returns false. */
    CompletableFuture<Boolean> deleteAsync(String name, int id);

    /**
     * Asks the cluster which share has a name, which group holds it, and which server leads that. Blocks.
     *
     * @throws NoSuchShareException if there is no such share
     */
    ShareLocation locate(String name);

    /**
     * Creates a named consumer, which starts at the oldest commit that is retained, and opens its feed. Do this once, when the consumer is
     * first deployed. A program that does it at each start is not told if its consumer has been lost. No share need be open. Blocks.
     *
     * @param pattern a share's name, in which each {@code *} stands for any run of characters. It also matches shares that are created
     *     later, so one of the token's grants must cover all of it. A consumer keeps its pattern for life
     * @throws ConsumerExistsException if the name is taken
     */
    default Feed createFeed(String consumer, String pattern) {
        return createFeed(consumer, pattern, Feed.Start.OLDEST);
    }

    /** Does the same, and says where the consumer starts. */
    Feed createFeed(String consumer, String pattern, Feed.Start start);

    /**
     * Opens the feed of a consumer, at the position that it last acknowledged. No share need be open. Blocks.
     *
     * @param pattern must be the one with which the consumer was {@linkplain #createFeed created}
     * @throws NoSuchConsumerException if it was never created, or has been removed or lost
     */
    Feed feed(String consumer, String pattern);

    /** Lists this identity's consumers, or for an admin all, by name. Blocks. */
    List<FeedConsumer> consumers();

    /** Has the cluster forget a consumer and its position, and tells whether this identity could see one of that name. Blocks. */
    boolean removeConsumer(String name);

    /**
     * Tells who has changed a key, when, and from what to what, as far back as the cluster's history reaches. See {@link
     * #history(HistoryQuery)}.
     */
    default Stream<FeedCommit> history(String share, String collection, Object key) {
        return history(HistoryQuery.of(share).collection(collection).key(key));
    }

    /**
     * Returns the commits that match, the oldest first, each with only the changes that match. The deletion of a share counts too. No share
     * need be open. This blocks, and so does the stream, which reads as it is consumed. It takes as long as the stores need to go through all
     * commits of that span.
     *
     * @throws NotRetainedException if the query names a moment before the start of the history
     */
    Stream<FeedCommit> history(HistoryQuery query);

    /**
     * Returns the shares of a pattern as they were at a time of day, by the servers' clocks. It fetches them without opening them,
     * and undoes the commits since. A share that was created later is empty. One that has been deleted since is among the {@linkplain
     * Snapshot#unavailableShares unavailable}, and only a backup has its objects. Blocks.
     *
     * @param pattern a share's name, in which each {@code *} stands for any run of characters. One of the token's grants must cover all of it
     * @throws NotRetainedException if the history does not reach back so far
     * @throws NoSuchShareException if the pattern is a name, and no share has had it since
     * @throws HawserException if a clock that was far off has made the moment ambiguous. It names the cluster times to choose from
     */
    Snapshot snapshotAt(Instant timeOfDay, String pattern);

    /** Does the same for a cluster time, such as that of a commit or of a snapshot. */
    Snapshot snapshotAt(long time, String pattern);

    /**
     * Runs a transaction, and returns its body's value once the commit is durable and in this process's view.
     *
     * <p>The body runs on the calling thread, against one snapshot. After a conflict it <b>runs again</b> on a fresher
     * one, until the deadline, so it must have no effect outside the transaction. If it throws, nothing is written and
     * the exception reaches the caller. A body that writes nothing is still checked by the cluster, so it returns the
     * latest committed state, which {@link #read} does not promise. So is one that throws: it runs again if what it
     * read was stale, and the call is refused if that cannot be checked. A body must not start another transaction.
     *
     * @throws CommittedNotInViewException if it was applied, but this process's view did not show it by the deadline
     * @throws TransactionAbortedException if it was not applied, because a guard failed or it lost until the deadline
     * @throws RefusedException if it was not applied, because the cluster was out of reach or would not take it
     * @throws OutcomeUnknownException if it may have been applied; {@link #resolve} tells
     */
    default <T extends @Nullable Object> T transact(Function<Transaction, T> body) throws OutcomeUnknownException {
        return transact(TransactionOptions.DEFAULT, body);
    }

    /** Does what {@link #transact(Function)} does, with options. */
    default <T extends @Nullable Object> T transact(TransactionOptions options, Function<Transaction, T> body)
            throws OutcomeUnknownException {
        return tryTransact(options, body).orThrow();
    }

    /** Does what {@link #transact(Function)} does, for a body that has no value. */
    default void run(Consumer<Transaction> body) throws OutcomeUnknownException {
        run(TransactionOptions.DEFAULT, body);
    }

    /** Does what {@link #run(Consumer)} does, with options. */
    default void run(TransactionOptions options, Consumer<Transaction> body) throws OutcomeUnknownException {
        tryTransact(options, withoutValue(body)).orThrow();
    }

    /** Does what {@link #transact(Function)} does, but returns every outcome as a value. Only the body can throw. */
    <T extends @Nullable Object> Outcome<T> tryTransact(TransactionOptions options, Function<Transaction, T> body);

    /**
     * Starts a transaction and returns at once. Many may be in flight, and they commit in no promised order. The body
     * runs, and runs again after a conflict, on {@linkplain HawserBuilder#executor the connection's executor}. The future
     * fails only if the body throws.
     *
     * <p>Ending the future early, or a stage that depends on it, stops the transaction with nothing written. That goes for {@code
     * cancel}, {@code orTimeout}, {@code completeOnTimeout} and {@code complete}. While a commit is under way it is too late: {@code
     * cancel} returns false, a timeout does not fire, and the future gets the outcome. If that commit loses, the body does not run again,
     * and the future ends as was asked. If it wins, no stage can be ended early any more, so give later work a timeout of its own.
     * A {@code get} that times out stops nothing, so cancel the future after it.
     */
    default <T extends @Nullable Object> CompletableFuture<Outcome<T>> transactAsync(Function<Transaction, T> body) {
        return transactAsync(TransactionOptions.DEFAULT, body);
    }

    /** Does what {@link #transactAsync(Function)} does, with options. */
    <T extends @Nullable Object> CompletableFuture<Outcome<T>> transactAsync(
            TransactionOptions options, Function<Transaction, T> body);

    /** Does what {@link #transactAsync(Function)} does, for a body that has no value. */
    default CompletableFuture<Outcome<@Nullable Void>> runAsync(Consumer<Transaction> body) {
        return runAsync(TransactionOptions.DEFAULT, body);
    }

    /** Does what {@link #runAsync(Consumer)} does, with options. */
    default CompletableFuture<Outcome<@Nullable Void>> runAsync(
            TransactionOptions options, Consumer<Transaction> body) {
        return transactAsync(options, withoutValue(body));
    }

    /**
     * Mints an id without asking the cluster, so that it can be stored before {@linkplain TransactionOptions#withId its
     * transaction} starts. It serves one transaction, which should start soon: outcomes are kept from the id's birth.
     * Just after the process has been paused for over a minute, this waits a moment to hear the cluster's time.
     *
     * @throws UnavailableException if the process has not heard that time for four minutes, by either of its clocks, and does not within
     *     five seconds. A thread that must not block does not wait
     */
    TransactionId newTransactionId();

    /**
     * Finds out what became of a transaction of any process, also one that has died. If it has written nothing, this makes
     * sure that it never will. Blocks; at the deadline the answer is {@link Resolution.Unknown}.
     *
     * @throws UnavailableException if the thread is interrupted, so that a loop around this call ends
     */
    Resolution resolve(TransactionId id);

    /** Does what {@link #resolve} does, without blocking. Cancelling ends only the wait, so the id may still be fenced. */
    CompletableFuture<Resolution> resolveAsync(TransactionId id);

    /**
     * Returns this process's newest snapshot. It needs no server, never blocks, and may be held for any time.
     *
     * @throws IllegalStateException inside a transaction's body, whose commit would not be checked against its reads
     */
    Snapshot snapshot();

    /**
     * Returns the newest snapshot in which no share was {@linkplain Snapshot#unavailableShares unavailable}. Usually that is {@link
     * #snapshot}. While a part of the cluster is down, it is the only way to the last contents of that part's shares. All its shares are
     * equally old, as {@link Snapshot#age} tells. Do not combine it with a newer snapshot: something that has moved could be in both.
     *
     * @throws IllegalStateException inside a transaction's body
     */
    Snapshot lastWholeSnapshot();

    /**
     * Runs the block once, on the calling thread, against the newest {@link #snapshot}.
     *
     * @throws IllegalStateException inside a transaction's body, whose commit would not be checked against these reads
     */
    <T extends @Nullable Object> T read(Function<Snapshot, T> block);

    /**
     * Tells the watcher of every change to the open shares, in whole commits and in order. Calls are made on the
     * executor, one at a time. The first has the current snapshot, as a catch-up. A watcher that falls behind gets
     * {@linkplain Changes#isCatchUp a catch-up} in place of what it missed, and holds nobody up. Whatever it throws is
     * logged, and it stays subscribed. A call that begins after a share has been closed has nothing of that share.
     * A watcher is also called when a share becomes {@linkplain Snapshot#unavailableShares unavailable}, and when it is back.
     *
     * <p>A watcher may block, unless its executor is the {@linkplain HawserBuilder#executor connection's}, or runs it on
     * the thread that hands it over, as {@code Runnable::run} does.
     */
    Subscription watch(Executor executor, Watcher watcher);

    /** Does what {@link #watch(Executor, Watcher)} does, on a thread of the library's where the watcher may block. */
    default Subscription watch(Watcher watcher) {
        return watch(ClientExecutors.forBlocking(), watcher);
    }

    /**
     * Runs a read-only block now, and again whenever something that it last read has changed, and gives each result to
     * the listener. Both run on the executor, one at a time. Changes that come close together may cause one run.
     * What the block throws is logged, and a listener that has a result is then given null. Stop showing that result, as it does not fit
     * those of other queries. To tell an outage from a result of null, catch {@link InDoubtException} and
     * {@link ShareUnavailableException} in the block.
     */
    <T extends @Nullable Object> Subscription liveQuery(
            Executor executor, Function<Snapshot, T> query, Consumer<? super @Nullable T> listener);

    /** Does what {@link #liveQuery(Executor, Function, Consumer)} does, on a thread where the listener may block. */
    default <T extends @Nullable Object> Subscription liveQuery(
            Function<Snapshot, T> query, Consumer<? super @Nullable T> listener) {
        return liveQuery(ClientExecutors.forBlocking(), query, listener);
    }

    /**
     * Returns a lease on a key, which a transaction can then acquire. It does not block.
     *
     * @param timeToLive how long the entry outlasts the last word from this process: from 2 seconds to a day
     */
    <K, V> Lease<V> lease(SharedMap<K, V> map, K key, Duration timeToLive);

    /** Returns the state of the connection now. */
    ConnectionState state();

    /** Tells the listener the current state and then each new one, on the executor, one at a time. */
    Subscription watchState(Executor executor, Consumer<ConnectionState> listener);

    /** Does what {@link #watchState(Executor, Consumer)} does, on a thread where the listener may block. */
    default Subscription watchState(Consumer<ConnectionState> listener) {
        return watchState(ClientExecutors.forBlocking(), listener);
    }

    /**
     * Runs an operator's command, such as {@code status}, and returns its answer as JSON. Blocks.
     *
     * @param argumentsJson a JSON object, {@code {}} if the command takes nothing
     * @throws UnavailableException if no answer came. The command may have taken effect, or may still, but not after a later one has
     * @throws HawserException with the cluster's explanation, if the command is refused. It then has no effect
     */
    String admin(String command, String argumentsJson);

    /**
     * Disconnects for good. Transactions in flight end as refused or unknown, and watchers of changes get no further call.
     * Held snapshots stay readable. The library's threads end with the last connection, and this waits a moment for them.
     * If the connection has leases, this also waits until its gateway has read their ends, for 30 seconds at most.
     */
    @Override
    void close();

    private static Function<Transaction, @Nullable Void> withoutValue(Consumer<Transaction> body) {
        return tx -> {
            body.accept(tx);
            return null;
        };
    }
}
