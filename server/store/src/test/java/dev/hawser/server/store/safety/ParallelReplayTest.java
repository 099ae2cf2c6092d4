package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay gives each share the bytes that it would have had from the commits in their order. */
class ParallelReplayTest {
    private static final int SHARES = 7;

    private final SplittableRandom random = new SplittableRandom(1);
    private final IntMap<ShareObjects> replayed = new IntMap<>();
    private final IntMap<ShareObjects> expected = new IntMap<>();
    private long time;

    @ParameterizedTest
    @ValueSource(ints = {1, 3_000, 100_000, ParallelReplay.WINDOW_BYTES})
    void withWindowsOfAnySize(int windowBytes) {
        for (int id = 1; id <= SHARES; id++) {
            replayed.put(id, ShareObjects.withLargePages());
            expected.put(id, new ShareObjects());
        }
        ExecutorService thread = Executors.newSingleThreadExecutor();
        try {
            var replay =
                    new ParallelReplay(replayed, List.<Executor>of(thread, task -> {}, Runnable::run), windowBytes);
            for (int batch = 1; batch <= 3_000; batch++) {
                play(replay);
                if (batch > 1_000 && random.nextInt(20) == 0) {
                    replay.catchUp();
                    expected.forEach((id, share) -> assertThat(chunksOf(Objects.requireNonNull(replayed.get(id))))
                            .containsExactlyElementsOf(chunksOf(share)));
                }
            }
        } finally {
            thread.shutdown();
        }
    }

    private void play(ParallelReplay replay) {
        var commits = new ByteWriter().writeByte(0);
        for (int left = random.nextInt(10); left > 0; left--) {
            writeCommit(commits);
        }
        replay.commit(new Slice(commits.array(), 1, commits.size() - 1));
        if (random.nextInt(8) == 0) {
            long through = time - random.nextInt(random.nextBoolean() ? 5 : 300);
            replay.forgetDeletesThrough(through);
            expected.values().forEach(share -> share.forgetDeletesThrough(through));
        }
        replay.endBatch();
    }

    /** The last share is seldom written, and the first most often. */
    private void writeCommit(ByteWriter out) {
        var id = new TxId(0, 1, ++time);
        var entries = new ByteWriter();
        for (int share = 1; share <= SHARES; share++) {
            if (random.nextInt(share * share * share) == 0) {
                Key key = Key.EMPTY.plusLong(random.nextInt(40));
                Change change = random.nextInt(3) == 0
                        ? new Change.Delete(key)
                        : new Change.Patch(key, Fields.of("f" + random.nextInt(4), new byte[random.nextInt(30)]));
                Objects.requireNonNull(expected.get(share)).apply(change, time);
                var changes = new ByteWriter();
                change.write(changes);
                new LogEntry(time, id, changes.toSlice()).write(entries.writeVarint(share));
            }
        }
        new Command.Committed(
                        new AttemptId(id, 1, 0),
                        time,
                        Acknowledgement.NONE,
                        List.of(1),
                        Author.UNKNOWN,
                        entries.toSlice())
                .write(out);
    }

    private static List<byte[]> chunksOf(ShareObjects share) {
        List<byte[]> chunks = new ArrayList<>();
        share.freeze().chunks(1_000).forEachRemaining(chunks::add);
        return chunks;
    }
}
