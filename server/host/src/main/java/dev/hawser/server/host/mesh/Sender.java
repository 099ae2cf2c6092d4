package dev.hawser.server.host.mesh;

import dev.hawser.net.NettyLoop;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One loop's connections to the other servers, and which of them leads to each mailbox. */
final class Sender {
    private record Place(int server, int number) {}

    private final NettyMesh mesh;
    private final NettyLoop loop;
    LoopLoad load = new LoopLoad(System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    final Naps naps;
    private final Map<Place, Outbound> byMailboxTag = new HashMap<>();
    private final Map<Place, Outbound> byLoopIndex = new ConcurrentHashMap<>();

    Sender(NettyMesh mesh, NettyLoop loop) {
        this.mesh = mesh;
        this.loop = loop;
        naps = new Naps(loop);
    }

    void send(int server, int tag, byte[] message) {
        outboundTo(server, tag).send(tag, message);
    }

    Outbound outboundTo(int server, int tag) {
        int route = Tags.routeOf(tag);
        Outbound known = byMailboxTag.get(new Place(server, route));
        return known != null ? known : redirect(server, route, 0);
    }

    /** Makes sure of a connection to each of a server's loops that one of the mailboxes is on. */
    void keepOpen(int server, Map<Integer, Integer> loopsByTag) {
        Set<Outbound> needed = new HashSet<>();
        loopsByTag.forEach((tag, loopIndex) -> {
            int route = Tags.routeOf(tag);
            needed.add(redirect(server, route, loopsByTag.getOrDefault(route, loopIndex)));
        });
        needed.forEach(outbound -> outbound.send(Tags.KEEP_OPEN, new byte[0]));
    }

    /** Sends a mailbox's messages to the given loop of its server from now on. */
    Outbound redirect(int server, int tag, int loopIndex) {
        Outbound outbound = outboundToLoop(server, loopIndex);
        byMailboxTag.put(new Place(server, tag), outbound);
        return outbound;
    }

    /** Any thread may ask. */
    boolean isConnectedTo(int server, int loopIndex) {
        Outbound outbound = byLoopIndex.get(new Place(server, loopIndex));
        return outbound != null && outbound.isReady();
    }

    Outbound outboundToLoop(int server, int loopIndex) {
        return byLoopIndex.computeIfAbsent(
                new Place(server, loopIndex), unused -> new Outbound(mesh, this, loop, server, loopIndex));
    }
}
