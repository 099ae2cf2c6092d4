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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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

    @Test
    void aSmallPagePassesManyNewerEntriesWithFewReadingsOfTheHistory() {
        List<Key> all =
                IntStream.range(1_000, 2_000).mapToObj(n -> Key.of("B" + n)).toList();
        List<Key> newer = all.subList(0, 997);
        var scan = new EntryScan(
                KeyRanges.of(List.of(YARD)),
                2,
                /* backwards= */ false,
                (selection, moment) -> {
                    List<Key> keys = all.stream()
                            .filter(selection.range()::contains)
                            .limit(selection.limit())
                            .toList();
                    var objects = new ByteWriter();
                    keys.forEach(key -> new Change.Put(key, new byte[0]).write(objects));
                    KeyRange range = keys.size() == selection.limit()
                            ? selection.through(keys.get(keys.size() - 1))
                            : selection.range();
                    return CompletableFuture.completedFuture(
                            new EntryScan.Found(0, new Extract(2, 2, range, objects.toSlice(), Key.EMPTY)));
                });
        var readings = new AtomicInteger();
        var then = new EntryScan.Moment(0, 1);

        EntryScan.Page page = scan.page(YARD, then, (extract, moment) -> {
                    readings.incrementAndGet();
                    return CompletableFuture.completedFuture(new EntryScan.Undoing(
                            extract.range(),
                            newer.stream()
                                    .filter(extract.range()::contains)
                                    .<Change>map(Change.Delete::new)
                                    .toList()));
                })
                .join();

        assertThat(page.entries()).extracting(EntryScan.Entry::key).isEqualTo(all.subList(997, 999));
        assertThat(page.next()).isEqualTo(new EntryScan.Next(all.get(998).successor(), then));
        assertThat(readings).hasValue(2);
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
