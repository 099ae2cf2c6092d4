package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Waits;
import dev.hawser.torture.rig.Patience;
import dev.hawser.torture.rig.Puppet;
import dev.hawser.torture.rig.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 7. Far more is written than fits in any process's memory, so one that kept it all would die. */
class SlowSubscriberTest {
    private static final int ROUNDS = 400;
    private static final int OBJECTS = 16;
    private static final int OBJECT_BYTES = 64 << 10;

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(1).groups(1).gateways(1).jvmOptions("-Xmx256m", "-XX:+UseG1GC"));

    /** One version of an object. */
    public record Picture(int round, byte[] pixels) {}

    /** Holds its first snapshot, and has a watcher that never returns. */
    static final class Console {
        public static void main(String[] arguments) throws IOException {
            Hawser hawser = Hawser.builder(arguments[0])
                    .connectTimeout(Patience.LIMIT)
                    .deadline(Patience.LIMIT)
                    .connect();
            SharedMap<Integer, Picture> pictures = pictures(hawser);
            Snapshot held = hawser.snapshot();
            var unused = hawser.watch(
                    task -> new Thread(task).start(), (snapshot, changes) -> Waits.sleep(Duration.ofDays(1)));
            System.out.println("watching");
            Puppet.awaitCue();
            int latest = Patience.transact(hawser, tx -> pictures.require(tx, 0).round());
            System.out.println("held " + pictures.require(held, 0).round() + ", latest " + latest);
            Puppet.awaitCue();
        }
    }

    private final Hawser camera = RIG.connect();
    private final SharedMap<Integer, Picture> pictures = pictures(camera);

    @Test
    void frozenSubscriberCostsTheServersNothingThatGrowsAndCatchesUp() throws IOException {
        Puppet console = startConsole();

        console.freeze();
        overwriteFourHundredMegabytes();
        console.thaw();

        assertAllAreWell(console);
    }

    @Test
    void heldSnapshotAndStuckWatcherCostTheirProcessNothingThatGrows() throws IOException {
        Puppet console = startConsole();

        overwriteFourHundredMegabytes();

        assertAllAreWell(console);
    }

    private Puppet startConsole() {
        overwrite(0);
        Puppet console = RIG.own(new Puppet(Console.class, RIG.cluster().addresses()));
        assertThat(console.nextLine()).isEqualTo("watching");
        return console;
    }

    private static void assertAllAreWell(Puppet console) throws IOException {
        console.cue();
        assertThat(console.nextLine()).isEqualTo("held 0, latest " + ROUNDS);
        assertThat(RIG.cluster().servers()).allMatch(ServerProcess::isAlive);
    }

    private void overwriteFourHundredMegabytes() {
        for (int round = 1; round <= ROUNDS; round++) {
            overwrite(round);
        }
    }

    private void overwrite(int round) {
        byte[] pixels = new byte[OBJECT_BYTES];
        new SplittableRandom(round).nextBytes(pixels);
        run(camera, tx -> {
            for (int key = 0; key < OBJECTS; key++) {
                pictures.put(tx, key, new Picture(round, pixels));
            }
        });
    }

    private static SharedMap<Integer, Picture> pictures(Hawser hawser) {
        return hawser.open(Rig.shareIn(1)).map("pictures", Integer.class, Picture.class);
    }
}
