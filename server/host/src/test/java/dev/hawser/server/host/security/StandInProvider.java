package dev.hawser.server.host.security;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** An identity provider on loopback, which publishes a key set or falls silent. */
final class StandInProvider implements AutoCloseable {
    private final HttpServer http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Semaphore requests = new Semaphore(0);
    private volatile String published = "";
    private volatile String retryAfter = "";
    private volatile Runnable onRequest = () -> {};

    StandInProvider(Object... keys) throws IOException {
        publish(keys);
        http.createContext("/", exchange -> {
            String set = published;
            requests.release();
            onRequest.run();
            if (!retryAfter.isEmpty()) {
                exchange.getResponseHeaders().add("Retry-After", retryAfter);
                exchange.sendResponseHeaders(429, -1);
                exchange.close();
            } else if (!set.isEmpty()) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(set.getBytes(StandardCharsets.UTF_8));
                exchange.close();
            }
        });
        http.start();
    }

    URI address() {
        return URI.create("http://127.0.0.1:" + http.getAddress().getPort() + "/keys");
    }

    /** Takes keys that print as JSON. */
    void publish(Object... keys) {
        published = "{\"keys\":" + Arrays.toString(keys) + "}";
    }

    /** The action runs once an answer has been made, and before that is sent. */
    void beforeEachAnswer(Runnable action) {
        onRequest = action;
    }

    void limit(String retryAfter) {
        this.retryAfter = retryAfter;
    }

    int requestCount() {
        return requests.availablePermits();
    }

    void fallSilent() {
        published = "";
    }

    /** Tells whether a whole fetch takes place soon. One has ended when the next begins. */
    boolean isFetched() throws InterruptedException {
        requests.drainPermits();
        return requests.tryAcquire(2, 15, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        http.stop(0);
    }
}
