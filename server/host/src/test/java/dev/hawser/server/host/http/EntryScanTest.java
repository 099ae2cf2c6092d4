package dev.hawser.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EntryScanTest {
    private static final KeyRange YARD = new KeyRange(Key.of("A"), Key.of("Z"));
    private static final Key DOUBTFUL = Key.of("B");

    private List<Key> filled = List.of(DOUBTFUL, Key.of("C"));
    private boolean isInDoubt = true;

    @Test
    void aContainerThatMovesPastAnEntryInDoubtIsOnThePage() {
        var scan = new EntryScan(KeyRanges.of(List.of(YARD)), 1_000, /* backwards= */ false, this::fetch);

        EntryScan.Page page = scan.firstPage(YARD).join();

        assertThat(page.entries()).extracting(EntryScan.Entry::key).containsExactly(Key.of("A"), DOUBTFUL);
        assertThat(page.next()).isNull();
    }

    /** Answers as a leader does, which stops before a doubt if it can, and else waits for its end. The move comes during that wait. */
    private CompletableFuture<EntryScan.Found> fetch(Selection selection, EntryScan.Moment moment) {
        KeyRange range = selection.range();
        if (isInDoubt && range.from().compareTo(DOUBTFUL) < 0) {
            range = new KeyRange(range.from(), DOUBTFUL);
        } else {
            isInDoubt = false;
            filled = List.of(Key.of("A"), DOUBTFUL);
        }
        var objects = new ByteWriter();
        filled.stream().filter(range::contains).forEach(key -> new Change.Put(key, new byte[0]).write(objects));
        long time = isInDoubt ? 1 : 2;
        return CompletableFuture.completedFuture(
                new EntryScan.Found(0, new Extract(time, time, range, objects.toSlice(), Key.EMPTY)));
    }
}
