package dev.hawser.torture.faults;

import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Network;
import dev.hawser.rig.Network.Node;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Cuts servers and clients off, both ways or one way. */
final class NetworkFaults {
    private final Network network;
    private final Fleet fleet;
    private final int seats;
    private final RandomGenerator random;

    NetworkFaults(Network network, Fleet fleet, int seats, RandomGenerator random) {
        this.network = network;
        this.fleet = fleet;
        this.seats = seats;
        this.random = random;
    }

    /** Cuts a server off from the other servers. Its clients still reach it. */
    Fault isolateServer() {
        Node server = anyServer();
        return cut(server + " from the other servers", (from, to) -> from.equals(server) && to.isServer());
    }

    Fault splitServers() {
        Set<Node> side = new LinkedHashSet<>();
        while (side.size() < fleet.servers().size() / 2) {
            side.add(anyServer());
        }
        return cut(
                side + " from the other servers",
                (from, to) -> side.contains(from) && !side.contains(to) && to.isServer());
    }

    /** Cuts one link, so that two servers disagree about who is up. */
    Fault separatePair() {
        List<ServerProcess> servers = fleet.servers();
        int first = random.nextInt(servers.size());
        Node one = Node.server(servers.get(first).id());
        Node other = Node.server(servers.get((first + 1 + random.nextInt(servers.size() - 1)) % servers.size())
                .id());
        return cut(one + " from " + other, (from, to) -> from.equals(one) && to.equals(other));
    }

    /** Cuts some servers off from all other servers and all clients, both ways. */
    Fault isolateAll(List<ServerProcess> servers) {
        List<Node> inside = Node.of(servers);
        return new Fault(
                "cut " + inside + " from everything else",
                network.cut((from, to) -> inside.contains(from) != inside.contains(to)));
    }

    Fault muteOrDeafenServer() {
        Node server = anyServer();
        return random.nextBoolean()
                ? new Fault("mute " + server, network.cutCalls((caller, callee) -> caller.equals(server)))
                : new Fault("deafen " + server, network.cutCalls((caller, callee) -> callee.equals(server)));
    }

    Fault isolateClient() {
        Node client = Node.client(random.nextInt(seats));
        return cut(client + " from all gateways", (from, to) -> from.equals(client));
    }

    Fault isolateGateway() {
        Node gateway = anyServer();
        return cut(gateway + " from all clients", (from, to) -> from.equals(gateway) && !to.isServer());
    }

    Fault resetConnections() {
        Node server = anyServer();
        network.reset(server);
        return new Fault("break the connections of " + server, () -> network.reset(server));
    }

    private Fault cut(String whom, BiPredicate<Node, Node> outward) {
        BiPredicate<Node, Node> inward = (from, to) -> outward.test(to, from);
        return switch (random.nextInt(4)) {
            case 0 -> new Fault("cut " + whom + ", outward only", network.cut(outward));
            case 1 -> new Fault("cut " + whom + ", inward only", network.cut(inward));
            default -> new Fault("cut " + whom, network.cut(outward.or(inward)));
        };
    }

    private Node anyServer() {
        return Node.server(fleet.any(random).id());
    }
}
