package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.faults.Nemesis;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.workload.Mix;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;

/**
 * Random applications run while groups are lost for long enough that their shares leave the views, and come back. The votes of the
 * commits in doubt are held up for a while after that, so that shares return with a commit that others lack, or the other way round.
 */
public final class LostGroups {
    private final Stage stage;
    private final SimulatedCluster cluster;
    private final Dice dice;

    public LostGroups(Stage stage) {
        this.stage = stage;
        this.cluster = stage.cluster();
        this.dice = stage.dice();
    }

    public void play() {
        if (cluster.shape().groups() < 2) {
            return;
        }
        Mix mix = Mix.draw(dice, stage.shares(), cluster.shape().gatewaysApart() == 0 && dice.chance(0.5));
        stage.timeline().note(() -> "act: lost groups, with " + mix);
        var crowd = new Crowd(cluster, stage.audit(), mix, dice.fork());
        for (int left = dice.between(2, 4); left > 0; left--) {
            crowd.add();
        }
        Nemesis nemesis = dice.chance(0.4) ? new Nemesis(cluster, crowd, dice.fork(), () -> false) : null;
        pass(300, 1_200);
        Runnable mendVotes = loseVotesTo(anyGroup());
        pass(1, 200);
        List<Runnable> returns = new ArrayList<>();
        for (int left = dice.oneOf(1, 1, 2); left > 0; left--) {
            returns.add(cluster.silenceGroup(anyGroup()));
            pass(1, 1_000);
        }
        pass(2_000, 3_500);
        for (Runnable bringBack : dice.some(returns.size(), returns)) {
            bringBack.run();
            pass(300, 2_000);
        }
        mendVotes.run();
        if (nemesis != null) {
            nemesis.heal();
        }
        pass(100, 1_000);
        crowd.stop();
        new Recovery(stage).play(crowd.clients());
        crowd.clients().forEach(client -> client.hawser().close());
    }

    private Runnable loseVotesTo(int group) {
        stage.timeline().note(() -> "fault: group " + group + " gets no votes");
        return Wiretap.lose(
                cluster,
                (to, message) -> to.number() == group
                        && (message instanceof ToGroup.Ballot || message instanceof ToGroup.Detour));
    }

    private int anyGroup() {
        return dice.between(1, cluster.shape().groups());
    }

    private void pass(int leastMillis, int mostMillis) {
        stage.timeline().runFor(Micros.ofMillis(dice.between(leastMillis, mostMillis)));
    }
}
