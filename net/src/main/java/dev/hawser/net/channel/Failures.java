package dev.hawser.net.channel;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.net.UnknownHostException;
import java.util.Objects;
import javax.net.ssl.SSLException;

/** Words a channel's failure for the person who has to mend it. */
public final class Failures {
    private Failures() {}

    public static String describe(Throwable failure) {
        if (failure instanceof DecoderException && failure.getCause() != null) {
            return describe(failure.getCause());
        }
        if (failure instanceof NotSslRecordException) {
            return "the other end does not use TLS";
        }
        String message = Objects.requireNonNullElse(
                failure.getMessage(), failure.getClass().getSimpleName());
        if (failure instanceof UnknownHostException) {
            return "unknown host " + message;
        }
        return failure instanceof SSLException ? "TLS failed: " + message : message;
    }
}
