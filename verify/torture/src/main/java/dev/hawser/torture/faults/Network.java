package dev.hawser.torture.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** A proxy on every link between the nodes of a local cluster and its clients. For one thread. */
public final class Network implements AutoCloseable {
    private final List<Link> links = new ArrayList<>();

    /** A server by its id, or a client by its seat. */
    public record Node(boolean isServer, int number) {
        public static Node server(int id) {
            return new Node(true, id);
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
        var proxy = new Proxy(address);
        links.add(new Link(caller, callee, proxy));
        return proxy.address();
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

    private static Runnable shut(List<Valve> valves) {
        valves.forEach(Valve::shut);
        return () -> valves.forEach(Valve::open);
    }
}
