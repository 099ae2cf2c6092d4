package dev.hawser.server.host.port;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Pattern;

/** Repeats a request's tag in its answer. So a caller can tell that from a proxy's own answer, and from the answer to another request. */
final class RequestTags extends ChannelDuplexHandler {
    private static final String HEADER = "Hawser-Request";
    private static final Pattern FORM = Pattern.compile("\\p{Graph}{1,64}");

    private final Queue<String> unanswered = new ArrayDeque<>();

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request) {
            String tag = request.headers().get(HEADER, "");
            unanswered.add(FORM.matcher(tag).matches() ? tag : "");
        }
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof HttpResponse response
                && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            String tag = unanswered.poll();
            if (tag != null && !tag.isEmpty()) {
                response.headers().set(HEADER, tag);
            }
        }
        context.write(message, promise);
    }
}
