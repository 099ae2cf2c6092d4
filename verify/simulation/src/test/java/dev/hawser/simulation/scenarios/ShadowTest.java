package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Followers of a busy group practise leading, with the shipped sizes. */
class ShadowTest {
    private static final int BUSY_WRITERS = 8;
    private static final Shape SHAPE = Shape.plain(3, 3, 1).with(ReplicationSettings.defaults());

    private int samples;

    @Test
    void bothFollowersCommitWhatTheyPlayAndNothingOfItReachesTheGroup() {
        var story = new Scenario(SHAPE);
        Writers writers = load(story, BUSY_WRITERS);

        story.passMillis(14_000);
        writers.finish();

        SimulatedServer leader = story.leaderOf("share0");
        assertThat(leader.shadowCommits()).isZero();
        // Each has had a sample of 0.3 s, and has played it four times at its own pace. In a burst these few keys are
        // stale.
        assertThat(story.cluster.stores())
                .filteredOn(store -> store != leader)
                .allSatisfy(store -> assertThat(store.shadowCommits()).isGreaterThan(writers.commits() / 14));
        assertThat(new Operator(story).status().groups().get(1).commits()).isEqualTo(writers.commits());
    }

    @Test
    void nobodyPlaysWhileANewLeaderWorksOffItsBacklog() {
        var story = new Scenario(SHAPE);
        Writers writers = load(story, BUSY_WRITERS);
        story.passMillis(8_000);

        story.leaderOf("share0").cutPower();
        story.passMillis(2_000);
        List<Long> before = shadowCommits(story);
        samples = 0;
        story.passMillis(3_000);

        assertThat(before).anyMatch(commits -> commits > 0);
        assertThat(shadowCommits(story)).isEqualTo(before);
        assertThat(samples).isZero();
        writers.finish();
    }

    @Test
    void aQuietGroupIsAskedForNoSample() {
        var story = new Scenario(SHAPE);
        load(story, 1);

        story.passMillis(8_000);

        assertThat(samples).isZero();
    }

    @Test
    void norIsALeaderThatMayRunTheLastRelease() {
        var story =
                new Scenario(Shape.plain(3, 4, 1).with(ReplicationSettings.defaults()), 1, Versions.CLUSTER.oldest());
        Writers writers = load(story, BUSY_WRITERS);

        story.passMillis(8_000);

        assertThat(writers.commits()).isGreaterThan(8 * 2_000);
        assertThat(samples).isZero();
    }

    private Writers load(Scenario story, int count) {
        story.cluster.meshes().tap((from, to, parcel) -> {
            samples += Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.AskTraffic.class::isInstance) ? 1 : 0;
            return true;
        });
        var writers = new Writers(story, count);
        return writers.repeat("own", (writer, tx) -> writer.rewrite(tx, "share0", "n" + writers.all.indexOf(writer)));
    }

    private static List<Long> shadowCommits(Scenario story) {
        return story.cluster.stores().stream()
                .map(SimulatedServer::shadowCommits)
                .toList();
    }
}
