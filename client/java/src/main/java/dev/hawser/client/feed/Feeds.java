package dev.hawser.client.feed;

import dev.hawser.ConsumerExistsException;
import dev.hawser.Feed;
import dev.hawser.FeedConsumer;
import dev.hawser.HawserException;
import dev.hawser.NoSuchConsumerException;
import dev.hawser.NotRetainedException;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates, opens, lists and removes consumers, and asks the other questions about the history. Any thread may call it. */
public record Feeds(Loop loop, Asker asker, Fetcher.Sender fetcher, IntPredicate speaks, Waiter waiter, Object origin) {
    /** Gateways have lower limits, and say which. This one only keeps a huge text off the wire. */
    private static final int MAX_TEXT_BYTES = 4_096;

    /** A moment that lies less far in the future is taken for the present. */
    static final long MAX_CLOCK_ERROR_MICROS = Micros.ofSeconds(60);

    /** Sends a request, again in each new session, until it is answered or the deadline has passed. */
    public interface Asker {
        <R extends ToProcess> CompletableFuture<R> ask(IntFunction<ToGateway> message, Class<R> replyType);
    }

    /** Blocks for a future, and throws its failure. */
    public interface Waiter {
        <T> T await(Supplier<CompletableFuture<T>> question);
    }

    /** Fails with {@link NoSuchConsumerException} if the consumer is missing. */
    public CompletableFuture<FeedReader> open(String consumer, String pattern) {
        return askForFeed(
                consumer,
                pattern,
                number -> new ToGateway.ResumeFeed(number, consumer, pattern),
                null,
                () -> new NoSuchConsumerException(consumer, pattern));
    }

    /** Fails with {@link ConsumerExistsException} if the name is taken. */
    public CompletableFuture<FeedReader> create(String consumer, String pattern, Feed.Start start) {
        boolean fromNow = Objects.requireNonNull(start) == Feed.Start.NOW;
        long least = ConsumerEntry.LEAST_DRAWN_SERIAL;
        return askForFeed(
                consumer,
                pattern,
                number -> new ToGateway.CreateFeed(
                        number, consumer, pattern, fromNow, loop.random().nextLong(least, 2 * least)),
                start,
                () -> new ConsumerExistsException(consumer));
    }

