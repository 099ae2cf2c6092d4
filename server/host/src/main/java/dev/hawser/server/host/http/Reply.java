package dev.hawser.server.host.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sends an answer. Its text can be twenty times as large as its entries, so a long one is made in pieces, as fast as the caller reads.
 *
 * <p>The entries keep their claim meanwhile. Once the caller has been slow, they count as unread instead, and so give way to other requests.
 */
final class Reply {
    private static final int PIECE_CHARS = 512 << 10;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Caller caller;
    private final Answer answer;
    private final boolean mayStay;
    private final Iterator<String> text;
    private final long heldBytes;
    private final Executor workers;
    private long waitedNanos;
    private volatile long unclaimedBytes;

    Reply(Caller caller, Answer answer, boolean mayStay) {
        this.caller = caller;
        this.answer = answer;
        this.mayStay = mayStay;
        text = answer.text();
        heldBytes = caller.claim().heldBytes();
        workers = HttpRoom.workersFor(heldBytes);
    }

    void start() {
        if (answer.items().isEmpty()) {
            begin();
        } else {
            workers.execute(this::begin);
        }
    }

    /** A long text is made twice. The first time gives its length, and meets any failure while the status can still say so. */
    private void begin() {
        byte[] first;
        long length = 0;
        try {
            first = nextPiece(text);
            for (var all = answer.text();
                    text.hasNext() && all.hasNext() && caller.channel().isActive(); ) {
                length += nextPiece(all).length;
            }
        } catch (RuntimeException failure) {
            new Reply(caller, Answer.ofFailure(failure), mayStay).start();
            return;
        }
        FullHttpResponse response = HttpApi.responseOf(answer.status(), first);
        HttpUtil.setKeepAlive(response, mayStay);
        if (answer.body().has("allow")) {
            response.headers()
                    .set(HttpHeaderNames.ALLOW, answer.body().get("allow").textValue());
        }
        if (text.hasNext()) {
            HttpUtil.setContentLength(response, length);
            caller.channel()
                    .write(new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
            send(first);
        } else {
            finish(response);
        }
    }

    private void send(byte[] piece) {
        if (!text.hasNext()) {
            finish(new DefaultLastHttpContent(Unpooled.wrappedBuffer(piece)));
            return;
        }
        long sentNanos = System.nanoTime();
        Runnable count = () -> caller.unread().accept(unclaimedBytes + piece.length);
        Runnable giveUpClaim = () -> {
            unclaimedBytes = heldBytes;
            count.run();
            caller.claim().hold(0);
        };
        count.run();
        Future<?> patience =
                caller.channel().eventLoop().schedule(giveUpClaim, PATIENCE_NANOS - waitedNanos, TimeUnit.NANOSECONDS);
        caller.channel()
                .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(piece)))
                .addListener(written -> {
                    patience.cancel(false);
                    waitedNanos += System.nanoTime() - sentNanos;
                    if (written.isSuccess()) {
                        workers.execute(() -> send(nextPiece(text)));
                    } else {
                        caller.unread().accept(0);
                        caller.claim().hold(0);
                    }
                });
    }

    /** Its listener must not refer to this reply, whose entries are no longer counted. */
    private void finish(HttpContent last) {
        Channel channel = caller.channel();
        boolean readsOn = mayStay;
        caller.claim().hold(0);
        caller.send(last).addListener(written -> {
            if (channel.isOpen()) {
                channel.config().setAutoRead(readsOn);
            }
        });
    }

    private static byte[] nextPiece(Iterator<String> text) {
        var piece = new StringBuilder();
        while (text.hasNext() && piece.length() < PIECE_CHARS) {
            piece.append(text.next());
        }
        return piece.toString().getBytes(StandardCharsets.UTF_8);
    }
}
