package dev.hawser.simulation.faults;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import java.util.HashSet;
import java.util.Set;

/** Breaks links in the middle of copies and catch-ups, which faults at random moments seldom hit, so that processes have to resume them. */
final class BrokenDownloads {
    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Set<String> aboutToBreak = new HashSet<>();
    private final Runnable untap;
    private boolean stopped;

    BrokenDownloads(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        untap = cluster.links().addTap((from, to, fromProcess, packet) -> {
            if (!fromProcess && Wiretap.unpack(false, packet).stream().anyMatch(ToProcess.Progress.class::isInstance)) {
                perhapsBreak(to);
            }
        });
    }

    void stop() {
        stopped = true;
        untap.run();
    }

    private void perhapsBreak(String host) {
        if (dice.chance(0.7) && aboutToBreak.add(host)) {
            long latencyMicros = cluster.shape().latencyMicros();
            cluster.timeline().after(latencyMicros + dice.scaled(1, latencyMicros + Micros.ofMillis(1)), () -> {
                aboutToBreak.remove(host);
                if (!stopped) {
                    cluster.timeline().note(() -> "fault: " + host + "'s link is reset in a download");
                    cluster.links().reset(host);
                }
            });
        }
    }
}
