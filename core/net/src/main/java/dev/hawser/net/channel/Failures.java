package dev.hawser.net.channel;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** Words a channel's failure for the person who has to mend it. */
public final class Failures {
    /** How Netty's native transport words an error, as in "connect(..) failed with error(-111): Connection refused". */
    private static final Pattern SYSTEM_CALL = Pattern.compile("\\w+\\(\\.\\.\\) failed[^:]*: ([^:]+).*");

    /**
     * These words must not reach the message of an application's exception. Spring MVC takes any exception that has them
     * for a web client that went away, and answers with an empty HTTP 200.
     */
    private static final Pattern DROPPED = Pattern.compile("connection reset|broken pipe", Pattern.CASE_INSENSITIVE);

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
        if (DROPPED.matcher(message).find()) {
            return "the other end dropped the connection";
        }
        Matcher systemCall = SYSTEM_CALL.matcher(message);
        if (systemCall.matches()) {
            return systemCall.group(1);
        }
        return failure instanceof SSLException ? "TLS failed: " + message : message;
    }
}
