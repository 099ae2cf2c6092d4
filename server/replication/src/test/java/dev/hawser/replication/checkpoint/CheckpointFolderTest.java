package dev.hawser.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.harness.FakeLoop;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Scheduler;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.wal.GuardedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointFolderTest {
    private static final int CHUNKS = 3;

    private final Scheduler scheduler = new Scheduler(1);
    private final FakeLoop loop = new FakeLoop(scheduler);
    private final List<String> events = new ArrayList<>();

    private final MemoryDisk disk = new MemoryDisk();

    /** Writes a chunk a second. */
    private final CheckpointFolder folder = new CheckpointFolder(
            new GuardedDisk(disk, failure -> events.add("failed")),
            new FakeLoop(scheduler),
            CheckpointFiles.SYNC_EVERY_BYTES,
            CheckpointFiles.SYNC_EVERY_BYTES);

    private final CheckpointFiles first = folder.filesOf(1, 0, loop);
    private final CheckpointFiles second = folder.filesOf(2, 0, loop);

    @Test
    void groupsWriteOneAtATime() {
        write(first, 10);
        write(second, 20);

        passSeconds(10);

        assertThat(events).containsExactly("begins 10", "wrote 10", "begins 20", "wrote 20");
    }

    /** A checkpoint from the leader replaces a replica's parts, and leaves the write of the old ones running. */
    @Test
    void aGroupThatAsksAgainWhileItWritesGetsItsTurnAfterwards() {
        write(first, 10);
        passSeconds(1);
        write(first, 20);

        passSeconds(10);

        assertThat(events).containsExactly("begins 10", "wrote 10", "begins 20", "wrote 20");
    }

    @Test
    void aGroupThatStopsWaitingKeepsTheTurnInWhichItWrites() {
        write(first, 10);
        passSeconds(1);
        first.awaitTurn(() -> events.add("unwanted"));
        first.passTurn();
        write(first, 30);

        passSeconds(10);

        assertThat(events).containsExactly("begins 10", "wrote 10", "begins 30", "wrote 30");
    }

    @Test
    void aGroupThatClosesGivesUpAllItsTurns() {
        write(first, 10);
        passSeconds(1);
        write(first, 20);
        write(second, 30);
        passSeconds(1);
        first.close();

        passSeconds(10);

        assertThat(events).containsExactly("begins 10", "begins 30", "wrote 30");
    }

    @Test
    void writesAtLeisureUntilItIsHurriedOrAnotherGroupWaits() {
        first.hurryThrough(0);
        write(first, 10);
        passSeconds(11);
        assertThat(events).containsExactly("begins 10");
        passSeconds(2);
        assertThat(events).endsWith("wrote 10");

        write(first, 20);
        write(second, 30);
        passSeconds(7);
        assertThat(events).endsWith("wrote 20", "begins 30", "wrote 30");
    }

    @Test
    void overwritesTheFileOfTheLastButOneAndLeavesNoneBehind() throws IOException {
        write(first, 10);
        write(first, 20);
        passSeconds(10);
        assertThat(disk.list()).hasSize(2);

        write(second, 30, 1);
        passSeconds(10);
        assertThat(disk.list()).containsExactly(CheckpointFolder.name(1, 20), CheckpointFolder.name(2, 30));
        assertThat(disk.get(CheckpointFolder.name(2, 30))).hasSizeLessThan(CheckpointFiles.SYNC_EVERY_BYTES + 100);

        write(first, 40);
        passSeconds(10);
        MemoryDisk crashed = disk.copy();
        CheckpointFolder.scan(crashed);
        assertThat(disk.list()).hasSize(3);
        passSeconds(120);
        assertThat(disk.list())
                .isEqualTo(crashed.list())
                .containsExactly(CheckpointFolder.name(1, 40), CheckpointFolder.name(2, 30));
    }

    @Test
    void freesTheDiskAtOnceWhenAGroupHasShrunk() {
        write(first, 10);
        write(first, 20, 1);
        passSeconds(10);

        assertThat(disk.list()).containsExactly(CheckpointFolder.name(1, 20));
    }

    private void write(CheckpointFiles files, long index) {
        write(files, index, CHUNKS);
    }

    private void write(CheckpointFiles files, long index, int chunkCount) {
        var header = new CheckpointHeader(files.group(), new Position(1, index), 0, new Members(List.of(1), List.of()));
        Iterator<byte[]> chunks = Collections.nCopies(chunkCount, new byte[CheckpointFiles.SYNC_EVERY_BYTES])
                .iterator();
        files.awaitTurn(() -> {
            events.add("begins " + index);
            files.write(header, () -> chunks.hasNext() ? chunks.next() : null, stored -> events.add("wrote " + index));
        });
    }

    private void passSeconds(int seconds) {
        scheduler.runFor(Micros.ofSeconds(seconds));
    }
}
