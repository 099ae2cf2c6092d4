package dev.hawser.server.host.monitor;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.net.channel.Addresses;
import dev.hawser.server.host.config.StartupException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Serves {@code /metrics}, {@code /health} and {@code /ready}, on its own threads so that it answers when loops don't. */
public final class Monitor implements AutoCloseable {
    private static final int THREADS = 4;
    private static final int MAX_WAITING = 64;

    private final HttpServer http;
    private final ExecutorService threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING),
            new DefaultThreadFactory("hawser-monitor", true));

    public Monitor(String address, Supplier<String> metrics, BooleanSupplier healthy, BooleanSupplier ready) {
        try {
            http = HttpServer.create(Addresses.resolve(address), MAX_WAITING);
        } catch (IOException taken) {
            throw new StartupException(
                    "Cannot listen on " + address + ": " + taken.getMessage() + ". Change 'monitor.listen'.", taken);
        }
        http.createContext("/metrics", exchange -> answer(exchange, HttpURLConnection.HTTP_OK, metrics.get()));
        http.createContext("/health", exchange -> answerCheck(exchange, healthy.getAsBoolean(), "healthy"));
        http.createContext("/ready", exchange -> answerCheck(exchange, ready.getAsBoolean(), "ready"));
        http.setExecutor(threads);
        http.start();
    }

    private static void answerCheck(HttpExchange exchange, boolean passed, String word) throws IOException {
        int status = passed ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
        answer(exchange, status, (passed ? "" : "not ") + word + "\n");
    }

    private static void answer(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        http.stop(0);
        threads.shutdownNow();
    }
}
