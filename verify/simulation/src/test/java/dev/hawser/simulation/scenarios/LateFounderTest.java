package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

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
}
