package dev.hawser.server.store.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SizeBoundsTest {
    private final long[] sizes = new long[4];
    private int looks;
    private final SizeBounds bounds = new SizeBounds(share -> {
        looks++;
        return sizes[share / 512];
    });

    @Test
    void noObjectExceedsItsBoundThoughSharesMeetInASlot() {
        var random = new SplittableRandom(1);
        for (int write = 0; write < 20_000; write++) {
            int object = random.nextInt(sizes.length);
            boolean isPartial = random.nextBoolean();
            int bytes = random.nextInt(random.nextInt(20) == 0 ? 100_000 : 300);
            sizes[object] = bytes + (isPartial ? sizes[object] : 0);
            bounds.onWrite(512 * object, bytes, isPartial);

            int asked = random.nextInt(sizes.length);
            assertThat(bounds.of(512 * asked)).isGreaterThanOrEqualTo(sizes[asked]);
        }
    }

    @Test
    void smallPatchesSeldomLookAtTheShare() {
        for (int write = 0; write < 1_000; write++) {
            bounds.onWrite(0, 50, true);
            bounds.of(0);
        }

        assertThat(looks).isLessThan(30);
    }
}
