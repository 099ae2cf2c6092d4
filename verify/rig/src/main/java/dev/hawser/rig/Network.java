package dev.hawser.rig;

import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.FreePorts;
import dev.hawser.launch.ServerProcess;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** A proxy on every link between the nodes of a local cluster and its clients. Any thread may call it. */
public final class Network implements AutoCloseable {
    private static final Duration RAGGED_HEALING = Duration.ofMillis(10);

    private final List<Link> links = new CopyOnWriteArrayList<>();
    private final boolean ragged;

    /** Makes a network whose cuts hold back the start of every connection too, and heal at once. */
    public Network() {
        this(false);
    }

    private Network(boolean ragged) {
        this.ragged = ragged;
    }

    /**
     * Makes a network whose cuts have ragged edges. Every other connection is still made, or refused if nobody listens, and then
     * stays silent. The links heal one by one in a random order, so that the bytes which they held back overtake each other.
     */
    public static Network ragged() {
        return new Network(true);
    }

    /** A server by its id, or a client by its seat: the number under which its routes were made. */
    public record Node(boolean isServer, int number) {
        public static Node server(int id) {
            return new Node(true, id);
        }

        public static List<Node> of(List<ServerProcess> servers) {
            return servers.stream().map(server -> server(server.id())).toList();
        }

        public static Node client(int seat) {
            return new Node(false, seat);
        }

        @Override
        public String toString() {
            return (isServer ? "server " : "the client in seat ") + number;
        }
    }

    private record Link(Node caller, Node callee, Proxy proxy) {}

    /** Returns the address at which one node is to reach another that listens at an address. */
    public String route(Node caller, Node callee, String address) {
        return route(caller, callee, FreePorts.nextAddress(), address, UnaryOperator.identity());
    }

    /** Does the same with a proxy that listens at the given front, and passes what the caller sends through a filter. */
    public String route(Node caller, Node callee, String front, String address, UnaryOperator<InputStream> filter) {
        var proxy = new Proxy(front, address, filter, ragged);
        links.add(new Link(caller, callee, proxy));
        return proxy.address();
    }

    /** Returns what puts a proxy between each two servers of a plan. */
    public ClusterPlan.Router router() {
        return (from, to, address) -> route(Node.server(from), Node.server(to), address);
    }

    /** Silences what some nodes send to some others, and returns what heals that. */
    public Runnable cutOneWay(Collection<Node> senders, Collection<Node> receivers) {
        return cut((from, to) -> senders.contains(from) && receivers.contains(to));
    }

    /** Silences both directions between two sides, and returns what heals that. */
    public Runnable cut(Collection<Node> side, Collection<Node> otherSide) {
        BiPredicate<Node, Node> outward = (from, to) -> side.contains(from) && otherSide.contains(to);
        return cut(outward.or((from, to) -> outward.test(to, from)));
    }

    /** Silences every byte from one node to another for which the test holds, and returns what heals that. */
    public Runnable cut(BiPredicate<Node, Node> fromTo) {
        List<Valve> valves = new ArrayList<>();
        for (Link link : links) {
            if (fromTo.test(link.caller(), link.callee())) {
                valves.add(link.proxy().forward());
            }
            if (fromTo.test(link.callee(), link.caller())) {
                valves.add(link.proxy().backward());
            }
        }
        return shut(valves);
    }

    /**
     * Silences only the connections that one node makes to another. Each server sends on its own connections, so the
     * other's messages still arrive for as long as this lasts. After a one-way cut they stop for want of acknowledgement.
     */
    public Runnable cutCalls(BiPredicate<Node, Node> callerCallee) {
        return shut(links.stream()
                .filter(link -> callerCallee.test(link.caller(), link.callee()))
                .map(link -> link.proxy().forward())
                .toList());
    }

    /** Slows both directions of each connection that a node makes, and returns what heals that. */
    public Runnable throttle(Node caller, int bytesPerSecond) {
        List<Proxy> proxies = links.stream()
                .filter(link -> link.caller().equals(caller))
                .map(Link::proxy)
                .toList();
        proxies.forEach(proxy -> proxy.throttle(bytesPerSecond));
        return () -> proxies.forEach(proxy -> proxy.throttle(0));
    }

    /** Breaks every connection to or from a node. */
    public void reset(Node node) {
        links.stream()
                .filter(link -> link.caller().equals(node) || link.callee().equals(node))
                .forEach(link -> link.proxy().reset());
    }

    @Override
    public void close() {
        links.forEach(link -> link.proxy().close());
    }

    /** Healing twice must not open a valve that another cut has shut too. */
    private Runnable shut(List<Valve> valves) {
        valves.forEach(Valve::shut);
        var healed = new AtomicBoolean();
        return () -> {
            if (!healed.getAndSet(true)) {
                open(valves);
            }
        };
    }

    private void open(List<Valve> valves) {
        List<Valve> inTurn = new ArrayList<>(valves);
        if (ragged) {
            Collections.shuffle(inTurn);
        }
        for (Valve valve : inTurn) {
            Waits.sleep(ragged ? RAGGED_HEALING.dividedBy(inTurn.size()) : Duration.ZERO);
            valve.open();
        }
    }
}