    /** Opens the feed, and creates its consumer if that is missing. It suits only a reader that keeps its position itself, or needs none. */
    public CompletableFuture<FeedReader> openOrCreate(String consumer, String pattern, Feed.Start start) {
        return create(consumer, pattern, start)
                .exceptionallyCompose(failure -> failure.getCause() instanceof ConsumerExistsException
                        ? open(consumer, pattern)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Version 10 has one request that both opens and creates, so there a look at the list comes first. The start is null for opening. */
    private CompletableFuture<FeedReader> askForFeed(
            String consumer,
            String pattern,
            IntFunction<ToGateway> request,
            Feed.@Nullable Start start,
            Supplier<HawserException> refusal) {
        if (Values.utf8(consumer).length + Values.utf8(pattern).length > MAX_TEXT_BYTES) {
            throw new HawserException("A consumer's name has at most 100 characters, and its pattern 200.");
        }
        CompletableFuture<ToProcess.Consumers> answer = speaks.test(ToGateway.ResumeFeed.FIRST_VERSION)
                ? ask(request)
                : ask(ToGateway.ListConsumers::new).thenCompose(all -> {
                    if (speaks.test(ToGateway.ResumeFeed.FIRST_VERSION)) {
                        return ask(request);
                    } else if (all.consumers().stream()
                                    .anyMatch(each -> each.name().equals(consumer))
                            == (start != null)) {
                        throw refusal.get();
                    }
                    return ask(number -> new ToGateway.OpenFeed(number, consumer, pattern, start == Feed.Start.NOW));
                });
        return answer.thenApply(reply -> {
            if (reply.consumers().isEmpty()) {
                throw refusal.get();
            }
            return new FeedReader(this, reply);
        });
    }

    public CompletableFuture<List<FeedConsumer>> list() {
        return ask(ToGateway.ListConsumers::new)
                .thenApply(reply -> IntStream.range(0, reply.consumers().size())
                        .mapToObj(index -> consumerIn(reply, index))
                        .toList());
    }

    /** Returns the consumers as a backup holds them. */
    public CompletableFuture<List<ConsumerEntry>> listForBackup() {
        return ask(ToGateway.ListConsumers::new)
                .thenApply(reply -> reply.consumers().stream()
                        .map(each -> each.at(HistoryPosition.BEFORE_RESTORE))
                        .toList());
    }

    public CompletableFuture<?> restore(long backup, ConsumerEntry consumer) {
        return ask(number -> new ToGateway.RestoreConsumer(number, backup, consumer));
    }

    /** Finds the id of the cluster in which the history began, which a recovery keeps. */
    public CompletableFuture<Long> history() {
        return ask(ToGateway.ListConsumers::new).thenApply(ToProcess.Consumers::history);
    }

    private static FeedConsumer consumerIn(ToProcess.Consumers reply, int index) {
        ConsumerEntry entry = reply.consumers().get(index);
        return new FeedConsumer(
                entry.name(),
                entry.pattern(),
                entry.identity(),
                new Positions(reply.history()).format(entry.position()),
                Duration.of(reply.lagsMicros().get(index), ChronoUnit.MICROS));
    }

    /** The request names the consumer's serial number, since it may be repeated after another has taken the name. */
    public CompletableFuture<Boolean> remove(String name) {
        return ask(ToGateway.ListConsumers::new)
                .thenCompose(reply -> reply.consumers().stream()
                        .filter(entry -> entry.name().equals(name))
                        .findAny()
                        .map(entry -> ask(number -> new ToGateway.RemoveConsumer(number, name, entry.serial()))
                                .thenApply(done -> true))
                        .orElse(CompletableFuture.completedFuture(false)));
    }

    public CompletableFuture<ToProcess.Present> present(String pattern, long knownVersion) {
        if (Values.utf8(pattern).length > MAX_TEXT_BYTES) {
            throw new HawserException("A pattern has at most 200 characters.");
        }
        return asker.ask(number -> new ToGateway.AskPresent(number, pattern, knownVersion), ToProcess.Present.class);
    }

    /** Reads the history without a consumer. It fails with {@link NotRetainedException} if that would skip commits. */
    public CompletableFuture<HistoryPage> page(String pattern, HistoryPosition after) {
        return page(pattern, after, HistoryPage.MAX_BYTES);
    }

    CompletableFuture<HistoryPage> page(String pattern, HistoryPosition after, int maxBytes) {
        return asker.ask(number -> new ToGateway.ReadFeed(number, pattern, after, maxBytes), ToProcess.class)
                .thenCompose(this::requireRetained)
                .thenApply(reply -> ((ToProcess.FeedPage) reply).page());
    }

    /** Finds the cluster time that has every commit that was stamped by a time of day, and where those begin that were stamped later. */
    public CompletableFuture<ToProcess.TimeFound> find(Instant timeOfDay) {
        long micros = microsOf(timeOfDay);
        if (micros > loop.wallMicros() + MAX_CLOCK_ERROR_MICROS) {
            throw new IllegalArgumentException(timeOfDay + " lies in the future.");
        }
        return findTime(micros).thenCompose(this::requireRetained).thenApply(ToProcess.TimeFound.class::cast);
    }

    /** Finds how far to read for all commits up to a cluster time, so as to meet the gap of a recovery that may have lost some. */
    CompletableFuture<Long> findEnd(long time) {
        return asker.ask(number -> new ToGateway.FindEnd(number, time), ToProcess.TimeFound.class)
                .thenApply(ToProcess.TimeFound::time);
    }

    static long microsOf(Instant timeOfDay) {
        return Math.max(0, TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, timeOfDay)));
    }

    /** Finds the time after which the history starts. It fails with {@link NotRetainedException} if that is later than the given one. */
    public CompletableFuture<Long> startBy(long time) {
        return findTime(0).thenCompose(reply -> {
            long start = reply instanceof ToProcess.NotRetained lost ? lost.wholeAfter() : 0;
            return start <= time
                    ? CompletableFuture.completedFuture(start)
                    : requireRetained(reply).thenApply(never -> start);
        });
    }

    private CompletableFuture<ToProcess> findTime(long timeOfDayMicros) {
        return asker.ask(number -> new ToGateway.FindTime(number, timeOfDayMicros), ToProcess.class);
    }

    private CompletableFuture<ToProcess> requireRetained(ToProcess reply) {
        if (!(reply instanceof ToProcess.NotRetained lost)) {
            return CompletableFuture.completedFuture(reply);
        }
        // This reply names the history, which a position needs.
        return ask(ToGateway.ListConsumers::new).thenApply(known -> {
            throw new NotRetainedException(
                    "The cluster's history does not reach back so far. 'hawser status' says how much it has.",
                    new Positions(known.history()).format(HistoryPosition.after(lost.wholeAfter())));
        });
    }

    CompletableFuture<ToProcess.Consumers> ask(IntFunction<ToGateway> message) {
        return asker.ask(message, ToProcess.Consumers.class);
    }
}
