package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.server.json.JsonOutline;
import dev.hawser.server.json.TypedJson;
import java.util.Map;
import java.util.TreeMap;

/**
 * A write's {@code knows}, such as {@code ["number", {"seal": ["by"]}]}. The names inside a list, set or map are those of its records. For a
 * record of a sealed type, only the names under its own type count, as in {@code [{"$type": [{"Lift": ["crane"]}]}]}.
 */
final class FieldNames {
    /** Nothing may be added to it. */
    static final FieldNames NONE = new FieldNames();

    private static final String FORM = "\"knows\" must be a list of names, as in [\"number\", {\"seal\": [\"by\"]}]";

    private final Map<String, FieldNames> names = new TreeMap<>();

    /** The size of the text that it was read from. */
    int textChars;

    static FieldNames parse(String text) {
        var names = new FieldNames().addAll(JsonOutline.parseTree(text));
        names.textChars = text.length();
        return names;
    }

    FieldNames addAll(JsonNode list) {
        TypedJson.require(list.isArray(), FORM);
        for (JsonNode item : list) {
            TypedJson.require(item.isTextual() || item.isObject(), FORM);
            if (item.isTextual()) {
                add(item.textValue());
            }
            item.forEachEntry((name, inside) -> add(name).addAll(inside));
        }
        return this;
    }

    /** Returns the names inside the one that it adds. */
    FieldNames add(String name) {
        return names.computeIfAbsent(name, any -> new FieldNames());
    }

    boolean has(String name) {
        return names.containsKey(name);
    }

    FieldNames inside(String name) {
        return names.getOrDefault(name, NONE);
    }

    ArrayNode toJson() {
        ArrayNode list = JsonNodeFactory.instance.arrayNode();
        names.forEach((name, inside) -> list.add(
                inside.names.isEmpty() ? list.textNode(name) : list.objectNode().set(name, inside.toJson())));
        return list;
    }

    /** Returns the names of the records of a sealed type, with the fields of each inside. */
    FieldNames members() {
        return inside(KnownFields.TYPE_FIELD);
    }

    /** No node describes both the records of a sealed type and others, so one kind counts as unknown. That only has a run repeated. */
    KnownFields toTree() {
        return hasMembers() ? toChoice() : toRecord();
    }

    boolean hasMembers() {
        return !members().names.isEmpty();
    }

    KnownFields toChoice() {
        KnownFields tree = KnownFields.ofChoice();
        members()
                .names
                .forEach((name, fields) -> tree.add(name, fields.toRecord().add(KnownFields.TYPE_FIELD, null)));
        return tree;
    }

    /** Returns a node for which any record of a sealed type has an unknown field. */
    KnownFields toRecord() {
        KnownFields tree = KnownFields.ofRecord();
        names.forEach((name, inside) -> {
            if (!name.equals(KnownFields.TYPE_FIELD)) {
                tree.add(name, inside.toTree());
            }
        });
        return tree;
    }
}
