package dev.hawser.demo.harbour;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Serves the built console, and the gateways' addresses, to this machine alone. Data goes straight to the gateways. */
final class ConsoleServer implements AutoCloseable {
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript",
            "css", "text/css",
            "svg", "image/svg+xml",
            "woff2", "font/woff2");

    private final HttpServer server;
    private final Path files;
    private final byte[] config;

    /** Listens on the port, or on any other if that is taken. */
    ConsoleServer(Path files, int port, String gateways) throws IOException {
        this.files = files.toAbsolutePath().normalize();
        config = new ObjectMapper().writeValueAsBytes(Map.of("gateways", gateways.split(",")));
        server = listen(port);
        server.createContext("/", this::handle);
        server.start();
    }

    String address() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static HttpServer listen(int port) throws IOException {
        try {
            return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        } catch (BindException taken) {
            return HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            String name = path.equals("/") ? "index.html" : path.substring(1);
            Path file = files.resolve(name).normalize();
            if (name.equals("config.json")) {
                answer(exchange, "application/json", config);
            } else if (file.startsWith(files) && Files.isRegularFile(file)) {
                String extension = name.substring(name.lastIndexOf('.') + 1);
                answer(exchange, TYPES.getOrDefault(extension, "application/octet-stream"), Files.readAllBytes(file));
            } else {
                exchange.sendResponseHeaders(404, -1);
            }
        }
    }

    private static void answer(HttpExchange exchange, String type, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", type);
        exchange.getResponseHeaders().set("Cache-Control", "no-cache");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
    }
}
