package dev.hawser.audit.fault;

import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Network;
import dev.hawser.rig.Network.Node;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Puts proxies on the ways that clients find by themselves, so that their shortcuts can be cut too. Servers advertise a
 * host's name, and each client has a hosts file that gives that name a loopback address of its own, where its proxies
 * listen on the servers' ports. That takes a system with many loopback addresses, as Linux is.
 */
public final class Switchboard {
    /** The trial's certificates name it. */
    private static final String HOST = "localhost";

    private static final int ADDRESSES_IN_A_ROW = 250;

    /** The wire format has a client send four bytes of greeting, a packet's length, and then the kind of its hello. */
    private static final int KIND_OFFSET = 8;

    private static final String CLIENT_GREETING = "HWC1";
    private static final byte SHORTCUT_HELLO = 13;

    private final AtomicLong shortcuts = new AtomicLong();
    private final LocalCluster cluster;
    private final Network network;
    private final Path folder;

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
    public Path connect(Node client) {
        String address =
                "127.1." + client.number() / ADDRESSES_IN_A_ROW + "." + (1 + client.number() % ADDRESSES_IN_A_ROW);
        for (ServerProcess server : cluster.servers()) {
            network.route(
                    client, Node.server(server.id()), address + port(server), server.address(), HelloCounter::new);
        }
        try {
            return Files.writeString(folder.resolve("c" + client.number() + ".hosts"), address + " " + HOST + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns how many shortcuts clients have dialled. Those inside TLS cannot be told. */
    public long shortcuts() {
        return shortcuts.get();
    }

    private static String port(ServerProcess server) {
        return server.address().substring(server.address().lastIndexOf(':'));
    }

    private final class HelloCounter extends FilterInputStream {
        private final ByteBuffer opening = ByteBuffer.allocate(KIND_OFFSET + 1);

        HelloCounter(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int count = super.read(bytes, offset, length);
            if (count > 0 && opening.hasRemaining()) {
                opening.put(bytes, offset, Math.min(count, opening.remaining()));
                if (opening.get(KIND_OFFSET) == SHORTCUT_HELLO
                        && new String(opening.array(), StandardCharsets.ISO_8859_1).startsWith(CLIENT_GREETING)) {
                    shortcuts.incrementAndGet();
                }
            }
            return count;
        }
    }
}
