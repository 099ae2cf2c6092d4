package dev.hawser.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.server.json.JsonEntry;
import java.io.File;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Where a row or a record goes: its share, map and key, which may each come from its fields. */
final class Destination {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");

    private final String shareTemplate;
    private final String collectionTemplate;
    private final Function<UnaryOperator<String>, String> share;
    private final Function<UnaryOperator<String>, String> collection;
    private final List<String> key;

    /** The fields that are named "share", "collection" or "key", and are used as such. They are not stored. */
    private final Set<String> spent = new HashSet<>();

    /** Takes the names of the fields, and the means to find one as the user has spelt it, which throws if there is none. */
    Destination(TextFile file, CsvOptions options, List<String> names, UnaryOperator<String> require) {
        if (options.share == null && find(names, "share").isEmpty()) {
            throw new IllegalArgumentException(
                    "Say where the rows of %s go, as in --share yard/A --collection slots --key '%s'."
                            .formatted(file.name(), names.get(0)));
        }
        String stem = new File(file.name()).getName().replaceFirst("\\.[^.]*$", "");
        shareTemplate = Objects.requireNonNullElse(options.share, "{share}");
        collectionTemplate = Objects.requireNonNullElse(
                options.collection, find(names, "collection").isPresent() ? "{collection}" : stem);
        share = template(shareTemplate, "share", names, require);
        collection = template(collectionTemplate, "collection", names, require);
        key = options.key().isEmpty()
                ? List.of(find(names, "key").orElse(names.get(0)))
                : options.key().stream().map(require).toList();
        find(names, "key").filter(key::contains).ifPresent(spent::add);
    }

    /** Finds a name whatever its case, and prefers the one that is spelt alike. */
    static Optional<String> find(Collection<String> names, String wanted) {
        return names.stream()
                .filter(name -> name.equalsIgnoreCase(wanted.strip()))
                .min(Comparator.comparing(name -> !name.equals(wanted)));
    }

    static Stream<String> namesIn(String template) {
        return PLACEHOLDER.matcher(template).results().map(found -> found.group(1));
    }

    private Function<UnaryOperator<String>, String> template(
            String text, String role, List<String> names, UnaryOperator<String> require) {
        String[] between = PLACEHOLDER.split(text, -1);
        List<String> named = namesIn(text).map(require).toList();
        find(names, role).filter(named::contains).ifPresent(spent::add);
        return texts -> {
            var filled = new StringBuilder(between[0]);
            for (int i = 0; i < named.size(); i++) {
                String part = texts.apply(named.get(i)).strip();
                if (part.isEmpty()) {
                    throw lacking(named.get(i), role);
                }
                filled.append(part).append(between[i + 1]);
            }
            return filled.toString();
        };
    }

    private static IllegalArgumentException lacking(String name, String role) {
        return new IllegalArgumentException("'%s' is empty, and the %s needs it".formatted(name, role));
    }

    List<String> key() {
        return key;
    }

    boolean isStored(String name) {
        return !spent.contains(name);
    }

    /** Takes the values of the fields, which it may change, and their texts by name. */
    JsonEntry toEntry(ObjectNode fields, UnaryOperator<String> texts) {
        ObjectNode line =
                fields.objectNode().put("share", share.apply(texts)).put("collection", collection.apply(texts));
        ArrayNode parts = line.arrayNode();
        for (String name : key) {
            JsonNode part = fields.get(name);
            if (part == null || (part.isTextual() && part.textValue().isBlank())) {
                throw lacking(name, "key");
            }
            parts.add(part);
        }
        line.set("key", key.size() == 1 ? parts.get(0) : parts);
        spent.forEach(fields::remove);
        line.putObject("value").set("$record", fields);
        return JsonEntry.of(line);
    }

    void addTo(Plan plan) {
        plan.option("--share", shareTemplate)
                .option("--collection", collectionTemplate)
                .option("--key", CsvOptions.join(key));
    }
}
