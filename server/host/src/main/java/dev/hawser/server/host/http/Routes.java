package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.hawser.Feed;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.TransactionId;
import dev.hawser.client.HawserClient;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.LiveScan;
import dev.hawser.server.json.TypedJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives each request to the code that answers it. {@code openapi.json} describes the same routes. */
record Routes(HawserClient hawser, UnusedIds ids, Caller caller) {
    CompletableFuture<Answer> answer(String route, Arguments arguments, @Nullable String lastEventId) {
        return switch (route) {
            case "GET /v1/shares" -> list(arguments.only("prefix").text("prefix", ""));
            case "POST /v1/shares" -> create(arguments.only("share").text("share"));
            case "GET /v1/entry" -> new Reads(hawser, caller.claim()).entry(arguments);
            case "GET /v1/entries" -> new Reads(hawser, caller.claim()).entries(arguments);
            case "GET /v1/find" -> new Reads(hawser, caller.claim()).find(arguments);
            case "GET /v1/id" ->
                CompletableFuture.completedFuture(
                        Answer.ok(Answer.object().put("id", ids.mint(hawser).toString())));
            case "POST /v1/commit" -> new CommitRequest(arguments).run(hawser, ids, caller.claim());
            case "POST /v1/resolve" ->
                hawser.resolveAsync(TransactionId.parse(arguments.only("id").text("id")))
                        .thenApply(fate -> Answer.ok(CommitAnswer.toJson(fate)));
            case "POST /v1/consumers" -> createConsumer(arguments.only("consumer", "pattern", "start"));
            case "POST /v1/remove-consumer" ->
                hawser.feeds()
                        .remove(arguments.only("consumer").text("consumer"))
                        .thenApply(wasThere -> Answer.ok(Answer.object()));
            case "GET /v1/feed" -> follow(arguments, lastEventId);
            case "GET /v1/watch" -> watch(arguments.only("pattern", "after"), lastEventId);
            case "POST /v1/lease" -> HeldLease.keep(hawser, arguments);
            case "POST /v1/acknowledge" -> acknowledge(arguments.only("consumer", "pattern", "position"));
            default ->
                CompletableFuture.completedFuture(
                        Answer.error(404, "There is no " + route + ". See /v1/openapi.json."));
        };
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
    private CompletableFuture<Answer> follow(Arguments query, @Nullable String lastEventId) {
        TypedJson.require(!query.has("start"), "give \"start\" to POST /v1/consumers, which creates a consumer");
        query.only("consumer", "pattern", "after", "collections");
        String after = lastEventId == null && query.has("after") ? query.text("after") : lastEventId;
        return open(query).thenCompose(feed -> {
            // No collection's name has a slash.
            feed.only(query.text("collections", "*").split("/", -1));
            if (after != null) {
                feed.seek(after);
            }
            new EventStream(caller, feed).start();
            return new CompletableFuture<>();
        });
    }

    private CompletableFuture<Answer> watch(Arguments query, @Nullable String lastEventId) {
        String after = lastEventId == null && query.has("after") ? query.text("after") : lastEventId;
        return LiveScan.start(hawser.feeds(), query.text("pattern"), after)
                .thenCompose(scan -> new WatchStream(caller, scan).start());
    }

    private CompletableFuture<Answer> acknowledge(Arguments body) {
        String position = body.text("position");
        return open(body)
                .thenCompose(feed -> feed.acknowledgeAsync(position))
                .thenApply(kept -> Answer.ok(Answer.object()));
    }

    private CompletableFuture<Answer> createConsumer(Arguments body) {
        Feed.Start start = body.choice("start", "oldest", "now").equals("now") ? Feed.Start.NOW : Feed.Start.OLDEST;
        return hawser.feeds()
                .create(body.text("consumer"), body.text("pattern"), start)
                .thenApply(feed -> new Answer(201, Answer.object().put("consumer", body.text("consumer"))));
    }

    private CompletableFuture<FeedReader> open(Arguments arguments) {
        return hawser.feeds().open(arguments.text("consumer"), arguments.text("pattern"));
    }
}
