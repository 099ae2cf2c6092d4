package dev.hawser.server.directory.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Server 2 starts with an empty folder, and its seeds are 1, 2 and 3. */
class HeartbeatsTest {
    private static final long NO_CLUSTER = 0;
    private static final long ITS_CLUSTER = 7;
    private static final long OLD_CLUSTER = 8;

    private final ManualLoop loop = new ManualLoop();
    private final List<Integer> asked = new ArrayList<>();
    private final FileDisk disk;
    private final Heartbeats heartbeats;

    HeartbeatsTest(@TempDir Path folder) throws IOException {
        disk = FileDisk.lock(folder);
        var mesh = new ListeningMesh();
        heartbeats = new Heartbeats(
                loop,
                new Courier(mesh, loop, new ClusterClock(loop::nowMicros)),
                new DirectoryCopy(2, loop, loop, new DirectoryFile(disk)),
                new Paths(mesh, loop::nowMicros, Silence.SHIPPED),
                List.of(1, 2, 3),
                () -> new Heartbeats.Fitness(
                        true, List.of(), false, 0, Heap.Level.ROOMY, List.of(), Room.BOUNDLESS, 0, 0));
        heartbeats.start();
        loop.every(Silence.SHIPPED.tickMicros(), heartbeats::tick);
    }

    @AfterEach
    void unlock() throws IOException {
        disk.close();
    }

    @Test
    void anEmptyServerTakesItsClusterFromASeedThoughAnotherServerIsHeardFirst() {
        hear(4, OLD_CLUSTER);
        hear(3, ITS_CLUSTER);
        hear(4, OLD_CLUSTER);

        assertThat(asked).containsExactly(3);
    }

    @Test
    void itWaitsForASeedThatIsDownHoweverLongAnotherServerGreetsIt() {
        for (int round = 0; round < 60; round++) {
            greet(3, NO_CLUSTER);
            hear(4, OLD_CLUSTER);
        }
        hear(1, ITS_CLUSTER);

        assertThat(asked).containsExactly(1);
    }

    @Test
    void alsoForOneThatWasEmptyAndHasBeenStoppedToFoundTheCluster() {
        hear(1, NO_CLUSTER);
        loop.passMillis(2_000);

        itWaitsForASeedThatIsDownHoweverLongAnotherServerGreetsIt();
    }

    @Test
    void itTakesAnyOnceAllSeedsHaveBeenEmptyForAsLongAsMakesAServerCountAsDown() {
        for (int round = 0; round < 3; round++) {
            assertThat(asked).isEmpty();
            greet(1, NO_CLUSTER);
            greet(3, NO_CLUSTER);
            hear(4, ITS_CLUSTER);
        }

        assertThat(asked).containsExactly(4);
    }

    private void hear(int server, long cluster) {
        greet(server, cluster);
        loop.passMillis(1_000);
    }

    private void greet(int server, long cluster) {
        long version = cluster == NO_CLUSTER ? 0 : 5;
        heartbeats.onAlive(
                server,
                new ToServer.Alive(
                        cluster,
                        version,
                        1,
                        true,
                        List.of(),
                        false,
                        0,
                        Heap.Level.ROOMY,
                        List.of(),
                        0,
                        Room.BOUNDLESS,
                        0,
                        0));
    }

    private final class ListeningMesh implements Mesh {
        @Override
        public int self() {
            return 2;
        }

        @Override
        public void send(Mailbox to, byte[] parcel) {
            var in = new ByteReader(parcel);
            in.readLong(); // The sender's time.
            if (ToServer.read(in) instanceof ToServer.AskDirectory) {
                asked.add(to.server());
            }
        }

        @Override
        public void open(Mailbox.Kind kind, int number, Loop on, Receiver receiver) {}

        @Override
        public void close(Mailbox.Kind kind, int number) {}
    }
}
