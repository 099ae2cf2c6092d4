package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.AccessDeniedException;
import dev.hawser.ConsumerExistsException;
import dev.hawser.HawserException;
import dev.hawser.NoSuchConsumerException;
import dev.hawser.NoSuchShareException;
import dev.hawser.NotRetainedException;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.UnavailableException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The status and the body of a response.
 *
 * @param items belong into the body's first member, an empty array. Each is made whenever it is asked for
 */
record Answer(int status, ObjectNode body, List<Supplier<JsonNode>> items) {
    private static final Logger LOG = LoggerFactory.getLogger(Answer.class);

    Answer(int status, ObjectNode body) {
        this(status, body, List.of());
    }

    static <T> Answer listing(String name, List<T> items, Function<T, JsonNode> toJson) {
        ObjectNode body = object();
        body.putArray(name);
        return new Answer(
                200,
                body,
                items.stream()
                        .<Supplier<JsonNode>>map(item -> () -> toJson.apply(item))
                        .toList());
    }

    /** Returns the text of the body, an item at a time. */
    Iterator<String> text() {
        String frame = body + "\n";
        int place = frame.indexOf('[') + 1;
        IntFunction<String> part = i -> (i == 0 ? frame.substring(0, place) : ",")
                + items.get(i).get()
                + (i == items.size() - 1 ? frame.substring(place) : "");
        return items.isEmpty()
                ? List.of(frame).iterator()
                : IntStream.range(0, items.size()).mapToObj(part).iterator();
    }

    static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    static Answer ok(ObjectNode body) {
        return new Answer(200, body);
    }

    static Answer error(int status, String message) {
        return new Answer(status, object().put("error", message));
    }

    static Answer ofFailure(Throwable thrown) {
        Throwable failure =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        String message = String.valueOf(failure.getMessage());
        if (failure instanceof NotRetainedException lost) {
            return new Answer(410, object().put("error", message).put("oldestPosition", lost.oldestPosition()));
        } else if (failure instanceof HttpRoom.FullException) {
            return error(429, message);
        } else if (failure instanceof EntryScan.ChangedException) {
            return error(409, message);
        } else if (failure instanceof Removals.UnknownFieldException unknown) {
            return new Answer(400, object().put("error", message).set("knows", unknown.knows));
        } else if (failure instanceof NoSuchConsumerException) {
            return error(404, message + " Over HTTP, POST /v1/consumers creates one.");
        } else if (failure instanceof ConsumerExistsException) {
            return error(409, message + " If this request was resent, its first copy may have created it.");
        } else if (failure instanceof AccessDeniedException) {
            return error(403, message);
        } else if (failure instanceof NoSuchShareException || failure instanceof ShareDeletedException) {
            return error(404, message);
        } else if (failure instanceof UnavailableException || failure instanceof ShareUnavailableException) {
            return error(503, message);
        } else if (failure instanceof IllegalArgumentException || failure instanceof HawserException) {
            return error(400, message);
        }
        LOG.error("An HTTP request failed", failure);
        return error(500, "The gateway failed, and its log says why.");
    }
}
