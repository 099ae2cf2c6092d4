package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.workload.Audit;
import dev.hawser.simulation.workload.Lists;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.stream.IntStream;

/** What every act works with. */
public record Stage(SimulatedCluster cluster, Audit audit, List<String> shares, Dice dice) {
    /** How long anything may take once the majorities are back. */
    public static final long RECOVERY_MICROS = Micros.ofSeconds(5);

    /** Waits for a new cluster to be ready, and creates so many shares. */
    public static Stage set(SimulatedCluster cluster, int shareCount, Dice dice) {
        List<String> shares =
                IntStream.range(0, shareCount).mapToObj(i -> "share" + i).toList();
        cluster.awaitReady();
        cluster.connect(shares).hawser().close();
        return new Stage(cluster, new Audit(cluster, new Lists(dice.oneOf(1, 2, 4))), shares, dice);
    }

    /** Returns a share's group. Shares that are created together are dealt out in turn. */
    public int groupOf(String share) {
        return shares.indexOf(share) % cluster.shape().groups() + 1;
    }

    public Timeline timeline() {
        return cluster.timeline();
    }
}
