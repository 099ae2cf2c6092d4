package dev.hawser.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.server.json.JsonEntry;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes an entry of a map from each row of a table. The columns are the fields of a record, and an empty cell is a field that is absent. */
final class CsvEntries implements EntrySource {
    private static final int ROWS_AT_ONCE = 1_000;
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");
    private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub)?totals?:?|sum:?");

    private final TextFile file;
    private final CsvTable table;
    private final List<CsvColumn> columns = new ArrayList<>();
    private final List<CsvColumn> adapted = new ArrayList<>();

    /** All columns but those that say where a row goes, and are named "share", "collection" or "key". */
    private final List<CsvColumn> fields;

    private final Function<CsvTable.Row, String> share;
    private final Function<CsvTable.Row, String> collection;
    private final List<CsvColumn> key;

    /** The columns of the key that the user has given no type, and whose odd cells are therefore refused. */
    private final List<CsvColumn> untypedKeys;

    /** Reads the whole table, to learn the columns' types. */
    CsvEntries(TextFile file, CsvOptions options) throws IOException {
        this.file = file;
        DecimalMark mark = options.decimalMark == null ? null : DecimalMark.of(options.decimalMark);
        table = CsvTable.of(file, options.separator, options.headerLine);
        readHeader();
        fields = new ArrayList<>(columns);
        if (options.share == null && find("share").isEmpty()) {
            throw new IllegalArgumentException(
                    "Say where the rows of %s go, as in --share yard/A --collection slots --key '%s'."
                            .formatted(file.name(), columns.get(0).name));
        }
        share = template(Objects.requireNonNullElse(options.share, "{share}"), "share");
        String stem = new File(file.name()).getName().replaceFirst("\\.[^.]*$", "");
        collection = template(
                Objects.requireNonNullElse(
                        options.collection, find("collection").isPresent() ? "{collection}" : stem),
                "collection");
        key = options.key != null
                ? options.key.stream().map(this::require).toList()
                : List.of(find("key").orElse(columns.get(0)));
        if (options.key == null && find("key").isEmpty()) {
            table.refuseDoubtfulTitles();
        }
        table.refuseDoubtfulHeader(expectedNames(options));
        find("key").filter(key::contains).ifPresent(fields::remove);
        Objects.requireNonNullElse(options.types, Map.<String, String>of())
                .forEach((name, type) -> require(name).setType(type));

        List<CsvColumn> used = columns.stream()
                .filter(column -> fields.contains(column) || column.hasType())
                .toList();
        observe(used);
        untypedKeys = key.stream().filter(column -> !column.hasType()).toList();
        untypedKeys.forEach(CsvColumn::inferKey);
        CsvColumn.decide(used, file, mark, table.isSeparatedByCommas());
    }

    /** Returns those of the header's names that the user has given, or that the command needs. */
    private List<String> expectedNames(CsvOptions options) {
        List<String> names = new ArrayList<>(Objects.requireNonNullElse(options.key, List.of("key")));
        names.addAll(Objects.requireNonNullElse(options.types, Map.<String, String>of())
                .keySet());
        Stream.of(options.share, options.collection)
                .filter(Objects::nonNull)
                .flatMap(template -> PLACEHOLDER.matcher(template).results())
                .forEach(found -> names.add(found.group(1)));
        // The first column would be the key too, so there it is rather a title, as in "Share,yard/A".
        if (options.share == null && !columns.get(0).name.equalsIgnoreCase("share")) {
            names.add("share");
        }
        return names.stream().filter(name -> find(name).isPresent()).toList();
    }

    private void observe(List<CsvColumn> used) throws IOException {
        List<CsvTable.Row> rows = new ArrayList<>();
        Runnable observeRows = () -> {
            used.parallelStream().forEach(column -> rows.forEach(column::observe));
            rows.clear();
        };
        table.forEach(row -> {
            rows.add(row);
            if (rows.size() == ROWS_AT_ONCE) {
                observeRows.run();
            }
        });
        observeRows.run();
    }

    private void readHeader() throws IOException {
        List<String> names = table.header().cells().stream().map(String::strip).toList();
        for (int index = 0; index < names.size(); index++) {
            if (!names.get(index).isEmpty()) {
                if (names.indexOf(names.get(index)) < index) {
                    throw file.badLine(table.header().line(), "two columns are named '" + names.get(index) + "'");
                }
                columns.add(new CsvColumn(names.get(index), index));
            }
        }
        if (columns.isEmpty()) {
            // This names the fault, if there is another.
            table.forEach(row -> {});
            throw file.badLine(1, "there is no header that names the columns");
        }
    }

    private Optional<CsvColumn> find(String name) {
        return columns.stream()
                .filter(column -> column.name.equalsIgnoreCase(name.strip()))
                .min(Comparator.comparing(column -> !column.name.equals(name)));
    }

    private CsvColumn require(String name) {
        return find(name)
                .orElseThrow(() -> file.badLine(
                        table.header().line(),
                        "the header has no column '%s', only %s. If it is on another line, give that with --header"
                                .formatted(
                                        name,
                                        columns.stream()
                                                .map(column -> column.name)
                                                .toList())));
    }

    private Function<CsvTable.Row, String> template(String text, String role) {
        String[] between = PLACEHOLDER.split(text, -1);
        List<CsvColumn> named = PLACEHOLDER
                .matcher(text)
                .results()
                .map(found -> require(found.group(1)))
                .toList();
        find(role).filter(named::contains).ifPresent(fields::remove);
        return row -> {
            var filled = new StringBuilder(between[0]);
            for (int i = 0; i < named.size(); i++) {
                filled.append(requireCell(named.get(i), row, role).strip()).append(between[i + 1]);
            }
            return filled.toString();
        };
    }

    private static String requireCell(CsvColumn column, CsvTable.Row row, String role) {
        String cell = row.cells().get(column.index);
        if (cell.isBlank()) {
            throw new IllegalArgumentException(
                    "the column '%s' is empty, and the %s needs it".formatted(column.name, role));
        }
        return cell;
    }

    @Override
    public void forEach(Consumer<EntrySource.Line> action) throws IOException {
        table.forEach(row -> action.accept(new EntrySource.Line(
                row.line(), row.cells().stream().mapToInt(String::length).sum(), () -> toEntry(row))));
    }

    private JsonEntry toEntry(CsvTable.Row row) {
        if (untypedKeys.contains(key.get(0)) && isTotal(row)) {
            throw new IllegalArgumentException("this looks like a row of totals. Remove it, or keep it with --type '"
                    + key.get(0).name + "=text'");
        }
        ObjectNode line = JsonNodeFactory.instance
                .objectNode()
                .put("share", share.apply(row))
                .put("collection", collection.apply(row));
        ArrayNode parts = line.arrayNode();
        for (CsvColumn column : key) {
            String cell = requireCell(column, row, "key");
            if (untypedKeys.contains(column) && !cell.equals(cell.strip())) {
                throw new IllegalArgumentException(
                        "the key '%.60s' has space around it. Remove that, or keep it with --type '%s=text'"
                                .formatted(cell, column.name));
            }
            parts.add(column.valueIn(row));
        }
        ObjectNode record = line.putObject("value").putObject("$record");
        for (CsvColumn column : fields) {
            JsonNode value = column.valueIn(row);
            if (value != null) {
                record.set(column.name, value);
            }
        }
        line.set("key", key.size() == 1 ? parts.get(0) : parts);
        return JsonEntry.of(line);
    }

    private boolean isTotal(CsvTable.Row row) {
        return TOTAL.matcher(row.cells().get(key.get(0).index).strip()).matches()
                && fields.stream()
                        .allMatch(column -> column.isNumeric()
                                || key.contains(column)
                                || row.cells().get(column.index).isBlank());
    }

    /** Returns the fields that the user has given no type. */
    List<String> inferredFields() {
        return fields.stream()
                .filter(CsvColumn::isInferred)
                .map(column -> column.name)
                .toList();
    }

    List<String> keyNames() {
        return key.stream().map(column -> column.name).toList();
    }

    /** Gives the columns without --type the types that the cluster's maps hold, and tells whether any has changed. */
    boolean agreeWith(List<HeldTypes> held) {
        for (CsvColumn column : columns) {
            if (column.isInferred() && column.agreeWith(held, file)) {
                adapted.add(column);
            }
        }
        return !adapted.isEmpty();
    }

    String describeAdapted() {
        return "To agree with the entries that the cluster has, it takes " + join(adapted) + " instead.";
    }

    /** Says how it reads the table, so that the user can see a wrong choice. */
    String describe() {
        return table.describeSkipped()
                + columns.stream().map(CsvColumn::describeDoubt).collect(Collectors.joining())
                + "The header is on line %d. The key is %s, and the fields are %s."
                        .formatted(table.header().line(), join(key), join(fields));
    }

    private static String join(List<CsvColumn> columns) {
        return columns.isEmpty()
                ? "none"
                : columns.stream().map(CsvColumn::toString).collect(Collectors.joining(", "));
    }
}
