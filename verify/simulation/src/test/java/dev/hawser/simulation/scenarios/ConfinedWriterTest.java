package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.client.HawserClient;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Without any quota, a token for one share cannot stop the others from growing, and a cluster's only tenant can still use all of it. */
class ConfinedWriterTest {
    private Scenario story;
    private SimulatedClient office;

    ConfinedWriterTest() {
        start(1);
    }

    private void start(int groups) {
        story = new Scenario(3, 3, groups);
        for (SimulatedServer store : story.cluster.stores()) {
            store.setHeapBytes(32 << 20);
            store.kill();
            store.start();
            story.passMillis(3_000);
        }
        office = story.cluster.connect(story.cluster.newClient(0, List.of(story.gateway())), List.of("share1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTokenForOneShareLeavesRoomForTheOthers(boolean replacesItsKeys) {
        Outcome.Refused<?> refused = fill("write:share0", replacesItsKeys);

        assertThat(refused.reason()).isEqualTo(RefusalReason.QUOTA);
        assertThat(refused.message()).contains("'share0' may take while it has no quota");
        story.passMillis(2_000);
        assertThat(dataPercent()).isBetween(38L, 47L);
        SharedMap<String, String> other = office.share("share1").map("plans", String.class);
        assertThat(story.await(office.hawser().runAsync(tx -> other.put(tx, "a", "x".repeat(100_000)))))
                .isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"write:*", "write:share*", "admin:*"})
    void theOnlyTenantMayFillOneShare(String grant) {
        assertThat(fill(grant, false).reason()).isEqualTo(RefusalReason.CLUSTER_FULL);
    }

    @Test
    void aTokenForAllTheOldSharesLeavesRoomForALaterOne() {
        for (int number = 0; number < 256; number++) {
            story.await(office.hawser().createAsync(List.of("share/" + number)));
        }
        story.await(office.hawser().createAsync(List.of("later")));

        assertThat(fill("write:share*", false).reason()).isEqualTo(RefusalReason.QUOTA);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 150})
    void aTokenThatSpreadsOverManySharesLeavesRoomForASmallTenant(int count) {
        HawserClient large = connect(5, "write:spread/*", "read:share0").hawser();
        List<SharedMap<String, String>> maps =
                story
                        .await(large.createAsync(IntStream.range(0, count)
                                .mapToObj(n -> "spread/" + n)
                                .toList()))
                        .stream()
                        .map(share -> share.map("plans", String.class))
                        .toList();
        var random = new SplittableRandom(count);
        String plan = "x".repeat(10_000);
        story.await(large.runAsync(tx -> maps.get(0).put(tx, "moving", plan)));
        Outcome<?> outcome;
        int round = 0;
        do {
            String key = "key " + round++;
            SharedMap<String, String> map = maps.get(random.nextInt(count));
            outcome = story.await(large.runAsync(tx -> map.put(tx, key, plan)));
            story.passMillis(10);
        } while (outcome instanceof Outcome.Committed);

        assertThat(((Outcome.Refused<?>) outcome).reason()).isEqualTo(RefusalReason.QUOTA);
        assertThat(dataPercent()).isBetween(38L, 47L);
        assertThat(story.await(large.runAsync(tx -> {
                    maps.get(0).delete(tx, "moving");
                    maps.get(1).put(tx, "moving", plan);
                })))
                .isInstanceOf(Outcome.Committed.class);
        SimulatedClient small = connect(6, "write:share0", "write:small/*");
        SharedMap<String, String> other = small.share("share0").map("plans", String.class);
        for (int more = 0; more < 3; more++) {
            String key = "key " + more;
            assertThat(story.await(small.hawser().runAsync(tx -> other.put(tx, key, plan.repeat(10)))))
                    .isInstanceOf(Outcome.Committed.class);
            story.passMillis(1_000);
        }
        assertThat(story.await(small.hawser().createAsync(List.of("small/new"))))
                .hasSize(1);
    }

