package dev.hawser.audit.fault;

import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Puts proxies on the ways that clients find by themselves, so that their shortcuts can be cut too. Servers advertise a
 * host's name, and each client has a hosts file that gives that name a loopback address of its own, where its proxies
 * listen on the servers' ports. That takes a system with many loopback addresses, as Linux is.
 */
public final class Switchboard {
    /** The trial's certificates name it. */
    private static final String HOST = "localhost";

    private static final int ADDRESSES_IN_A_ROW = 250;

    private final LocalCluster cluster;
    private final Network network;
    private final Path folder;
    private int clients;

    /** Call it before the servers start. */
    public Switchboard(LocalCluster cluster, Network network, Path folder) throws IOException {
        this.cluster = cluster;
        this.network = network;
        this.folder = folder;
        for (ServerProcess server : cluster.servers()) {
            Files.writeString(
                    cluster.folder().configFile(server.id()),
                    "advertise = '" + HOST + port(server) + "'\n",
                    StandardOpenOption.APPEND);
        }
    }

    /** Starts a client's proxies, and returns the hosts file that leads to them. */
    public Path connect(String client) {
        String address = "127.1." + clients / ADDRESSES_IN_A_ROW + "." + (1 + clients % ADDRESSES_IN_A_ROW);
        clients++;
        for (ServerProcess server : cluster.servers()) {
            network.routeFrom(address + port(server), client, Network.server(server.id()), server.address());
        }
        try {
            return Files.writeString(folder.resolve(client + ".hosts"), address + " " + HOST + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String port(ServerProcess server) {
        return server.address().substring(server.address().lastIndexOf(':'));
    }
}
