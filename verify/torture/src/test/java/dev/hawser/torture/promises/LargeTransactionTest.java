package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.await;
import static dev.hawser.torture.rig.Patience.eventually;
import static dev.hawser.torture.rig.Patience.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.torture.rig.Rig;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LargeTransactionTest {
    private static final int OBJECTS_PER_SHARE = 600;
    private static final int OBJECT_BYTES = 10 << 10;

    /**
     * The servers claim their heaps at the start, as {@code hawser server} does. A heap that grows can stop a whole server
     * for seconds where new memory is slow to come, and an election is then right.
     */
    @RegisterExtension
    static final Rig RIG = Rig.withoutWiretap(ClusterPlan.servers(3).groups(3).setting("memory", "1g"));

    @Test
    void eighteenMegabytesOverThreeGroupsReachAWatcherWholeAndCauseNoElection() {
        Hawser planner = RIG.connect(RIG.server(1).address());
        Hawser console = RIG.connect(RIG.server(2).address());
        planner.open(RIG.shareNames());
        List<SharedMap<Integer, byte[]>> manifests = console.open(RIG.shareNames()).stream()
                .map(share -> share.map("manifest", Integer.class, byte[].class))
                .toList();
        var firstSight = new CompletableFuture<Snapshot>();
        RIG.own(console.watch(ForkJoinPool.commonPool(), (snapshot, changes) -> {
            if (heldBy(snapshot, manifests).stream().anyMatch(manifest -> manifest.size(snapshot) > 0)) {
                firstSight.complete(snapshot);
            }
        }));
        List<Integer> termsBefore = terms();

        run(planner, tx -> {
            for (int key = 0; key < OBJECTS_PER_SHARE; key++) {
                for (SharedMap<Integer, byte[]> manifest : manifests) {
                    manifest.put(tx, key, contents(key));
                }
            }
        });

        assertWhole(await(firstSight), manifests);
        eventually("the console holds every share", () -> {
            Snapshot snapshot = console.snapshot();
            assertWhole(snapshot, manifests);
            return snapshot.unavailableShares().isEmpty();
        });
        assertThat(terms()).isEqualTo(termsBefore);
    }

    private static void assertWhole(Snapshot snapshot, List<SharedMap<Integer, byte[]>> manifests) {
        for (SharedMap<Integer, byte[]> manifest : heldBy(snapshot, manifests)) {
            assertThat(manifest.size(snapshot)).isEqualTo(OBJECTS_PER_SHARE);
            manifest.entries(snapshot).forEach((key, bytes) -> assertThat(bytes).isEqualTo(contents(key)));
        }
    }

    /** On starved cores a group can be busy with its part for so long that its share is set aside for a moment. */
    private static List<SharedMap<Integer, byte[]>> heldBy(
            Snapshot snapshot, List<SharedMap<Integer, byte[]>> manifests) {
        return manifests.stream()
                .filter(manifest -> !snapshot.unavailableShares().contains(manifest.share()))
                .toList();
    }

    private static List<Integer> terms() {
        return RIG.awaitSettled().groups().stream().map(GroupStatus::term).toList();
    }

    private static byte[] contents(int key) {
        byte[] bytes = new byte[OBJECT_BYTES];
        new SplittableRandom(key).nextBytes(bytes);
        return bytes;
    }
}
