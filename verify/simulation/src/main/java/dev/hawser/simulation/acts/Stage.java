package dev.hawser.simulation.acts;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.workload.Audit;
import dev.hawser.simulation.workload.Lists;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What every act works with.
 *
 * @param firstShares those that were created together before anything else happened
 * @param shares all of them; the later ones are created by whoever opens them first
 */
public record Stage(SimulatedCluster cluster, Audit audit, List<String> firstShares, List<String> shares, Dice dice) {
    /** How long anything may take once the majorities are back. */
    public static final long RECOVERY_MICROS = Micros.ofSeconds(5);

    /** Waits for a new cluster to be ready, and creates so many shares. */
    public static Stage set(SimulatedCluster cluster, int shareCount, Dice dice) {
        List<String> shares =
                IntStream.range(0, shareCount).mapToObj(i -> "share" + i).toList();
        cluster.awaitReady();
        cluster.connect(shares).hawser().close();
        return new Stage(
                cluster, new Audit(cluster, new Lists(dice.oneOf(1, 2, 4))), shares, new ArrayList<>(shares), dice);
    }

    /** Names more shares for the applications to use. */
    public void planShares(int count) {
        for (int i = 0; i < count; i++) {
            shares.add("share" + shares.size());
        }
    }

    /** Returns the group of one of the first shares, which were dealt out in turn. */
    public int groupOf(String share) {
        return firstShares.indexOf(share) % cluster.shape().groups() + 1;
    }

    public Timeline timeline() {
        return cluster.timeline();
    }
}
