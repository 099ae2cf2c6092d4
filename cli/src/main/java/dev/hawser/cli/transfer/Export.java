package dev.hawser.cli.transfer;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.hawser.Hawser;
import dev.hawser.cli.backup.Closures;
import dev.hawser.cli.backup.Copies;
import dev.hawser.cli.backup.ScratchFile;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.server.host.imports.LoadNote;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Writes the shares of a pattern as lines of JSON, all as of one moment. */
final class Export {
    static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final int BYTES_AT_ONCE = 1 << 20;

    private final PrintWriter out;
    private final List<Supplier<String>> lines = new ArrayList<>();
    private int bytes;

    Export(PrintWriter out) {
        this.out = out;
    }

    /** Returns a share without the notes that are no part of an export. */
    static Pages dataOf(Pages share) {
        return LoadNote.removeAllFrom(share).with(List.of(new Change.Delete(SealNote.KEY)));
    }

    /** Returns the shares that it has written. */
    List<ListedShare> write(Hawser hawser, String wanted, boolean isOperator) {
        try (var scratch = new ScratchFile(ScratchFile.defaultFolder())) {
            Spool spool = scratch.newSpool();
            RollingCopy copy = Copies.fill(spool, hawser, wanted, PATIENCE);
            ReferencedShares referenced = ReferencedShares.settle(hawser, spool, wanted, copy, PATIENCE);
            List<ListedShare> shares = spool.shares();
            if (shares.isEmpty()) {
                throw new IllegalArgumentException("No share matches '" + wanted + "'. 'hawser get' lists them.");
            }
            Closures closures = Closures.at(copy.moment());
            for (ListedShare share : shares) {
                if (closures.isClosed(share, spool)
                        && (!isOperator || LoadNote.allIn(spool, share).stream().anyMatch(LoadNote::isBeingFilled))) {
                    throw new IllegalStateException(
                            "The share '%s' was closed by an import or a restore at the export's moment. Export it once it is open."
                                    .formatted(share.name()));
                }
            }
            var values = new TypedJson(referenced::toShow);
            for (ListedShare share : shares) {
                Pages objects = dataOf(spool.read(share));
                if (objects.size() == 0) {
                    lines.add(JsonNodeFactory.instance.objectNode().put("share", share.name())::toString);
                }
                InOrder.visit(objects, KeyRange.ORDINARY, (key, object) -> {
                    lines.add(() ->
                            JsonEntry.toJson(share.name(), key, object, values).toString());
                    bytes += key.length() + object.length;
                    if (bytes >= BYTES_AT_ONCE) {
                        printLines();
                    }
                });
            }
            printLines();
            return shares;
        } catch (IOException failure) {
            throw new IllegalStateException("Cannot use a temporary file: " + failure, failure);
        }
    }

    private void printLines() {
        lines.parallelStream()
                .map(line -> CopiedJson.withOneReading(line.get()))
                .toList()
                .forEach(line -> out.append(line).append('\n'));
        lines.clear();
        bytes = 0;
        if (out.checkError()) {
            throw new IllegalStateException("The export is incomplete, as its output was closed or its disk is full.");
        }
    }
}
