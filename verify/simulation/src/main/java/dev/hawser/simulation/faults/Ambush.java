package dev.hawser.simulation.faults;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the moment and the victim of a fault. A commit is in danger for a few milliseconds only, which a fault at a
 * random moment nearly always misses, so most faults wait for one of its messages and hit the sender or the receiver.
 */
final class Ambush {
    private final SimulatedCluster cluster;
    private final Dice dice;
    private @Nullable Runnable waiting;
    private int messagesToGo;
    private int suspect;

    Ambush(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        cluster.meshes().tap((from, to, parcel) -> {
            if (waiting != null
                    && to.kind() != Mailbox.Kind.HUB
                    && Wiretap.unpack(to, parcel).stream().anyMatch(Wiretap::isStepOfACommit)
                    && --messagesToGo == 0) {
                spring(waiting, dice.chance(0.5) ? from : to.server());
            }
            return true;
        });
    }

    /** Runs the strike at a step of a commit, unless there is none for a while or another strike is waiting. */
    void lay(Runnable strike, long patienceMicros) {
        if (waiting != null) {
            strike.run();
            return;
        }
        waiting = strike;
        messagesToGo = dice.between(1, 12);
        cluster.timeline().after(patienceMicros, () -> {
            if (strike.equals(waiting)) {
                spring(strike, 0);
            }
        });
    }

    /** Returns the server that was caught in the act, if it is among these, and otherwise any of them. */
    SimulatedServer victim(List<SimulatedServer> among) {
        int caught = suspect;
        suspect = 0;
        return among.stream().filter(server -> server.id() == caught).findAny().orElseGet(() -> dice.pick(among));
    }

    private void spring(Runnable strike, int server) {
        waiting = null;
        cluster.timeline().after(dice.between(0, cluster.shape().latencyMicros()), () -> {
            suspect = server;
            strike.run();
        });
    }
}
