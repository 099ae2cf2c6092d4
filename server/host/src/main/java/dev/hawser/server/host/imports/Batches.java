package dev.hawser.server.host.imports;

import dev.hawser.Hawser;
import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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

    /** Gives the action each batch while only the {@link LoadNote}s of its shares are open. */
    public static void withNotes(Hawser hawser, List<String> names, Consumer<List<Share>> action) {
        for (List<String> batch : of(names)) {
            List<Share> opened = awaitAll(batch.stream()
                    .map(name -> hawser.openAsync(name, Range.of(LoadNote.MAP)))
                    .toList());
            action.accept(opened);
            opened.forEach(Share::close);
        }
    }

    /** Throws a failure as the blocking call would have. */
    static <T> List<T> awaitAll(List<CompletableFuture<T>> calls) {
        try {
            return calls.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException failed) {
            throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
        }
    }

    /** Returns what a share that is open now holds. */
    public static Pages heldIn(Hawser hawser, String share) {
        return ((RawSnapshot) hawser.snapshot()).reader(share).base().pages();
    }
}
