package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.cli.backup.ScratchFile;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.TypedJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        header = "Load the lines of JSON that 'hawser export' prints, or a table in CSV.",
        description =
                "It checks the whole file before it writes anything, and creates the shares that are missing. It writes only what the cluster"
                        + " lacks, in many transactions. So if it is interrupted, run it again. It needs room for the data in TMPDIR.")
public final class ImportCommand extends PrintingCommand {
    private static final Duration DEADLINE = Duration.ofMinutes(2);

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
    private @Nullable Path path;

    @Option(
            names = "--overwrite",
            description = "Where the cluster has another value, take the file's. Otherwise that is refused.")
    private boolean overwrites;

    @Option(names = "--keep-existing", description = "Where the cluster has another value, keep it.")
    private boolean keepsExisting;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Such as windows-1252. By default UTF-8, or what a byte-order mark says.")
    private @Nullable Charset encoding;

    @ArgGroup(exclusive = false, heading = "%nFor CSV, of which each row becomes a record in a map:%n")
    private @Nullable CsvOptions csv;

    @Override
    public Integer call() {
        Path given = Objects.requireNonNull(path);
        boolean isStandardInput = given.toString().equals("-");
        if (!isStandardInput && (!Files.isReadable(given) || Files.isDirectory(given))) {
            throw new IllegalArgumentException("Cannot read the file " + given + ".");
        } else if (overwrites && keepsExisting) {
            throw new IllegalArgumentException("Give only one of --overwrite and --keep-existing.");
        }
        try (var scratch = new ScratchFile(ScratchFile.defaultFolder())) {
            Path readable = isStandardInput
                    ? saved(System.in)
                    : Files.isRegularFile(given) ? given : saved(Files.newInputStream(given));
            load(new TextFile(readable, isStandardInput ? "input" : given.toString(), encoding), scratch);
        } catch (ShareLoader.ConflictException conflict) {
            throw new IllegalStateException(
                    conflict.getMessage()
                            + " Give --overwrite to take the file's values, or --keep-existing to keep the cluster's.",
                    conflict);
        } catch (IOException failure) {
            throw new IllegalStateException("Cannot import " + given + ": " + failure, failure);
        }
        return 0;
    }

    /** A pipe can be read only once. */
    private static Path saved(InputStream pipe) throws IOException {
        Path copy = Files.createTempFile(ScratchFile.defaultFolder(), "hawser-", ".partial");
        copy.toFile().deleteOnExit();
        try (pipe;
                OutputStream out = Files.newOutputStream(copy)) {
            pipe.transferTo(out);
        }
        return copy;
    }

    private void load(TextFile file, ScratchFile scratch) throws IOException {
        try (Hawser hawser = cluster.builder().deadline(DEADLINE).connect()) {
            EntrySource source = sourceOf(file);
            Spool spool = scratch.newSpool();
            var staging = new Staging(file, source, spool);
            long entries = staging.run();
            if (spool.shares().isEmpty()) {
                // An export that has failed leaves such a file.
                throw new IllegalArgumentException(file.name() + " has nothing to import.");
            }
            var generations = new Generations(
                    hawser,
                    Stream.concat(spool.shares().stream().map(ListedShare::name), staging.referencedShares().stream())
                            .toList());
            if (source instanceof CsvEntries table
                    && table.agreeWith(
                            HeldTypes.find(table.inferredFields(), table.keyNames(), spool, hawser, generations))) {
                out().println(table.describeAdapted());
                spool = scratch.newSpool();
                entries = new Staging(file, table, spool).run();
            }
            out().printf("The file has %,d objects, and no bad line.%n", entries);
            var loader = new ShareLoader(
                    hawser,
                    "import",
                    spool,
                    overwrites
                            ? ShareLoader.OnConflict.OVERWRITE
                            : keepsExisting ? ShareLoader.OnConflict.KEEP : ShareLoader.OnConflict.REFUSE);
            UnaryOperator<Reference> complete = reference -> reference.generation() == TypedJson.CURRENT_GENERATION
                    ? new Reference(reference.share(), generations.of(reference.share()), reference.key())
                    : reference;
            loader.load(generations, staging.referencedShares().isEmpty() ? null : complete)
                    .sentences()
                    .forEach(out()::println);
            out().printf(
                            "Imported %,d objects into %,d shares.%n",
                            entries, spool.shares().size());
        }
    }

    private EntrySource sourceOf(TextFile file) throws IOException {
        if (!isJson(file)) {
            var entries = new CsvEntries(file, csv == null ? new CsvOptions() : csv);
            out().println(entries.describe());
            return entries;
        } else if (csv != null) {
            throw new IllegalArgumentException("The options for CSV do not apply to " + file.name()
                    + ". Each line of JSON has its own share, collection and key.");
        }
        return new JsonLines(file);
    }

    private static boolean isJson(TextFile file) throws IOException {
        try (BufferedReader in = file.open()) {
            int first = in.read();
            while (Character.isWhitespace(first)) {
                first = in.read();
            }
            return file.name().matches("(?is).*\\.(nd)?jsonl?")
                    || ((first == '{' || first < 0) && !file.name().matches("(?is).*\\.[ct]sv"));
        }
    }
}
