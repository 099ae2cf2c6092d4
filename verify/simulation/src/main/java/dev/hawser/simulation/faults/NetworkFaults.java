package dev.hawser.simulation.faults;

import static dev.hawser.simulation.cluster.SimulatedServer.isServer;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.Crowd;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Direction;
import dev.hawser.simulation.world.Network;
import dev.hawser.simulation.world.Weather;
import java.util.List;
import java.util.function.Predicate;

/** Partitions, bad weather, and what can befall one process's link. */
record NetworkFaults(SimulatedCluster cluster, Crowd crowd, Ambush ambush, Dice dice) {
    private static final List<Direction> CUTS =
            List.of(Direction.BOTH_WAYS, Direction.BOTH_WAYS, Direction.OUTWARDS, Direction.INWARDS);

    List<Fault> all() {
        return List.of(
                this::isolateServer,
                this::splitServers,
                this::cutOnePath,
                this::narrowLink,
                this::roughWeather,
                this::silenceGroup,
                this::loseOneKindOfMessage,
                this::cutOffClient,
                this::breakLink,
                this::throttleClient);
    }

    private Runnable isolateServer() {
        String host = ambush.victim(cluster.servers()).host();
        boolean fromClientsToo = dice.chance(0.5);
        return sever(
                host::equals,
                other -> fromClientsToo || isServer(other),
                host + (fromClientsToo ? " and all" : " and the servers"));
    }

    private Runnable splitServers() {
        List<String> side = dice.some(cluster.servers().size() / 2, cluster.servers()).stream()
                .map(SimulatedServer::host)
                .toList();
        return sever(
                side::contains, other -> isServer(other) && !side.contains(other), side + " and the other servers");
    }

    private Runnable cutOnePath() {
        String from = ambush.victim(cluster.servers()).host();
        String to = ambush.victim(cluster.servers()).host();
        return sever(from::equals, to::equals, from + " and " + to);
    }

    private Runnable narrowLink() {
        SimulatedServer server = ambush.victim(cluster.servers());
        Direction direction = dice.pick(CUTS);
        long bytesPerSecond = dice.scaled(2_000, 200_000);
        note(server.host() + " has " + bytesPerSecond + " bytes a second to the other servers, " + direction);
        return cluster.meshes().narrow(server.id(), direction, bytesPerSecond);
    }

    private Runnable cutOffClient() {
        String host = anyClient();
        return sever(host::equals, other -> true, host + " and all");
    }

    private Runnable roughWeather() {
        Network network = cluster.network();
        network.setWeather(network.weather().roughened(dice));
        note(network.weather().toString());
        return () -> network.setWeather(Weather.calm(cluster.shape().latencyMicros()));
    }

    private Runnable silenceGroup() {
        return cluster.silenceGroup(dice.between(0, cluster.shape().groups()));
    }

    /** The queue towards one mailbox overflows, while all else flows. */
    private Runnable loseOneKindOfMessage() {
        int sender = ambush.victim(cluster.servers()).id();
        Mailbox.Kind kind = dice.pick(List.of(Mailbox.Kind.values()));
        note("server" + sender + " loses what it sends to any " + kind);
        return cluster.meshes()
                .tap((from, to, message) -> from != sender || to.kind() != kind || to.server() == sender);
    }

    private Runnable breakLink() {
        String host = anyClient();
        switch (dice.between(0, 4)) {
            case 0, 1 -> {
                note(host + "'s link is reset");
                cluster.links().reset(host);
            }
            case 2 -> blackHole(host, Direction.INWARDS);
            case 3 -> blackHole(host, Direction.OUTWARDS);
            default -> blackHole(host, Direction.BOTH_WAYS);
        }
        return Fault.NOTHING;
    }

    private void blackHole(String host, Direction direction) {
        note(host + "'s link becomes a black hole " + direction);
        cluster.links().blackHole(host, direction);
    }

    private Runnable throttleClient() {
        String host = anyClient();
        long bytesPerSecond = dice.scaled(1_000, 30_000);
        note(host + " is throttled to " + bytesPerSecond + " bytes a second");
        return cluster.links().throttle(host, bytesPerSecond);
    }

    private Runnable sever(Predicate<String> side, Predicate<String> otherSide, String between) {
        Direction direction = dice.pick(CUTS);
        note("cut " + direction + " between " + between);
        return cluster.network().sever(side, otherSide, direction);
    }

    private String anyClient() {
        return dice.pick(crowd.clients()).name();
    }

    private void note(String fault) {
        cluster.timeline().note(() -> "fault: " + fault);
    }
}
