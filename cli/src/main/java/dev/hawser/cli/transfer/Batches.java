package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.common.Futures;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.history.ListedShare;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Goes through more shares than a session may have open, or than fit into memory together. */
public final class Batches {
    private static final int SHARES_AT_ONCE = 256;

    private Batches() {}

    public static <T> List<List<T>> of(List<T> shares) {
        List<List<T>> batches = new ArrayList<>();
        for (int from = 0; from < shares.size(); from += SHARES_AT_ONCE) {
            batches.add(shares.subList(from, Math.min(shares.size(), from + SHARES_AT_ONCE)));
        }
        return batches;
    }

    /** Divides some of a spool's shares by their sizes. */
    static List<List<ListedShare>> bySize(List<ListedShare> shares, Spool spool) {
        List<List<ListedShare>> batches = new ArrayList<>();
        long[] sizes = shares.stream().mapToLong(spool::bytesOf).toArray();
        for (int from = 0, to; from < sizes.length; from = to) {
            to = BulkWriter.endOfBatch(sizes, from);
            batches.add(shares.subList(from, to));
        }
        return batches;
    }

    /** Gives the action each batch while only the {@link LoadNote}s of its shares are open. */
    public static void withNotes(Hawser hawser, List<String> names, Consumer<List<Share>> action) {
        for (List<String> batch : of(names)) {
            List<Share> opened =
                    batch.stream().map(name -> hawser.openAsync(name, Range.of(LoadNote.MAP))).toList().stream()
                            .map(Futures::await)
                            .toList();
            action.accept(opened);
            opened.forEach(Share::close);
        }
    }

    /** Returns what a share that is open now holds. */
    static Pages heldIn(Hawser hawser, String share) {
        return ((RawSnapshot) hawser.snapshot()).reader(share).base().pages();
    }
}
