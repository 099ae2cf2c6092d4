package dev.hawser.cli.transfer;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the rows of a table go, and how its cells are read. */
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
            split = ",",
            description =
                    "The key's column, or several for a tuple. By default the column 'key', or else the first. Keys are text unless --type says otherwise.")
    @Nullable
    List<String> key;

    @Option(
            names = "--type",
            paramLabel = "COLUMN=TYPE",
            description =
                    "text, number, integer, decimal, boolean, instant, duration, uuid, json, or date:PATTERN. By default what all the column's cells are.")
    @Nullable
    Map<String, String> types;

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
                    "By default what a line 'sep=' or the ending .tsv says, or else a comma, semicolon, tab or bar.")
    @Nullable
    String separator;

    @Option(
            names = "--header",
            paramLabel = "LINE",
            description = "The header's line, if the file leaves a doubt. The lines above it are left out.")
    @Nullable
    Long headerLine;
}
