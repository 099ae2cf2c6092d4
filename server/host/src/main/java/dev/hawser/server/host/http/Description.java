package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** The interface's description in OpenAPI. */
final class Description {
    private static final ObjectNode JSON = read();

    private Description() {}

    private static ObjectNode read() {
        try (InputStream file = Objects.requireNonNull(Description.class.getResourceAsStream("openapi.json"))) {
            return new ObjectMapper().readValue(file, ObjectNode.class);
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    static Answer answer() {
        return Answer.ok(JSON);
    }

    /** Answers a method and a path that it lacks. */
    static Answer refuse(String route) {
        JsonNode methods = JSON.path("paths").path(route.substring(route.indexOf(' ') + 1));
        Answer answer = Answer.error(methods.isEmpty() ? 404 : 405, "There is no " + route + ". See /v1/openapi.json.");
        if (!methods.isEmpty()) {
            answer.body()
                    .put(
                            "allow",
                            methods.propertyStream()
                                    .map(method -> method.getKey()
                                            .toUpperCase(Locale.ROOT)
                                            .replace("GET", "GET, HEAD"))
                                    .collect(Collectors.joining(", ")));
        }
        return answer;
    }
}
