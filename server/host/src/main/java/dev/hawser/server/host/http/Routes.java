package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.TransactionId;
import dev.hawser.client.HawserClient;
import dev.hawser.client.feed.LiveScan;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.json.TypedJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each request to the code that answers it. {@code openapi.json} describes the same routes. */
record Routes(HawserClient hawser, UnusedIds ids, Caller caller, Function<ToGateway.AskTurn, HeldTurn> turns) {
    CompletableFuture<Answer> answer(String route, Arguments arguments) {
        return switch (route) {
            case "GET /v1/shares" -> list(arguments.only("prefix").text("prefix", ""));
            case "POST /v1/shares" -> create(arguments.only("share").text("share"));
            case "GET /v1/entry" -> new Reads(hawser, caller.claim()).entry(arguments);
            case "GET /v1/entries" -> new Reads(hawser, caller.claim()).entries(arguments);
            case "GET /v1/find" -> new Reads(hawser, caller.claim()).find(arguments);
            case "GET /v1/id" ->
                CompletableFuture.completedFuture(
                        Answer.ok(Answer.object().put("id", ids.mint(hawser).toString())));
            case "POST /v1/commit" ->
                new CommitRequest(arguments, new NextTry(caller.head().turnMillis()))
                        .run(hawser, ids, caller.claim(), turns);
            case "POST /v1/resolve" ->
                resolve(TransactionId.parse(arguments.only("id").text("id")));
            case "POST /v1/consumers" -> new Consumers(hawser.feeds()).create(arguments);
            case "POST /v1/remove-consumer" -> new Consumers(hawser.feeds()).remove(arguments);
            case "GET /v1/feed" -> follow(arguments);
            case "GET /v1/watch" -> watch(arguments.only("pattern", "after"));
            case "POST /v1/lease" -> HeldLease.keep(hawser, arguments);
            case "POST /v1/acknowledge" -> new Consumers(hawser.feeds()).acknowledge(arguments);
            default -> CompletableFuture.completedFuture(Description.refuse(route));
        };
    }

    private CompletableFuture<Answer> resolve(TransactionId id) {
        return hawser.resolveAsync(id)
                .thenApply(fate -> Answer.ok(CommitAnswer.toJson(fate).put("id", id.toString())));
    }

    private CompletableFuture<Answer> list(String prefix) {
        return hawser.listAsync(prefix).thenApply(names -> {
            caller.claim()
                    .hold(names.stream()
                            .mapToLong(name -> name.length() + Reads.BYTES_PER_ITEM)
                            .sum());
            return Answer.listing("shares", names, TextNode::valueOf);
        });
    }

    /** Looks first, as creating a share that exists would download it. */
    private CompletableFuture<Answer> create(String name) {
        ObjectNode body = Answer.object().put("share", name);
        return hawser.keepAsync(name)
                .thenCompose(kept -> hawser.remoteAsync(name))
                .thenApply(share -> Answer.ok(body))
                .exceptionallyCompose(failure -> failure.getCause() instanceof NoSuchShareException
                        ? hawser.createAsync(List.of(name)).thenApply(shares -> {
                            shares.forEach(Share::close);
                            return new Answer(201, body);
                        })
                        : CompletableFuture.failedFuture(failure));
    }

    /** Once the stream has begun, it is the whole answer, and so the future never completes. */
    private CompletableFuture<Answer> follow(Arguments query) {
        TypedJson.require(!query.has("start"), "give \"start\" to POST /v1/consumers, which creates a consumer");
        query.only("consumer", "pattern", "after", "collections");
        String after = startOf(query);
        return new Consumers(hawser.feeds()).open(query).thenCompose(feed -> {
            // No collection's name has a slash.
            feed.only(query.text("collections", "*").split("/", -1));
            if (after != null) {
                feed.seek(after);
            }
            new EventStream(caller, feed).start();
            return new CompletableFuture<>();
        });
    }

    private CompletableFuture<Answer> watch(Arguments query) {
        return LiveScan.start(hawser.feeds(), query.text("pattern"), startOf(query))
                .thenCompose(scan -> new WatchStream(caller, scan, hawser).start());
    }

    private @Nullable String startOf(Arguments query) {
        String last = caller.head().lastEventId();
        return last == null && query.has("after") ? query.text("after") : last;
    }
}
