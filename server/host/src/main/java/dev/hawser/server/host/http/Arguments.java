package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.server.json.JsonOutline;
import dev.hawser.server.json.TypedJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a request says in its query or its body. Each flaw is an {@link IllegalArgumentException} that is worded for the caller. */
record Arguments(ObjectNode members) {
    static Arguments ofQuery(QueryStringDecoder address) {
        // The decoder would put U+FFFD in place of other bytes, and so name another key.
        byte[] bytes = QueryStringDecoder.decodeComponent(address.rawQuery(), StandardCharsets.ISO_8859_1)
                .getBytes(StandardCharsets.ISO_8859_1);
        TypedJson.require(
                ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8),
                "the query must be percent-encoded as UTF-8");
        ObjectNode members = Answer.object();
        address.parameters().forEach((name, values) -> {
            TypedJson.require(values.size() == 1, '"' + name + "\" is given more than once");
            members.put(name, values.get(0));
        });
        return new Arguments(members);
    }

    static Arguments of(JsonNode json) {
        TypedJson.require(json.isObject(), "the body, and each condition and write in it, must be a JSON object");
        return new Arguments((ObjectNode) json);
    }

    /** Refuses all other names, since a misspelt condition must not be taken for none. */
    Arguments only(String... names) {
        TypedJson.requireOnly(members, List.of(names));
        return this;
    }

    boolean has(String name) {
        return members.has(name);
    }

    String text(String name) {
        return TypedJson.textIn(members, name);
    }

    /** Removes a member, and returns its text. */
    String take(String name) {
        String text = text(name);
        members.remove(name);
        return text;
    }

    String text(String name, String otherwise) {
        return has(name) ? text(name) : otherwise;
    }

    /** Returns one of the choices, by default the first. */
    String choice(String name, String... choices) {
        String chosen = text(name, choices[0]);
        TypedJson.require(List.of(choices).contains(chosen), '"' + name + "\" must be " + String.join(" or ", choices));
        return chosen;
    }

    /** A query has no types, so a name stands for a string, and the same name with {@code Json} for any value. */
    @Nullable
    JsonNode typed(String name) {
        if (!has(name + "Json")) {
            return members.get(name);
        }
        TypedJson.require(!has(name), "give either \"%s\" or \"%sJson\"".formatted(name, name));
        JsonNode value = JsonOutline.parseValue(text(name + "Json").getBytes(StandardCharsets.UTF_8));
        TypedJson.require(!value.isMissingNode(), '"' + name + "Json\" is empty");
        return value;
    }

    List<Arguments> list(String name, int limit) {
        JsonNode list = members.path(name);
        TypedJson.require(!has(name) || list.isArray(), '"' + name + "\" must be an array");
        TypedJson.require(list.size() <= limit, "\"%s\" may have %d elements at most".formatted(name, limit));
        return list.valueStream().map(Arguments::of).toList();
    }
}
