package dev.hawser.server.host.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * What a request says beside its address and its body.
 *
 * @param arrivedNanos a moment after the caller has sent it
 * @param cluster the cluster that the caller's copy is of
 * @param turnMillis for how long the caller wants a turn, should its commit be stale
 * @param wantsNoBody whether its method is {@code HEAD}
 */
record Head(
        long arrivedNanos,
        String token,
        @Nullable String cluster,
        @Nullable String lastEventId,
        @Nullable String turnMillis,
        boolean wantsNoBody,
        boolean wantsOnlyEvents) {
    static final String TURN = "Hawser-Turn";
    static final String CLUSTER = "Hawser-Cluster";

    /** From this version, all gateways of a cluster check the cluster and tag their answers. */
    static final int CLUSTER_VERSION = 12;

    static final Head NONE = new Head(0, "", null, null, null, false, false);

    static Head of(HttpRequest request) {
        return new Head(
                System.nanoTime(),
                request.headers().get(HttpHeaderNames.AUTHORIZATION, "").replaceFirst("(?i)^Bearer +", ""),
                request.headers().get(CLUSTER),
                request.headers().get("Last-Event-ID"),
                request.headers().get(TURN),
                request.method().equals(HttpMethod.HEAD),
                request.headers().contains(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM, true));
    }
}