    @Test
    void aTenantInOneOfSeveralGroupsHasItsWholeTenth() {
        assertThatATwentiethMayGrow(1);
    }

    @Test
    @ExpectedToFail("journal/bugs/several-groups-refuse-a-tenant-far-below-its-tenth.md")
    void soHasOneWithEmptySharesInTheOthers() {
        assertThatATwentiethMayGrow(20);
    }

    private void assertThatATwentiethMayGrow(int shares) {
        start(4);
        HawserClient small = connect(6, "write:small/*", "read:share0").hawser();
        List<String> names =
                IntStream.range(0, shares).mapToObj(n -> "small/" + n).toList();
        SharedMap<String, String> own =
                story.await(small.createAsync(names)).get(0).map("plans", String.class);
        fillTo(dataPercent() + 6, small, own);
        fillTo(46, office.hawser(), office.share("share1").map("plans", String.class));

        for (int more = 0; more < 5; more++) {
            String key = "more " + more;
            assertThat(story.await(small.runAsync(tx -> own.put(tx, key, "x".repeat(40_000)))))
                    .isInstanceOf(Outcome.Committed.class);
            story.passMillis(1_000);
        }
    }

    private void fillTo(long percent, HawserClient writer, SharedMap<String, String> map) {
        for (int round = 0; dataPercent() < percent; round++) {
            String key = "key " + round;
            assertThat(story.await(writer.runAsync(tx -> map.put(tx, key, "x".repeat(40_000)))))
                    .isInstanceOf(Outcome.Committed.class);
            story.passMillis(100);
        }
    }

    @Test
    void aTokenThatCreatesSharesLeavesRoomForTheOthers() {
        HawserClient large = connect(5, "write:spread/*", "read:share0").hawser();

        Throwable refusal = null;
        for (int round = 0; refusal == null; round++) {
            String prefix = "spread/" + "x".repeat(180) + round + "/";
            List<String> names =
                    IntStream.range(0, 100).mapToObj(n -> prefix + n).toList();
            refusal = catchThrowable(() -> story.await(large.createAsync(names)).forEach(Share::close));
            story.passMillis(200);
        }

        assertThat(refusal).hasMessageContaining("keeps its last room");
        assertThat(story.await(office.hawser().createAsync(List.of("later")))).hasSize(1);
    }

    @Test
    void aQuotaReplacesTheRule() {
        story.await(office.hawser().adminAsync("set-quota", Json.write(Quota.ofShares("share0", 1L << 30, 0))));

        assertThat(fill("write:share0", false).reason()).isEqualTo(RefusalReason.CLUSTER_FULL);
    }

    private SimulatedClient connect(long owner, String... grants) {
        var identity = new Identity(
                "tenant " + owner,
                owner,
                Identity.FOREVER,
                Stream.of(grants).map(Grant::parse).toList());
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.kill();
        gateway.secure((token, answer) -> answer.accept(identity));
        gateway.start();
        story.cluster.awaitReady();
        return story.cluster.connect(story.cluster.newClient(0, List.of(gateway)), List.of("share0"));
    }

    private Outcome.Refused<?> fill(String grant, boolean replacesItsKeys) {
        SimulatedClient writer = connect(5, grant);
        SharedMap<String, String> map = writer.share("share0").map("plans", String.class);
        for (int round = 0; ; round++) {
            assertThat(round).isLessThan(2_000);
            int next = round;
            Outcome<?> outcome = story.await(writer.hawser().runAsync(tx -> {
                for (int i = 0; i < 20; i++) {
                    map.put(tx, next + "/" + i + "x".repeat(900), "");
                    if (replacesItsKeys) {
                        map.delete(tx, (next - 1) + "/" + i + "x".repeat(900));
                    }
                }
            }));
            if (outcome instanceof Outcome.Refused<?> refused) {
                return refused;
            }
            story.passMillis(10);
        }
    }

    private long dataPercent() {
        var heap = story.await(story.cluster.server(1).report()).heap();
        return 100 * heap.dataBytes() / heap.heapBytes();
    }
}
