package dev.hawser.simulation.workload;

import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.List;

/** The applications of a run. */
public final class Crowd {
    private static final int RANGE_READERS = 2;

    private final SimulatedCluster cluster;
    private final Audit audit;
    private final Mix mix;
    private final Dice dice;
    private final List<Application> applications = new ArrayList<>();
    private final List<SimulatedClient> ofDrawnConnections = new ArrayList<>();
    private final List<SimulatedClient> rangeReaders = new ArrayList<>();

    public Crowd(SimulatedCluster cluster, Audit audit, Mix mix, Dice dice) {
        this.cluster = cluster;
        this.audit = audit;
        this.mix = mix;
        this.dice = dice;
        while (cluster.hasRangeReaders() && rangeReaders.size() < RANGE_READERS) {
            SimulatedClient client = cluster.newClientOfAnyTuning(dice.oneOf(0, 50, 2_000));
            rangeReaders.add(client);
            new RangeReader(audit, mix, client, dice.fork()).start();
        }
    }

    /** Starts one more application. */
    public void add() {
        SimulatedClient client = cluster.newClientOfAnyTuning(dice.oneOf(0, 50, 2_000));
        applications.add(new Application(audit, mix, client, this::clients, dice.fork()));
    }

    /** Starts one more application, whose connection is tuned at random. It dies when the crowd stops, as progress is demanded next. */
    public void addOfDrawnConnection() {
        SimulatedClient client = cluster.newClientOfDrawnConnection(dice.oneOf(0, 50, 2_000));
        ofDrawnConnections.add(client);
        applications.add(new Application(audit, mix, client, this::clients, dice.fork()));
    }

    /** Returns the processes that are alive. */
    public List<SimulatedClient> clients() {
        return applications.stream()
                .map(Application::client)
                .filter(client -> client.process().isAlive())
                .toList();
    }

    public void stop() {
        applications.forEach(Application::stop);
        rangeReaders.forEach(client -> client.process().kill());
        ofDrawnConnections.forEach(client -> client.process().kill());
    }
}
