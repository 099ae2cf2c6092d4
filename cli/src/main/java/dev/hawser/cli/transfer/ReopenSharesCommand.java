package dev.hawser.cli.transfer;

import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.host.imports.LeftImport;
import dev.hawser.server.host.imports.LoadNote;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
        name = "reopen",
        header = "Let applications use the shares that 'hawser restore --shares' has brought back.",
        description =
                "Check them first, as they may hold what has since moved to another share. Until then, only commands with --as-operator can"
                        + " open them. It takes the write right, and refuses a share that is only partly filled. An import that has committed opens with all its shares.")
public final class ReopenSharesCommand extends ClosedSharesCommand {
    @Override
    void apply(HawserClient hawser, List<ClosedShare> matching) {
        List<LeftImport> whole =
                importsOf(hawser, matching).stream().filter(LeftImport::isWhole).toList();
        List<ClosedShare> shares = matching.stream()
                .filter(share ->
                        whole.stream().noneMatch(left -> ClosedShare.isSameFiller(left.filler(), share.filler())))
                .toList();
        Map<Long, List<String>> byFiller = shares.stream()
                .collect(Collectors.groupingBy(
                        ClosedShare::filler,
                        Collectors.mapping(closed -> closed.share().name(), Collectors.toList())));
        forEachBatch(
                hawser,
                byFiller,
                opened ->
                        opened.forEach(share -> heldIds(share, LoadNote.allIn(Batches.heldIn(hawser, share.name())))));
        var writes = new BulkWriter(hawser, "reopening");
        // A backup goes by the notes.
        forEachBatch(hawser, byFiller, opened -> {
            writes.submit(tx -> opened.forEach(share -> {
                ShareWriter writer = tx.writer(share.name());
                heldIds(share, LoadNote.readAll(writer))
                        .forEach(id -> LoadNote.finished(0).write(writer, id));
            }));
            writes.awaitAll();
        });
        hawser.reopen(shares);
        out().printf(
                        "Reopened %,d shares.%n",
                        shares.size()
                                + whole.stream().mapToInt(LeftImport::open).sum());
    }

    private static void forEachBatch(
            HawserClient hawser, Map<Long, List<String>> byFiller, Consumer<List<Share>> action) {
        byFiller.forEach((filler, names) -> {
            hawser.fillAs(filler);
            Batches.withNotes(hawser, names, action);
        });
    }

    /** Returns the ids of the notes that wait for an operator, or throws if the share is not whole. */
    private static List<String> heldIds(Share share, Map<String, LoadNote> notes) {
        if (notes.isEmpty() || notes.values().stream().anyMatch(LoadNote::isBeingFilled)) {
            throw new IllegalStateException(
                    "The share '%s' is only partly filled. Run its import or restore again, or run 'hawser discard'. Nothing was reopened."
                            .formatted(share.name()));
        }
        return notes.entrySet().stream()
                .filter(noted -> noted.getValue().state() == LoadNote.State.HELD)
                .map(Map.Entry::getKey)
                .toList();
    }
}
