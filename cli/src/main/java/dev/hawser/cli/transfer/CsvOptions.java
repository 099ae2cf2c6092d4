package dev.hawser.cli.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the rows of a table, or plain records, go, and how they are read. */
final class CsvOptions {
    @Option(
            names = "--share",
            paramLabel = "NAME",
            description =
                    "The share, in which {COLUMN} stands for a cell, as in 'yard/{block}'. By default the column 'share'.")
    @Nullable
    String share;

    @Option(
            names = {"--collection", "--map"},
            paramLabel = "NAME",
            description = "The map, likewise. By default the column 'collection', or else the file's name.")
    @Nullable
    String collection;

    @Option(
            names = "--key",
            paramLabel = "COLUMN",
            description =
                    "The key's column, or several for a tuple. By default the column 'key', or else the first. Keys are text unless --type says otherwise.")
    private @Nullable List<String> key;

    @Option(
            names = "--type",
            paramLabel = "COLUMN=TYPE",
            description =
                    "text, number, integer, decimal, boolean, instant, duration, uuid, json, or date:PATTERN. By default what all the column's cells are.")
    private @Nullable List<String> types;

    @Option(
            names = "--decimal-mark",
            paramLabel = ".|,",
            description = "For numbers such as 1.234, if no other cell of their column tells.")
    @Nullable
    Character decimalMark;

    @Option(
            names = "--separator",
            paramLabel = "TEXT",
            description =
                    "By default what a line 'sep=' or the ending .tsv says, or else a comma, semicolon, tab or bar. A tab can be given as 'tab'.")
    private @Nullable String separator;

    @Option(
            names = "--quotes",
            paramLabel = "double|none",
            description = "Whether quotation marks enclose cells, or are ordinary text.")
    Dialect.@Nullable Quotes quotes;

    @Option(
            names = "--escapes",
            paramLabel = "backslash|none",
            description = "Whether backslashes escape, as in the text of PostgreSQL's COPY and of MySQL.")
    Dialect.@Nullable Escapes escapes;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description =
                    "What stands for an absent value, such as NULL. By default \\N if the file has that, or else nothing.")
    @Nullable
    String nullMark;

    @Option(
            names = "--empty",
            paramLabel = "text|absent",
            description = "What an empty cell of a text column is, if it is quoted or --null is something else.")
    Dialect.@Nullable Empty empty;

    @Option(
            names = "--trim",
            description = "Leave out the spaces around cells. By default only if the header has them.")
    boolean trims;

    @Option(
            names = "--columns",
            paramLabel = "NAME,...",
            description =
                    "The names of all columns, for a table without a header, or with --header in place of its names. A column with an empty name is left out.")
    private @Nullable String columns;

    @Option(
            names = "--header",
            paramLabel = "LINE",
            description = "The header's line, if the file leaves a doubt. The lines above it are left out.")
    @Nullable
    Long headerLine;

    /** Tells whether it has an option that only a table can have. */
    boolean isAboutCells() {
        return trims
                || Stream.of(decimalMark, separator, quotes, nullMark, empty, columns, headerLine)
                        .anyMatch(Objects::nonNull);
    }

    /** Tells whether it has an option that the lines of an export cannot have. */
    boolean isAboutRecords() {
        return isAboutCells() || Stream.of(share, collection, key, types).anyMatch(Objects::nonNull);
    }

    boolean hasHeader() {
        return columns == null || headerLine != null;
    }

    @Nullable
    String separator() {
        return "tab".equals(separator) || "\\t".equals(separator) ? "\t" : separator;
    }

    @Nullable
    List<String> columns() {
        return columns == null ? null : split(columns);
    }

    List<String> key() {
        return key == null
                ? List.of()
                : key.stream().flatMap(names -> split(names).stream()).toList();
    }

    /** Returns the types by the columns' names, which may have an equals sign too. */
    Map<String, String> types() {
        Map<String, String> byName = new LinkedHashMap<>();
        for (String given : Objects.requireNonNullElse(types, List.<String>of())) {
            int sign = given.lastIndexOf('=');
            if (sign < 0) {
                throw new IllegalArgumentException(
                        "--type takes a column and its type, as in --type '%s=text'.".formatted(given));
            }
            byName.put(given.substring(0, sign), given.substring(sign + 1));
        }
        return byName;
    }

    /** A list of names is a row of CSV, so a name may have a comma. */
    private static List<String> split(String names) {
        try (CSVParser row = CSVParser.parse(names, CSVFormat.RFC4180)) {
            return row.stream().flatMap(CSVRecord::stream).toList();
        } catch (IOException | UncheckedIOException malformed) {
            throw new IllegalArgumentException("The quotation marks in '%s' do not match.".formatted(names), malformed);
        }
    }

    static String join(List<String> names) {
        return names.stream()
                .map(name -> name.isEmpty() ? "" : CSVFormat.RFC4180.format(name))
                .collect(Collectors.joining(","));
    }
}
