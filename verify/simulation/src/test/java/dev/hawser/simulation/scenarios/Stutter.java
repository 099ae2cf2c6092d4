package dev.hawser.simulation.scenarios;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import java.util.function.ToIntFunction;

/** Plays hosts that withhold their processors. */
final class Stutter {
    private Stutter() {}

    /** Passes the time, and stops each server for its part of it, in slices of 5 to 45 ms. */
    static void run(
            Scenario story,
            List<SimulatedServer> servers,
            int millis,
            Dice dice,
            ToIntFunction<SimulatedServer> percentOf) {
        int[] wakesAtMillis = new int[servers.size()];
        for (int now = 0; now < millis; now++) {
            for (int i = 0; i < servers.size(); i++) {
                int percent = percentOf.applyAsInt(servers.get(i));
                if (now > wakesAtMillis[i] && dice.between(1, 25 * (100 - percent)) <= percent) {
                    int sliceMillis = dice.between(5, 45);
                    servers.get(i).process().pause(Micros.ofMillis(sliceMillis));
                    wakesAtMillis[i] = now + sliceMillis;
                }
            }
            story.passMillis(1);
        }
    }
}
