package dev.hawser.server.shares;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart or a move loads a share from chunks, and must not take it past a quota or fill a heap. */
class LoadedSizeTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 50})
    void aLoadedShareCountsAboutAsMuchAsItsSource(int spreadPercent) {
        var random = new SplittableRandom(spreadPercent);
        for (int usualBytes = 20; usualBytes < 5000; usualBytes += 10 + usualBytes / 30) {
            var share = ShareObjects.withLargePages();
            for (int number = 0; number < 2000; number++) {
                int bytes = usualBytes + random.nextInt(1 + usualBytes * spreadPercent / 100);
                share.apply(new Change.Put(Key.of("document%06d".formatted(number)), new byte[bytes]), number + 1);
            }
            var loaded = ShareObjects.withLargePages();
            share.freeze().chunks(1 << 20).forEachRemaining(chunk -> loaded.load(new ByteReader(chunk)));

            assertThat(loaded.heldBytes())
                    .as("objects of %d bytes", usualBytes)
                    .isLessThan(share.heldBytes() * 103 / 100);
        }
    }
}
