package dev.hawser.client;

import dev.hawser.HawserException;
import dev.hawser.Match;
import dev.hawser.NoSuchShareException;
import dev.hawser.Range;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareLocation;
import dev.hawser.TransactionId;
import dev.hawser.UnavailableException;
import dev.hawser.client.collections.Ranges;
import dev.hawser.client.collections.StoredMatch;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.raw.InsideBody;
import dev.hawser.client.raw.ReturnedFields;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.client.remote.MatchNotes;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.client.view.Openings;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.lookup.SoughtValues;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** The calls other than transactions that need the cluster. Any thread may make them. Their futures complete on the loop. */
final class Questions {
    private static final int MAX_UNANSWERED = 100_000;

    private final long timeoutMicros;
    private final Loop loop;
    private final Inbox inbox;
    private final Connection connection;
    private final Requests requests;
    private final Openings openings;
    private final Views views;
    private final MatchNotes matchNotes;
    private final Set<CompletableFuture<?>> unanswered = Collections.synchronizedSet(new LinkedHashSet<>());

    Questions(
            ClientSettings settings,
            Loop loop,
            Inbox inbox,
            Connection connection,
            Requests requests,
            Openings openings,
            Views views) {
        this.views = views;
        this.timeoutMicros = ClientSettings.toMicros(settings.deadline());
        this.loop = loop;
        this.inbox = inbox;
        this.connection = connection;
        this.requests = requests;
        this.openings = openings;
        matchNotes = new MatchNotes(fetchSender(0));
    }

    CompletableFuture<List<Share>> open(List<String> names, boolean create) {
        List<String> copied = List.copyOf(names);
        return ifSendable(
                copied,
                () -> onLoop(result -> {
                    if (create && !copied.isEmpty()) {
                        create(copied, result);
                    } else {
                        openings.open(copied, KeyRanges.ALL, false, timeoutMicros, result);
                    }
                }));
    }

    CompletableFuture<List<Share>> openRanges(String name, List<Range> ranges) {
        KeyRanges keys = Ranges.keysOf(ranges);
        return ifSendable(
                List.of(name),
                () -> onLoop(result -> openings.open(List.of(name), keys, false, timeoutMicros, result)));
    }

