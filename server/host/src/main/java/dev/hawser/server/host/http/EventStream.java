package dev.hawser.server.host.http;

import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.client.feed.CommitJson;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.server.json.TypedJson;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Sends a feed as server-sent events. It asks for a page only when the last has been written, so a slow reader costs one page. */
final class EventStream {
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int PAGE_BYTES = 128 << 10;
    private static final CommitJson COMMITS = new CommitJson(
            object -> Reads.VALUES.ofObject(object).toString(),
            change -> TypedJson.ofKey(change.decodedKey()).toString());

    private final Channel channel;
    private final FeedReader feed;
    private long lastEventNanos = System.nanoTime();

    EventStream(Channel channel, FeedReader feed) {
        this.channel = channel;
        this.feed = feed;
    }

    void start() {
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_EVENT_STREAM)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        channel.writeAndFlush(head);
        sendPage();
    }

    private void sendPage() {
        feed.askForPage(PAGE_BYTES)
                .thenApplyAsync(reply -> eventsOf(feed.take(reply)), HttpApi.WORKERS)
                .whenComplete((events, failure) -> {
                    if (failure != null) {
                        send("event: error\ndata: " + Answer.ofFailure(failure).body() + "\n\n");
                        channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                                .addListener(ChannelFutureListener.CLOSE);
                        return;
                    }
                    send(events).addListener(written -> {
                        if (written.isSuccess()) {
                            sendPage();
                        }
                    });
                });
    }

    /** An event without data moves a quiet consumer's position on, and keeps proxies from ending the connection. */
    private String eventsOf(FeedBatch batch) {
        if (batch.commits().isEmpty() && System.nanoTime() - lastEventNanos < QUIET_NANOS) {
            return "";
        }
        lastEventNanos = System.nanoTime();
        var events = new StringBuilder();
        for (FeedCommit commit : batch.commits()) {
            events.append("id: ")
                    .append(commit.position())
                    .append("\ndata: ")
                    .append(COMMITS.lineOf(commit))
                    .append('\n');
        }
        return events.isEmpty() ? "id: " + batch.position() + "\n\n" : events.toString();
    }

    private ChannelFuture send(String text) {
        return channel.writeAndFlush(
                new DefaultHttpContent(Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8))));
    }
}
