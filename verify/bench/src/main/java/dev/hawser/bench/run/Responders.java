package dev.hawser.bench.run;

import dev.hawser.bench.floor.FloorResponder;
import dev.hawser.bench.plan.Waits;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Says where the floor's responder is that runs beside a store. */
@FunctionalInterface
public interface Responders {
    /** Returns its {@code host:port}, given the store's id and address. */
    String beside(int store, String address);

    /** Finds those that {@code hawser bench floor} runs on the stores' machines. */
    static Responders onPort(int port) {
        return (store, address) -> withPort(address, port);
    }

    /** Starts one for each store of a local cluster, on threads that end with this process. */
    static Responders startFor(LocalCluster cluster) throws IOException {
        Map<Integer, Integer> ports = new HashMap<>();
        for (ServerProcess server : cluster.servers()) {
            if (server.isStore()) {
                var responder = new FloorResponder(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        cluster.folder().serverFolder(server.id()));
                Waits.thread("floor-listener").execute(responder::serve);
                ports.put(server.id(), responder.port());
            }
        }
        return (store, address) -> withPort(address, ports.getOrDefault(store, 0));
    }

    private static String withPort(String address, int port) {
        return address.substring(0, address.lastIndexOf(':') + 1) + port;
    }
}
