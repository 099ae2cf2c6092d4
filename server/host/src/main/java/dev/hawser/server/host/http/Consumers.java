package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.Feed;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.Feeds;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.json.TypedJson;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Answers the requests that change a consumer. One may arrive after its consumer has been removed, and another has taken the name. If it
 * gives no serial number, the cluster therefore carries it out only if no earlier consumer can have been meant.
 */
record Consumers(Feeds feeds) {
    CompletableFuture<Answer> create(Arguments body) {
        String name = body.only("consumer", "pattern", "start").text("consumer");
        Feed.Start start = body.choice("start", "oldest", "now").equals("now") ? Feed.Start.NOW : Feed.Start.OLDEST;
        return feeds.create(name, body.text("pattern"), start).thenApply(feed -> {
            ObjectNode created = Answer.object().put("consumer", name);
            return new Answer(201, isUpgraded() ? created.put("serial", Long.toString(feed.serial())) : created);
        });
    }

    CompletableFuture<FeedReader> open(Arguments arguments) {
        return feeds.open(arguments.text("consumer"), arguments.text("pattern"));
    }

    CompletableFuture<Answer> acknowledge(Arguments body) {
        String text = body.only("consumer", "serial", "pattern", "position").text("position");
        return open(body).thenCompose(feed -> {
            HistoryPosition position = feed.parse(text);
            long serial = serialIn(body, feed.serial());
            if (body.has("serial") && serial != feed.serial()) {
                return CompletableFuture.completedFuture(
                        Answer.error(404, "The consumer with this serial has been removed, and another has its name."));
            }
            return ask(number -> new ToGateway.KeepPosition(number, body.text("consumer"), serial, position))
                    .thenApply(
                            reply -> position.isAfter(reply.consumers().get(0).position())
                                    ? ambiguous(reply.consumers().get(0))
                                    : done());
        });
    }

    CompletableFuture<Answer> remove(Arguments body) {
        String name = body.only("consumer", "serial").text("consumer");
        return ask(ToGateway.ListConsumers::new)
                .thenCompose(all -> all.consumers().stream()
                        .filter(consumer -> consumer.name().equals(name))
                        .findAny()
                        .map(present -> remove(present, serialIn(body, present.serial())))
                        .orElse(CompletableFuture.completedFuture(done())));
    }

    private CompletableFuture<Answer> remove(ConsumerEntry present, long serial) {
        return ask(number -> new ToGateway.RemoveConsumer(number, present.name(), serial))
                .thenApply(left -> serial == ConsumerEntry.BY_NAME
                                && left.consumers().stream().anyMatch(kept -> kept.serial() == present.serial())
                        ? ambiguous(present)
                        : done());
    }

    private long serialIn(Arguments body, long present) {
        if (!body.has("serial")) {
            return isUpgraded() ? ConsumerEntry.BY_NAME : present;
        }
        TypedJson.require(
                body.text("serial").matches("[1-9][0-9]{0,15}"), "\"serial\" must be what POST /v1/consumers gave");
        return Long.parseLong(body.text("serial"));
    }

    private boolean isUpgraded() {
        return feeds.speaks().test(ConsumerEntry.BY_NAME_VERSION);
    }

    private CompletableFuture<ToProcess.Consumers> ask(IntFunction<ToGateway> message) {
        return feeds.asker().ask(message, ToProcess.Consumers.class);
    }

    private static Answer done() {
        return Answer.ok(Answer.object());
    }

    private static Answer ambiguous(ConsumerEntry present) {
        Answer answer = Answer.error(
                409,
                ("An earlier consumer had the name '%s', and this may be a late copy of a request for that one. If you mean the present"
                                + " one, add its \"serial\", which POST /v1/consumers gives too.")
                        .formatted(present.name()));
        answer.body().put("serial", Long.toString(present.serial()));
        return answer;
    }
}
