package dev.hawser.server.host.http;

import dev.hawser.UnavailableException;
import dev.hawser.client.feed.CommitJson;
import dev.hawser.client.feed.FeedEvents;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.json.TypedJson;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends a feed as server-sent events. It asks for a page only when the last has been written, so a slow reader costs one page. */
final class EventStream {
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int PAGE_BYTES = 128 << 10;
    private static final int PAUSE_WHEN_FULL_MILLIS = 500;
    private static final CommitJson COMMITS = new CommitJson(
            object -> Reads.VALUES.ofObject(object).toString(),
            change -> TypedJson.ofKey(change.decodedKey()).toString());

    private final Caller caller;
    private final FeedEvents events;
    private final FeedReader feed;
    private long lastEventNanos = System.nanoTime();

    EventStream(Caller caller, FeedReader feed) {
        this.caller = caller;
        events = new FeedEvents(feed, COMMITS);
        this.feed = feed;
    }

    void start() {
        caller.beginEvents(null);
        sendPage();
    }

    private void sendPage() {
        var unused = feed.askForPage(PAGE_BYTES).thenCompose(this::textOf).whenComplete((text, failure) -> {
            if (failure != null) {
                end(failure);
                return;
            }
            caller.claim().tryHold(events.heldBytes());
            caller.send(text).addListener(written -> {
                if (written.isSuccess()) {
                    sendPage();
                } else {
                    end(new UnavailableException("The connection has failed."));
                }
            });
        });
    }

    /** A page for which there is no room is read again later. */
    private CompletableFuture<String> textOf(ToProcess reply) {
        int pageBytes =
                reply instanceof ToProcess.FeedPage page ? page.page().records().length() : 0;
        if (caller.claim().tryHold(events.heldBytes() + pageBytes)) {
            return CompletableFuture.supplyAsync(() -> orSignOfLife(events.take(reply)), caller.claim());
        } else if (events.isWithinEvent()) {
            throw new HttpRoom.FullException();
        }
        events.rewind();
        caller.claim().hold(0);
        return new CompletableFuture<String>().completeOnTimeout("", PAUSE_WHEN_FULL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** An event without data moves a quiet consumer's position on, and keeps proxies from ending the connection. */
    private String orSignOfLife(String text) {
        if (text.isEmpty() && (events.isWithinEvent() || System.nanoTime() - lastEventNanos < QUIET_NANOS)) {
            return "";
        }
        lastEventNanos = System.nanoTime();
        return text.isEmpty() ? "id: " + feed.position() + "\n\n" : text;
    }

    /** An event that has begun is broken off, as readers would take it for whole if anything followed. */
    private void end(Throwable failure) {
        caller.claim().hold(0);
        if (events.isWithinEvent() || !caller.channel().isActive()) {
            caller.channel().close();
            return;
        }
        caller.endEvents(Answer.ofFailure(failure));
    }
}
