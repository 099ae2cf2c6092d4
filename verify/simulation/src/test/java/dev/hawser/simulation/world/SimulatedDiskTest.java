package dev.hawser.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    @Test
    void aPowerCutKeepsWhatWasSyncedAndAnyPartOfTheRest() throws IOException {
        Set<String> survivors = new TreeSet<>();
        for (long seed = 0; seed < 200; seed++) {
            var dice = new Dice(seed);
            var disk = new SimulatedDisk(dice);
            Disk mounted = disk.mount(new SimulatedProcess(new Timeline(null), dice, "host", 1));
            Disk.File file = mounted.open("log");
            mounted.syncFolder();
            file.write(0, ByteBuffer.wrap(new byte[] {1, 2}));
            file.sync();
            file.write(2, ByteBuffer.wrap(new byte[] {3, 4}));
            mounted.open("new").sync();

            disk.losePower();

            ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
            file.read(0, bytes);
            survivors.add(Arrays.toString(bytes.array()));
            survivors.add(mounted.list().toString());
        }

        assertThat(survivors).containsExactlyInAnyOrder("[1, 2]", "[1, 2, 3]", "[1, 2, 3, 4]", "[log]", "[log, new]");
    }
}
