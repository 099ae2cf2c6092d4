package dev.hawser.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.server.json.JsonEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes an entry of a map from each row of a table. The columns are the fields of a record, which lacks those whose cells are absent. */
final class CsvEntries implements EntrySource {
    private static final int ROWS_AT_ONCE = 1_000;
    private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub)?totals?:?|sum:?");

    private final TextFile file;
    private final CsvTable table;
    private final Map<String, CsvColumn> columns = new LinkedHashMap<>();
    private final Destination destination;
    private final DecimalMark mark;

    /** The columns that are stored, or are a part of the key. */
    private final List<CsvColumn> used;

    private final List<CsvColumn> key;

    /** The columns of the key that the user has given no type, and whose odd cells are therefore refused. */
    private final List<CsvColumn> untypedKeys;

    /** Reads the whole table, to learn the columns' types. */
    CsvEntries(TextFile file, CsvOptions options) throws IOException {
        this(file, options, false);
    }

    /** If it is to trust the names of the likeliest header, the caller must prove them. */
    CsvEntries(TextFile file, CsvOptions options, boolean trustsNames) throws IOException {
        this.file = file;
        table = CsvTable.of(file, options);
        readHeader();
        destination = new Destination(file, options, List.copyOf(columns.keySet()), name -> require(name).name);
        key = destination.key().stream().map(this::require).toList();
        if (options.key().isEmpty() && find("key").isEmpty()) {
            table.refuseDoubtfulTitles();
        }
        List<String> expected = trustsNames ? List.copyOf(columns.keySet()) : expectedNames(options);
        table.refuseDoubtfulHeader(expected);
        options.types().forEach((name, type) -> require(name).setType(type));

        used = columns.values().stream()
                .filter(column -> destination.isStored(column.name) || key.contains(column))
                .toList();
        untypedKeys = key.stream().filter(column -> !column.hasType()).toList();
        untypedKeys.forEach(CsvColumn::inferKey);
        observe(used.stream().filter(column -> !column.isText()).toList());
        DecimalMark given = options.decimalMark == null ? null : DecimalMark.of(options.decimalMark);
        mark = CsvColumn.decide(used, file, given, table.dialect());
        if (expected.isEmpty()) {
            table.refuseUnprovenHeader();
        }
    }

    /** Returns those of the header's names that the user has given, or that the command needs. */
    private List<String> expectedNames(CsvOptions options) {
        List<String> names = new ArrayList<>(options.key().isEmpty() ? List.of("key") : options.key());
        names.addAll(options.types().keySet());
        Stream.of(options.share, options.collection)
                .filter(Objects::nonNull)
                .flatMap(Destination::namesIn)
                .forEach(names::add);
        // The first column would be the key too, so there it is rather a title, as in "Share,yard/A".
        if (options.share == null && !columns.keySet().iterator().next().equalsIgnoreCase("share")) {
            names.add("share");
        }
        return names.stream().filter(name -> find(name).isPresent()).toList();
    }

    private void observe(List<CsvColumn> open) throws IOException {
        List<CsvTable.Row> rows = new ArrayList<>();
        Runnable observeRows = () -> {
            open.parallelStream().forEach(column -> rows.forEach(column::observe));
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
        List<String> names = table.names().stream().map(String::strip).toList();
        for (int index = 0; index < names.size(); index++) {
            if (!names.get(index).isEmpty()) {
                if (names.indexOf(names.get(index)) < index) {
                    throw file.badLine(table.headerLine(), "two columns are named '" + names.get(index) + "'");
                }
                columns.put(names.get(index), new CsvColumn(names.get(index), index));
            }
        }
        if (columns.isEmpty()) {
            // This names the fault, if there is another.
            table.forEach(row -> {});
            throw file.badLine(1, "there is no header that names the columns");
        }
    }

    private Optional<CsvColumn> find(String name) {
        return Destination.find(columns.keySet(), name).map(columns::get);
    }

    private CsvColumn require(String name) {
        return find(name)
                .orElseThrow(() -> file.badLine(
                        Math.max(1, table.headerLine()),
                        "there is no column '%s', only %s. Give the header's line with --header, or if there is none, the names with --columns"
                                .formatted(name, columns.keySet())));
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
        for (CsvColumn column : untypedKeys) {
            String cell = row.cells().get(column.index);
            if (!cell.isBlank() && !cell.equals(cell.strip())) {
                throw new IllegalArgumentException(
                        "the key '%.60s' has space around it. Remove that, or keep it with --type '%s=text'"
                                .formatted(cell, column.name));
            }
        }
        ObjectNode fields = JsonNodeFactory.instance.objectNode();
        for (CsvColumn column : used) {
            JsonNode value = column.valueIn(row);
            if (value != null) {
                fields.set(column.name, value);
            }
        }
        return destination.toEntry(fields, name -> row.cells().get(Objects.requireNonNull(columns.get(name)).index));
    }

    private boolean isTotal(CsvTable.Row row) {
        return TOTAL.matcher(row.cells().get(key.get(0).index).strip()).matches()
                && used.stream()
                        .allMatch(column -> column.isNumeric()
                                || key.contains(column)
                                || row.cells().get(column.index).isBlank());
    }

    /** Returns the fields that the user has given no type. */
    List<String> inferredFields() {
        return used.stream()
                .filter(column -> column.isInferred() && destination.isStored(column.name))
                .map(column -> column.name)
                .toList();
    }

    @Override
    public List<String> keyNames() {
        return destination.key();
    }

    /** Gives the columns without --type the types that the cluster's maps hold, and tells whether any has changed. */
    boolean agreeWith(List<HeldTypes> held) {
        boolean hasChanged = false;
        for (CsvColumn column : used) {
            hasChanged |= column.isInferred() && column.agreeWith(held, file);
        }
        return hasChanged;
    }

    /** A key that is given no type is text, and its odd cells are refused. So the plan gives it none either. */
    @Override
    public void addTo(Plan plan) {
        table.addTo(plan);
        plan.option("--decimal-mark", mark.sign());
        destination.addTo(plan);
        used.stream().filter(column -> !untypedKeys.contains(column)).forEach(column -> column.addTo(plan));
    }
}
