package dev.hawser.client.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedChangesTest {
    private final Random random = new Random(1);

    /** Keys branch off each other at any depth, end in zeros, and reach the greatest length. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 17, 300, 20_000})
    void theOrderIsThatOfAStableSortByKey(int count) {
        for (int round = 0; round < 1 + 5_000 / count; round++) {
            List<Change> changes = new ArrayList<>();
            var encoded = new ByteWriter();
            for (int i = 0; i < count; i++) {
                Key model = i == 0 ? Key.EMPTY : changes.get(random.nextInt(i)).key();
                changes.add(new Change.Add(random.nextInt(3) == 0 ? model : branchOf(model), i));
                changes.get(i).write(encoded);
            }
            changes.sort(Comparator.comparing(Change::key));

            var sorted = new SortedChanges(encoded.toSlice());

            for (int i = 0; i < count; i++) {
                assertThat(sorted.get(i).decode()).isEqualTo(changes.get(i));
                assertThat(sorted.repeatsKey(i + 1))
                        .isEqualTo(i + 1 < count
                                && changes.get(i + 1)
                                        .key()
                                        .equals(changes.get(i).key()));
            }
        }
    }

    private Key branchOf(Key model) {
        int length = random.nextInt(100) == 0 ? Key.MAX_DERIVED_BYTES : model.length() + random.nextInt(-3, 6);
        byte[] bytes = Arrays.copyOf(model.bytes(), Math.max(0, Math.min(Key.MAX_DERIVED_BYTES, length)));
        if (bytes.length > 0 && random.nextBoolean()) {
            bytes[bytes.length - 1 - random.nextInt(Math.min(9, bytes.length))] = (byte) random.nextInt();
        }
        return Key.wrap(bytes);
    }
}
