package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParallelLoadTest {
    private static final int CHUNK_BYTES = 2_000;

    /** Helpers that never run leave all to the caller. */
    @ParameterizedTest
    @CsvSource({"true, 1", "true, 30000", "true, 100000000", "false, 30000", "false, 100000000"})
    void itBuildsTheStateThatWasSaved(boolean helpersRun, long maxWaitingBytes) {
        List<ByteBuffer> saved = chunksOf(sharesOfManySizes());
        Executor helper = helpersRun ? task -> new Thread(task).start() : task -> {};
        var load = new ParallelLoad(new GroupState(0), List.of(helper, helper, helper), maxWaitingBytes);

        saved.forEach(chunk -> load.add(chunk.array()));

        assertThat(chunksOf(load.finish())).isEqualTo(saved);
    }

    private static GroupState sharesOfManySizes() {
        var random = new Random(1);
        var state = new GroupState(0);
        for (int share = 1; share <= 30; share++) {
            for (int time = 1; time <= 1 << share % 14; time++) {
                Key key = Key.of("key" + random.nextInt(5_000));
                byte[] object = Fields.of("value", new byte[1 + random.nextInt(200)]);
                state.shareToWrite(share)
                        .apply(time % 5 == 0 ? new Change.Delete(key) : new Change.Put(key, object), time);
            }
        }
        return state;
    }

    private static List<ByteBuffer> chunksOf(GroupState state) {
        return Stream.generate(new GroupCheckpoint(state, CHUNK_BYTES)::nextChunk)
                .takeWhile(Objects::nonNull)
                .map(ByteBuffer::wrap)
                .toList();
    }
}
