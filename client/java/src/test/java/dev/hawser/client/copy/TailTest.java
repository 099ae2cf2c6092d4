package dev.hawser.client.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class TailTest {
    private static final int SLOTS = 64;
    private static final int CHAINS = 47;

    private final Tail tail = new Tail(Pages.EMPTY, 2048);

    /** In an index without a free slot, the search for a new key would never end. */
    @Test
    void keysThatWereChosenToFillTheLargerIndexKeepItFromGrowing() {
        for (int chain = 0; chain < CHAINS; chain++) {
            append(keyWith(chain, chain + chain % 2 * SLOTS));
        }
        // Each of these joins one of those chains now, and would start its own in the other half of a doubled index.
        for (int half = 0; half < 2; half++) {
            int lastOfOtherHalf = CHAINS - 2 + half;
            for (int hole = 1 - half; hole < CHAINS; hole += 2) {
                append(keyWith(lastOfOtherHalf, hole + half * SLOTS));
            }
            for (int i = 1; i <= SLOTS - CHAINS; i++) {
                append(keyWith(lastOfOtherHalf - 2 * i, half * SLOTS));
            }
        }

        assertThat(tail.grown(4096)).isNull();
    }

    private void append(Key key) {
        var out = new ByteWriter();
        new Change.Delete(key).write(out);
        assertThat(tail.append(new ChangeCursor().moveTo(out.array(), 0, out.size())))
                .isTrue();
    }

    /** Finds a key by the ten bits of its hash that a slot holds, and by its first place in the doubled index. */
    private static Key keyWith(int highBits, int place) {
        var key = ByteBuffer.allocate(Integer.BYTES);
        for (int candidate = 0; ; candidate++) {
            int hash = KeyHash.of(key.putInt(0, candidate).array(), 0, Integer.BYTES);
            if (hash >>> 22 == highBits && (hash & (2 * SLOTS - 1)) == place) {
                return Key.wrap(key.array());
            }
        }
    }
}