    /** Any process's deletion that got no answer may still be on its way, and must not strike a share that this returns. */
    private void create(List<String> names, CompletableFuture<List<Share>> call) {
        long deadlineMicros = loop.nowMicros() + timeoutMicros;
        List<String> distinct = names.stream().distinct().toList();
        Runnable open =
                () -> openings.open(names, KeyRanges.ALL, true, Math.max(1, deadlineMicros - loop.nowMicros()), call);
        var unused = order(call, number -> new ToGateway.Keep(number, distinct), ToProcess.Done.class)
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        call.completeExceptionally(failure);
                    } else if (!call.isDone() && !inbox.post(open)) {
                        failAsClosed(call);
                    }
                });
    }

    CompletableFuture<ToProcess.Done> keep(String name) {
        return ifSendable(
                List.of(name), () -> ask(number -> new ToGateway.Keep(number, List.of(name)), ToProcess.Done.class));
    }

    /** Fails here for names that would be changed on the wire, or for which a gateway would end every session that repeats them. */
    private static <T> CompletableFuture<T> ifSendable(List<String> names, Supplier<CompletableFuture<T>> question) {
        long bytes = 0;
        try {
            for (String name : names) {
                bytes += Values.utf8(name).length;
            }
        } catch (IllegalArgumentException broken) {
            return CompletableFuture.failedFuture(
                    new HawserException("No share can have that name. " + broken.getMessage()));
        }
        if (names.size() > Attempt.MAX_ITEMS || bytes > Attempt.MAX_BYTES) {
            return CompletableFuture.failedFuture(
                    new HawserException("One call may name %,d shares in %,d bytes, and this one names %,d in %,d."
                            .formatted(Attempt.MAX_ITEMS, Attempt.MAX_BYTES, names.size(), bytes)));
        }
        return question.get();
    }

    CompletableFuture<List<String>> list(String prefix) {
        return ifSendable(
                        List.of(prefix),
                        () -> ask(number -> new ToGateway.ListShares(number, prefix), ToProcess.ShareNames.class))
                .thenApply(reply -> List.copyOf(reply.names()));
    }

    void fillAs(long filler) {
        openings.fillAs(filler);
    }

    /** Returns a sender of fetches that wait for so long, or for the connection's deadline if that is longer. */
    Fetcher.Sender fetchSender(long patienceMicros) {
        return (share, generation, time, latest, selection) -> ifSendable(
                List.of(share),
                () -> ask(
                        number -> new ToGateway.Fetch(number, share, generation, time, latest, selection),
                        ToProcess.Fetched.class,
                        problem -> toException(problem, share),
                        () -> true,
                        Math.max(timeoutMicros, patienceMicros)));
    }

    private static HawserException toException(Problem problem, String share) {
        return problem.code() == Problem.Code.NO_SUCH_SHARE
                ? new NoSuchShareException(share)
                : Problems.toException(problem);
    }

    /** Is for callers that read no key as a record, and so need no notes. */
    CompletableFuture<List<Match>> lookUp(String index, byte[] value) {
        return hitsOf(index, value)
                .thenApply(hits -> hits.stream()
                        .<Match>map(hit -> new StoredMatch(hit, null))
                        .toList());
    }

    private CompletableFuture<List<Hit>> hitsOf(String index, byte[] value) {
        InsideBody.forbidRead("find()");
        if (value.length > Fields.MAX_OBJECT_BYTES) {
            throw new IllegalArgumentException("No object can have a value of " + value.length + " bytes.");
        }
        return ifSendable(
                        List.of(index),
                        () -> ask(number -> new ToGateway.Find(number, index, Slice.of(value)), ToProcess.Hits.class))
                .thenApply(ToProcess.Hits::hits);
    }

    /** Takes one or two forms. Answers of several moments cannot be joined, so two that are too large for one request give those of the first that has any. */
    CompletableFuture<List<Match>> lookUpAny(String index, List<byte[]> forms) {
        if (forms.size() == 2) {
            byte[] both = SoughtValues.either(forms.get(0), forms.get(1));
            if (both.length <= Fields.MAX_OBJECT_BYTES) {
                return hitsOf(index, both).thenCompose(matchNotes::addTo);
            }
        }
        return forms.stream()
                .map(form -> hitsOf(index, form))
                .reduce((first, second) -> first.thenCombine(second, (some, others) -> some.isEmpty() ? others : some))
                .orElseThrow()
                .thenCompose(matchNotes::addTo);
    }

    CompletableFuture<ShareLocation> locate(String name) {
        return find(name).thenApply(found -> new ShareLocation(found.share(), found.group(), found.leader()));
    }

    /**
     * The request names the share's id, since it may be repeated after another share has taken the name.
     * This process drops its own copy at once, or it would be given that if it created the name again.
     */
    Order<Boolean> delete(String name, int share) {
        return asCall(call -> find(name)
                .thenCompose(found -> found.share() == share
                        ? orderDeletion(name, share, call)
                        : CompletableFuture.completedFuture(false))
                .exceptionallyCompose(failure -> failure.getCause() instanceof NoSuchShareException
                        ? deleteAbsent(name, call)
                        : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Boolean> orderDeletion(String name, int share, Order<Boolean> call) {
        if (!call.tryGive()) {
            return call;
        }
        return order(call, number -> new ToGateway.Delete(number, share), ToProcess.Done.class)
                .thenApply(done -> {
                    views.onDeleted(List.of(share), 0);
                    return true;
                })
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        unwrapped(failure) instanceof UnavailableException unanswered
                                ? new UnavailableException(
                                        "%s To delete this share and no later one, call delete(\"%s\", %d)."
                                                .formatted(unanswered.getMessage(), name, share))
                                : failure));
    }

    /** An order to create the share may still be on its way, from a call that has given up. */
    private CompletableFuture<Boolean> deleteAbsent(String name, CompletableFuture<Boolean> call) {
        return order(call, number -> new ToGateway.Delete(number, 0, name), ToProcess.Done.class)
                .thenApply(done -> false);
    }

    private CompletableFuture<ToProcess.Located> find(String name) {
        return ifSendable(
                List.of(name),
                () -> ask(
                        number -> new ToGateway.Locate(number, name),
                        ToProcess.Located.class,
                        problem -> toException(problem, name),
                        () -> true,
                        timeoutMicros));
    }

    Order<String> admin(String command, String arguments) {
        Objects.requireNonNull(command);
        Objects.requireNonNull(arguments);
        return asCall(call -> call.tryGive()
                ? order(call, number -> new ToGateway.Admin(number, command, arguments), ToProcess.AdminReply.class)
                        .thenApply(ToProcess.AdminReply::result)
                : call);
    }

    CompletableFuture<Resolution> resolve(TransactionId id) {
        if (!TransactionIds.isWellFormed(id)) {
            throw new IllegalArgumentException("No transaction can have the id " + id + ". Check how it was copied.");
        }
        var result = new CompletableFuture<Resolution>();
        ask(number -> new ToGateway.Resolve(number, TransactionIds.toKernel(id)), ToProcess.Resolved.class)
                .whenComplete((reply, failure) -> {
                    if (failure == null) {
                        result.complete(toResolution(reply));
                    } else if (failure instanceof UnavailableException) {
                        result.complete(new Resolution.Unknown());
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
        return result;
    }

    void close() {
        List.copyOf(unanswered).forEach(this::failAsClosed);
    }

    private static Resolution toResolution(ToProcess.Resolved reply) {
        return switch (reply.resolution()) {
            case COMMITTED -> new Resolution.Committed(reply.time(), ReturnedFields.allIn(reply.returned()));
            case NOTHING_WRITTEN -> new Resolution.NothingWritten();
            case EXPIRED -> new Resolution.Expired();
        };
    }

    /** Runs the steps of a call that gives orders. A caller who stops waiting cancels the result, which the steps are given to look at. */
    private static <T> Order<T> asCall(Function<Order<T>, CompletableFuture<T>> steps) {
        var call = new Order<T>();
        steps.apply(call).whenComplete((value, failure) -> {
            if (failure == null) {
                call.complete(value);
            } else {
                call.completeExceptionally(unwrapped(failure));
            }
        });
        return call;
    }

    static Throwable unwrapped(Throwable failure) {
        return failure instanceof CompletionException wrapper && wrapper.getCause() != null
                ? wrapper.getCause()
                : failure;
    }

    /** Once the call has ended, its order takes no new ticket, with which it could follow a later one. */
    private <R extends ToProcess> CompletableFuture<R> order(
            CompletableFuture<?> call, IntFunction<ToGateway> message, Class<R> replyType) {
        return ask(message, replyType, Problems::toException, () -> !call.isDone(), timeoutMicros);
    }

    <R extends ToProcess> CompletableFuture<R> ask(IntFunction<ToGateway> message, Class<R> replyType) {
        return ask(message, replyType, Problems::toException, () -> true, timeoutMicros);
    }

    private <R extends ToProcess> CompletableFuture<R> ask(
            IntFunction<ToGateway> message,
            Class<R> replyType,
            Function<Problem, HawserException> toException,
            BooleanSupplier isWanted,
            long patienceMicros) {
        return onLoop(result -> {
            Requests.Request request = requests.send(
                            message,
                            replyType,
                            result::complete,
                            problem -> result.completeExceptionally(toException.apply(problem)))
                    .retryOnlyWhile(isWanted);
            Timer deadline = loop.schedule(
                    patienceMicros,
                    () -> result.completeExceptionally(
                            new UnavailableException("No answer came in time. " + request.obstacle())));
            result.whenComplete((reply, failure) -> {
                deadline.cancel();
                request.cancel();
            });
        });
    }

    @SuppressWarnings("CollectionUndefinedEquality") // Futures are told apart by identity.
    private <T> CompletableFuture<T> onLoop(Consumer<CompletableFuture<T>> start) {
        var result = new CompletableFuture<T>();
        if (unanswered.size() >= MAX_UNANSWERED) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("This connection has too many unanswered calls. Wait for some to end."));
        }
        // It is listed before the loop hears of it, so that it is failed also if the loop never does.
        unanswered.add(result);
        result.whenComplete((value, failure) -> unanswered.remove(result));
        if (!inbox.post(() -> start.accept(result))) {
            failAsClosed(result);
        }
        return result;
    }

    private void failAsClosed(CompletableFuture<?> result) {
        result.completeExceptionally(
                new UnavailableException(connection.trouble().text()));
    }
}
