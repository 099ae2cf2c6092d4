package dev.hawser.simulation.faults;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import dev.hawser.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.List;

/** Deaths, pauses and wild clocks, of servers and of clients. */
record ProcessFaults(SimulatedCluster cluster, Crowd crowd, Ambush ambush, Dice dice) {
    List<Fault> all() {
        return List.of(
                this::killServer,
                this::cutPower,
                this::cutPowerEverywhere,
                this::dieAtADiskCall,
                this::stopServer,
                this::pause,
                this::stallOneLoop,
                this::jumpClock,
                this::killClient);
    }

    private Runnable killServer() {
        SimulatedServer server = ambush.victim(cluster.servers());
        server.kill();
        return server::start;
    }

    private Runnable cutPower() {
        SimulatedServer server = ambush.victim(cluster.servers());
        server.cutPower();
        server.setClockRate(SimulatedCluster.FASTEST_CLOCK - dice.between(0, 10) / 100.0);
        return server::start;
    }

    private Runnable cutPowerEverywhere() {
        cluster.servers().forEach(SimulatedServer::cutPower);
        return () -> cluster.servers().forEach(SimulatedServer::start);
    }

    private Runnable dieAtADiskCall() {
        SimulatedServer server = ambush.victim(cluster.stores());
        SimulatedDisk disk = server.disk();
        disk.setTrap(dice.between(0, 40), dice.chance(0.7) ? server::cutPower : server::kill);
        return () -> {
            disk.setTrap(0, null);
            server.start();
        };
    }

    private Runnable stopServer() {
        SimulatedServer server = ambush.victim(cluster.servers());
        SimulatedProcess stopping = server.process();
        server.stop();
        return () -> {
            stopping.kill();
            server.start();
        };
    }

    private Runnable pause() {
        SimulatedProcess process = anyProcess();
        long micros = dice.scaled(Micros.ofMillis(10), Micros.ofSeconds(3));
        cluster.timeline().note(() -> "fault: " + process.host() + " pauses for " + micros + " us");
        process.pause(micros);
        return process::resume;
    }

    private Runnable stallOneLoop() {
        SimulatedProcess process = anyProcess();
        process.stallOneLoop(dice.scaled(Micros.ofMillis(2), Micros.ofSeconds(2)));
        return process::resume;
    }

    /** One server's clock may leap by days, which no retention may notice. Any other may leap by seconds. */
    private Runnable jumpClock() {
        SimulatedProcess process = anyProcess();
        boolean wild = cluster.shape().minority() > 0 && process.host().equals("server1");
        long micros = dice.scaled(Micros.ofMillis(1), wild ? Micros.of(Duration.ofDays(30)) : Micros.ofSeconds(5));
        cluster.jumpClock(process, micros);
        return Fault.NOTHING;
    }

    private Runnable killClient() {
        SimulatedProcess process = dice.pick(crowd.clients()).process();
        cluster.timeline().note(() -> "fault: " + process.host() + " dies");
        if (dice.chance(0.5)) {
            process.kill();
        } else {
            process.vanish();
        }
        crowd.add();
        return Fault.NOTHING;
    }

    private SimulatedProcess anyProcess() {
        return dice.chance(0.7)
                ? ambush.victim(cluster.servers()).process()
                : dice.pick(crowd.clients()).process();
    }
}
