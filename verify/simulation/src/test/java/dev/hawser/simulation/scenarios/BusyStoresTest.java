package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Weather;
import dev.hawser.simulation.world.Work;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Twenty processes together start 800 calls a second on many keys, whatever happens. All stores are equally short of processor time. */
class BusyStoresTest {
    private Scenario story = new Scenario(3, 3, 1);
    private Writers crowd = new Writers(story, 20);
    private final Dice dice = new Dice(1);
    private final List<Outcome<?>> outcomes = new ArrayList<>();

    @Test
    void aFrozenLeaderFailsNoCallThoughTheStoresAreNearTheirLimit() {
        offerWithLag(8_000);
        story.passMillis(5_000);

        story.leaderOf("share0").process().pause(Micros.ofSeconds(60));
        story.passMillis(12_000);

        assertThat(outcomes).hasSizeGreaterThan(10_000).allMatch(Outcome.Committed.class::isInstance);
    }

    @Test
    void norIfItsSuccessorIsSlowForSecondsAndTheLanesRunOutOfRoom() {
        Shape plain = Shape.plain(3, 3, 1);
        story = new Scenario(Shapes.withGateway(plain, plain.gateway().withLimits(100, 100, 100)));
        crowd = new Writers(story, 20);
        offerWithLag(0);
        story.passMillis(5_000);

        story.leaderOf("share0").process().pause(Micros.ofSeconds(60));
        story.cluster.stores().forEach(store -> store.process().starve(40_000));
        story.passMillis(4_000);
        story.cluster.stores().forEach(store -> store.process().stopStarving());
        story.passMillis(2_000);
        int before = outcomes.size();
        story.passMillis(1_000);

        assertThat(outcomes).allMatch(Outcome.Committed.class::isInstance);
        assertThat(outcomes.size() - before).as("the backlog is gone").isBetween(750, 850);
    }

    /** It serves about two thirds of the load, and the backlog is then two processes' own. */
    @Test
    void norIfItsSuccessorStaysUnderTheOfferedRateForTwelveSeconds() {
        story = new Scenario(Shapes.of(Shape.plain(3, 3, 1), 1, 500, StoreSettings.DEFAULT)
                .with(ReplicationSettings.defaults())
                .withGatewaysOnStores());
        SimulatedServer gateway = story.cluster.addServer(false, true);
        gateway.start();
        story.cluster.awaitReady();
        crowd = new Writers(story, 2, List.of(gateway));
        story.cluster.network().setWeather(Weather.calm(1_500));
        offerEvery(4);
        story.passMillis(3_000);

        story.leaderOf("share0").process().pause(Micros.ofSeconds(60));
        story.cluster.stores().forEach(store -> store.process().setWork(new Work(900_000, 9_000)));
        story.passMillis(12_000);
        int doneByThen = outcomes.size();
        story.cluster.stores().forEach(store -> store.process().setWork(Work.FREE));
        story.passMillis(3_000);

        assertThat(outcomes).hasSizeGreaterThan(8_900).allMatch(Outcome.Committed.class::isInstance);
        assertThat(doneByThen).as("there was a backlog").isLessThan(6_500);
    }

    @Test
    void anOverloadEndsInRefusalsAndLeavesNoOutcomeUnknown() {
        offerWithLag(25_000);

        story.passMillis(20_000);

        assertThat(outcomes.stream().filter(Outcome.Unknown.class::isInstance).count())
                .isZero();
    }

    @Test
    void afterAnOverloadCallsPassWithinSecondsWhileTheLoadGoesOn() {
        offerWithLag(25_000);
        story.passMillis(20_000);
        assertThat(outcomes).anyMatch(Outcome.Refused.class::isInstance);

        story.cluster.stores().forEach(store -> store.process().stopStarving());
        story.passMillis(5_000);
        outcomes.clear();
        story.passMillis(3_000);

        assertThat(outcomes).hasSizeGreaterThan(2_000).allMatch(Outcome.Committed.class::isInstance);
    }

    private void offerWithLag(int lagMicros) {
        if (lagMicros > 0) {
            story.cluster.stores().forEach(store -> store.process().starve(lagMicros));
        }
        offerEvery(25);
    }

    private void offerEvery(int millis) {
        crowd.all.forEach(writer -> writer.client.loop().every(Micros.ofMillis(millis), () -> {
            String key = "key" + dice.between(1, 5_000);
            var unused = writer.client
                    .hawser()
                    .runAsync(tx -> writer.rewrite(tx, "share0", key))
                    .thenAccept(outcomes::add);
        }));
    }
}
