package dev.hawser.server.gateway.frames;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FoldedChangesTest {
    private static final Key KEY = Key.of("a");

    @Test
    void aLargePatchStaysInTheEntries() {
        FoldedChanges folded =
                fold(List.of(new Change.Patch(KEY, Fields.of("papers", Values.ofString("p".repeat(100_000))))));

        assertThat(folded.heldBytes()).isLessThan(1_000);
    }

    @Test
    void aKeyThatChangesAgainCountsForBothOfItsCopies() {
        Key key = Key.of("k".repeat(1_000));

        assertThat(fold(List.of(new Change.Add(key, 1), new Change.Add(key, 1))).heldBytes())
                .isGreaterThan(2L * key.length());
    }

    @Test
    void anyChangesOfAnySizeKeepTheirEffect() {
        var random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            List<Change> changes = new ArrayList<>();
            for (int left = random.nextInt(1, 6); left > 0; left--) {
                byte[] fields = Fields.of("f" + random.nextInt(3), Values.ofString("v".repeat(random.nextInt(600))));
                changes.add(
                        switch (random.nextInt(6)) {
                            case 0 -> new Change.Put(KEY, fields);
                            case 1 -> new Change.Delete(KEY);
                            case 2 -> new Change.Add(KEY, left);
                            default -> new Change.Patch(KEY, fields);
                        });
            }

            assertThat(effectOf(fold(changes).takeFirst().changes)).isEqualTo(effectOf(changes));
        }
    }

    private static byte @Nullable [] effectOf(List<Change> changes) {
        byte[] object = Fields.of("earlier", Values.ofString("e"));
        for (Change change : changes) {
            object = change.applyTo(object);
        }
        return object;
    }

    private static FoldedChanges fold(List<Change> changes) {
        var encoded = new ByteWriter();
        changes.forEach(change -> change.write(encoded));
        var entries = new ByteWriter();
        new LogEntry(1, new TxId(0, 1, 1), encoded.toSlice()).write(entries);
        var folded = new FoldedChanges(entries.toSlice());
        assertThat(folded.fold(new Piece.Room(1, Long.MAX_VALUE))).isTrue();
        return folded;
    }
}
