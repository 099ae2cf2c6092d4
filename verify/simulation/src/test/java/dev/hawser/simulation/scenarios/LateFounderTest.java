package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import org.junit.jupiter.api.Test;

class LateFounderTest {
    @Test
    void aFounderThatNeverRanItsGroupDoesNotCountAsALostDisk() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        story.cluster.server(3).cutPower();
        operator.order("grow", Order.forGroups(2));
        story.passMillis(10_000);
        assertThat(operator.status().groups().get(2).leader()).isPositive();

        story.cluster.server(2).swapDisk(new SimulatedDisk(new Dice(2)));
        story.cluster.server(2).start();
        story.cluster.server(3).start();
        story.passMillis(10_000);

        assertThat(operator.status().groups()).allMatch(group -> group.leader() != 0);
    }

    @Test
    void aFounderThatRestartsBeforeItHasHeardOfItsGroupDoesNotCountAsALostDisk() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        startAGroupWithoutServer3(story, operator);

        story.cluster.server(2).swapDisk(new SimulatedDisk(new Dice(2)));
        story.cluster.server(2).start();
        story.cluster.server(3).start();
        story.passMillis(10_000);

        assertThat(operator.status().groups()).allMatch(group -> group.leader() != 0);
    }

    @Test
    void itDoesOnceItsDiskHasBeenReplaced() {
        var story = new Scenario(3, 3, 1);
        var operator = new Operator(story);
        startAGroupWithoutServer3(story, operator);
        story.cluster.server(2).cutPower();
        story.cluster.server(3).swapDisk(new SimulatedDisk(new Dice(3)));
        story.cluster.server(2).start();
        Runnable mend =
                story.cluster.meshes().tap((from, to, parcel) -> to.kind() != Mailbox.Kind.RAFT || to.number() != 2);
        story.cluster.server(3).start();
        story.passMillis(5_000);

        story.cluster.server(2).swapDisk(new SimulatedDisk(new Dice(2)));
        story.cluster.server(2).start();
        story.passMillis(5_000);
        mend.run();
        story.passMillis(10_000);

        assertThat(operator.status().groups().get(2).leader()).isZero();
        assertThat(operator.status().groups().get(1).leader()).isPositive();
    }

    /** Server 3 tells the directory that it starts its replica, hears nothing from the others, and loses power. */
    private static void startAGroupWithoutServer3(Scenario story, Operator operator) {
        Runnable mend = story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        to.kind() != Mailbox.Kind.RAFT || to.number() != 2 || (from != 3 && to.server() != 3));
        operator.order("grow", Order.forGroups(2));
        story.passMillis(10_000);
        assertThat(operator.status().groups().get(2).leader()).isPositive();
        story.cluster.server(3).cutPower();
        mend.run();
    }
}
