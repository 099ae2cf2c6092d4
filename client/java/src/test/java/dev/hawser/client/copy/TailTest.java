package dev.hawser.client.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Counter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailTest {
    private static final int KEYS = 1_000;

    /** A writer could choose them so, and must not be able to make a search go on for ever. */
    @Test
    void keysThatAllBelongToOneSlotAreFoundWhileTheTailGrows() {
        List<Key> keys = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> Key.of("k").plusLong(number))
                .filter(key -> key.hashCode() % 2048 == 0)
                .limit(KEYS)
                .toList();
        var tail = new Tail(Pages.EMPTY, 2048);
        for (int i = 0; i < KEYS; i++) {
            var out = new ByteWriter();
            new Change.Add(keys.get(i), i + 1).write(out);
            while (!tail.append(new ChangeCursor().moveTo(out.array(), 0, out.size()))) {
                tail = tail.grown(2 * tail.capacityBytes());
            }
            assertThat(tail.get(keys.get(KEYS - 1), tail.count()) == null).isEqualTo(i < KEYS - 1);
        }

        for (int i = 0; i < KEYS; i++) {
            assertThat(Counter.valueOf(tail.get(keys.get(i), tail.count()))).isEqualTo(i + 1);
        }
    }
}
