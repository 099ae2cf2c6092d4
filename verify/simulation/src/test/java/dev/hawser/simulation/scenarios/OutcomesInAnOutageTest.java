package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No id can be resolved while a group, the directory or every gateway is down. That time must not count against the time for which outcomes are kept. */
class OutcomesInAnOutageTest {
    private static final StoreSettings USUAL = StoreSettings.DEFAULT;

    private final Scenario story = new Scenario(Shapes.of(
            Shape.plain(3, 3, 2),
            2,
            500,
            Shapes.store(Micros.ofSeconds(20), USUAL.deleteRetentionMicros(), USUAL.chunkBytes())));
    private final SimulatedClient process = story.connect();

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void anIdResolvesOnceTheGroupIsBackAndExpiresLater(int group) {
        TransactionId id = process.hawser().newTransactionId();
        story.passMillis(2_000);
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT || to.number() != group);
        story.passMillis(40_000);
        mend.run();
        story.passMillis(8_000);

        assertThat(story.await(process.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);

        story.passMillis(25_000);
        assertThat(story.await(process.hawser().resolveAsync(id))).isInstanceOf(Resolution.Expired.class);
    }

    @Test
    void anIdResolvesOnceAHungDiskIsBack() {
        var site = new Scenario(
                Shapes.of(Shape.plain(1, 3, 2), 2, 500, story.cluster.shape().store()));
        SimulatedClient asker = site.connect("share0");
        TransactionId id = asker.hawser().newTransactionId();
        site.passMillis(2_000);

        site.cluster
                .server(site.cluster.status().groups().get(2).leader())
                .process()
                .stall("disk-log", Micros.ofSeconds(40));
        site.passMillis(46_000);

        assertThat(site.await(asker.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);
    }

    /** Each group has kept its majority, but no answer is given without one of all stores. */
    @Test
    void anIdResolvesOnceMostStoresAreBack() {
        var site = new Scenario(Shapes.of(
                Shape.plain(3, 4, 2), 2, 500, Shapes.forgettingAfter(Micros.ofSeconds(20), Micros.ofSeconds(20))));
        SimulatedClient asker = site.connect("share0");
        List<SimulatedServer> inOneGroup = site.cluster.stores().stream()
                .filter(store -> !site.cluster.status().groups().stream()
                        .filter(group -> group.group() > 0)
                        .allMatch(
                                group -> group.replicas().stream().anyMatch(replica -> replica.server() == store.id())))
                .toList();
        assertThat(inOneGroup).hasSize(2);
        TransactionId id = asker.hawser().newTransactionId();
        site.await(asker.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withId(id),
                        tx -> asker.share("share0").counter("moves").add(tx, 1)));

        inOneGroup.forEach(SimulatedServer::kill);
        site.passMillis(40_000);
        inOneGroup.forEach(SimulatedServer::start);
        site.passMillis(8_000);

        assertThat(site.await(asker.hawser().resolveAsync(id))).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void anIdResolvesOnceAGatewayIsBack() {
        TransactionId id = process.hawser().newTransactionId();
        story.passMillis(2_000);

        story.gateway().kill();
        story.passMillis(40_000);
        story.gateway().start();
        story.passMillis(8_000);

        assertThat(story.await(process.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);
    }
}
