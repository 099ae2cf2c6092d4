package dev.hawser.server.host.config;

import dev.hawser.kernel.bytes.SavedText;
import dev.hawser.net.channel.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseResult;

/**
 * The values of a configuration file and its overrides, by dotted key. A wrong value is noted and replaced by the
 * default, so that {@link #finish} can name every mistake at once.
 */
final class Settings {
    private record Value(Object content, String origin, Path baseFolder) {}

    private final Map<String, Value> values = new TreeMap<>();
    private final Set<String> known = new TreeSet<>();
    private final List<String> mistakes = new ArrayList<>();

    Settings(@Nullable Path file, Map<String, String> overrides) {
        if (file != null) {
            read(file);
        }
        overrides.forEach((key, text) -> values.put(key, new Value(text, "command line", Path.of(""))));
    }

    private void read(Path file) {
        TomlParseResult toml;
        try {
            toml = Toml.parse(SavedText.decode(Files.readAllBytes(file)));
        } catch (IOException unreadable) {
            throw new StartupException("Cannot read the configuration file " + file + ": " + unreadable, unreadable);
        }
        toml.errors()
                .forEach(error -> mistakes.add(file + ":" + error.position().line() + ": " + error.getMessage()));
        throwMistakes();
        Path folder = file.toAbsolutePath().resolveSibling("");
        for (var entry : toml.dottedEntrySet()) {
            String origin = file + ":"
                    + Objects.requireNonNull(toml.inputPositionOf(entry.getKey()))
                            .line();
            values.put(entry.getKey(), new Value(entry.getValue(), origin, folder));
        }
    }

    boolean has(String key) {
        known.add(key);
        return values.containsKey(key);
    }

    void require(String key, String advice) {
        if (!has(key)) {
            reject(key, "is missing: " + advice);
        }
    }

    void reject(String key, String complaint) {
        Value value = values.get(key);
        mistakes.add((value == null ? "" : value.origin() + ": ") + "'" + key + "' " + complaint);
    }

    Optional<String> text(String key) {
        return parse(key, "text in quotes", value -> value.content() instanceof String text ? text : null);
    }

    int number(String key, int min, int max, int otherwise) {
        return parse(key, "a whole number from " + min + " to " + max, value -> {
                    int number = Integer.parseInt(value.content().toString());
                    return number >= min && number <= max ? number : null;
                })
                .orElse(otherwise);
    }

    Optional<Long> mebibytes(String key) {
        return parse(key, "a size such as \"8g\" or \"512m\"", value -> {
            String size = value.content().toString().toLowerCase(Locale.ROOT);
            return size.matches("\\d{1,9}[mg]")
                    ? Long.parseLong(size.substring(0, size.length() - 1)) * (size.endsWith("g") ? 1024 : 1)
                    : null;
        });
    }

    boolean flag(String key) {
        return choice(key, "false", List.of("true", "false")).equals("true");
    }

    String choice(String key, String otherwise, List<String> choices) {
        return parse(
                        key,
                        "one of " + choices,
                        value -> choices.contains(value.content().toString()) ? value : null)
                .map(value -> value.content().toString())
                .orElse(otherwise);
    }

    /** Reads a list of at least one of the choices, which is all of them by default. */
    List<String> choices(String key, List<String> choices) {
        return parse(key, "a list of one or more of " + choices, value -> {
                    List<String> chosen = toList(value);
                    return !chosen.isEmpty() && choices.containsAll(chosen) ? chosen : null;
                })
                .orElse(choices);
    }

    Optional<String> address(String key) {
        return parse(
                key,
                "an address such as \"port-1:7400\"",
                value -> Addresses.format(Addresses.parse(value.content().toString())));
    }

    Optional<Path> path(String key) {
        return parse(key, "a path", Settings::toPath);
    }

    Optional<Path> readableFile(String key) {
        return parse(key, "a file that this user can read", value -> {
            Path file = toPath(value);
            return Files.isRegularFile(file) && Files.isReadable(file) ? file : null;
        });
    }

    /** Reads a table whose keys are server ids. */
    Map<Integer, String> addressesById(String table) {
        Map<Integer, String> addresses = new TreeMap<>();
        if (has(table)) {
            reject(table, "must be a table: write [" + table + "], then lines such as 1 = \"port-1:7400\"");
        }
        for (String key : values.keySet()) {
            if (key.startsWith(table + ".")) {
                String id = key.substring(table.length() + 1);
                Optional<String> address = address(key);
                if (id.matches("[1-9]\\d{0,4}")) {
                    address.ifPresent(found -> addresses.put(Integer.parseInt(id), found));
                } else {
                    reject(key, "must be named by a server's id, as in 1 = \"port-1:7400\"");
                }
            }
        }
        return Collections.unmodifiableMap(addresses);
    }

    /** Reads a table whose values are lists. */
    <T> Map<String, List<T>> listsByName(String table, String expected, Function<String, T> parser) {
        Map<String, List<T>> lists = new TreeMap<>();
        for (String key : values.keySet()) {
            if (key.startsWith(table + ".")) {
                parse(key, expected, value -> {
                            List<String> path = Toml.parseDottedKey(key.substring(table.length() + 1));
                            return Map.of(
                                    String.join(".", path),
                                    toList(value).stream().map(parser).toList());
                        })
                        .ifPresent(lists::putAll);
            }
        }
        return Collections.unmodifiableMap(lists);
    }

    /** Throws if anything was wrong, which includes keys that nobody asked for. */
    void finish() {
        for (String key : values.keySet()) {
            if (!known.contains(key)) {
                String nearest = Collections.min(known, Comparator.comparingInt(other -> editDistance(key, other)));
                reject(key, "is not a setting. The nearest is '" + nearest + "'");
            }
        }
        throwMistakes();
    }

    private void throwMistakes() {
        if (!mistakes.isEmpty()) {
            throw new StartupException(
                    "The configuration has mistakes (see docs/configuration.md):\n  " + String.join("\n  ", mistakes));
        }
    }

    private <T> Optional<T> parse(String key, String expected, Function<Value, @Nullable T> parser) {
        known.add(key);
        Value value = values.get(key);
        if (value == null) {
            return Optional.empty();
        }
        Optional<T> parsed;
        try {
            parsed = Optional.ofNullable(parser.apply(value));
        } catch (IllegalArgumentException wrong) {
            parsed = Optional.empty();
        }
        if (parsed.isEmpty()) {
            Object shown = value.content() instanceof TomlArray array ? array.toList() : value.content();
            reject(key, "must be " + expected + ", not " + shown);
        }
        return parsed;
    }

    private static List<String> toList(Value value) {
        return value.content() instanceof TomlArray array
                ? array.toList().stream().map(Object::toString).toList()
                : List.of(value.content().toString().split(","));
    }

    private static Path toPath(Value value) {
        return value.baseFolder()
                .resolve(value.content().toString())
                .toAbsolutePath()
                .normalize();
    }

    private static int editDistance(String from, String to) {
        int[] above = IntStream.rangeClosed(0, to.length()).toArray();
        for (int i = 0; i < from.length(); i++) {
            int[] row = new int[above.length];
            row[0] = i + 1;
            for (int j = 0; j < to.length(); j++) {
                int replaced = above[j] + (from.charAt(i) == to.charAt(j) ? 0 : 1);
                row[j + 1] = Math.min(replaced, Math.min(above[j + 1], row[j]) + 1);
            }
            above = row;
        }
        return above[to.length()];
    }
}
