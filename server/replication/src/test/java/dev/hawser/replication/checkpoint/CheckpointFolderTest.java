package dev.hawser.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.harness.FakeLoop;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Scheduler;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.wal.GuardedDisk;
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

    /** Writes a chunk a second. */
    private final CheckpointFolder folder = new CheckpointFolder(
            new GuardedDisk(new MemoryDisk(), failure -> events.add("failed")),
            new FakeLoop(scheduler),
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

    private void write(CheckpointFiles files, long index) {
        var header = new CheckpointHeader(files.group(), new Position(1, index), 0, new Members(List.of(1), List.of()));
        Iterator<byte[]> chunks = Collections.nCopies(CHUNKS, new byte[CheckpointFiles.SYNC_EVERY_BYTES])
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
