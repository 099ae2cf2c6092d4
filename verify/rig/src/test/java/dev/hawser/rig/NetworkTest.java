package dev.hawser.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.net.channel.Addresses;
import dev.hawser.rig.Network.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cut that lets bytes through would make every fault test pass. */
class NetworkTest {
    private static final List<Node> CLIENT = List.of(Node.client(0));
    private static final List<Node> SERVER = List.of(Node.server(1));

    private final Network network = new Network();
    private final Socket client;
    private final Socket server;

    NetworkTest() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var listener = new ServerSocket(0, 1, loopback)) {
            String front = network.route(CLIENT.get(0), SERVER.get(0), "127.0.0.1:" + listener.getLocalPort());
            client = new Socket(loopback, Addresses.parse(front).getPort());
            server = listener.accept();
        }
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        server.close();
        network.close();
    }

    @Test
    void aOneWayCutHoldsBytesBackUntilItHealsAndLeavesTheOtherWayOpen() throws IOException {
        Runnable heal = network.cutOneWay(SERVER, CLIENT);
        server.getOutputStream().write(1);
        client.getOutputStream().write(2);

        assertThat(next(server)).isEqualTo(2);
        assertSilent(client);
        heal.run();
        assertThat(next(client)).isEqualTo(1);
    }

    @Test
    void aLinkStaysCutUntilEachCutHasHealedAndDoesNotEvenTellOfAnEnd() throws IOException {
        Runnable healFirst = network.cut(CLIENT, SERVER);
        Runnable healSecond = network.cut(SERVER, CLIENT);
        client.close();

        healFirst.run();
        healFirst.run();
        assertSilent(server);
        healSecond.run();
        assertThat(next(server)).isEqualTo(-1);
    }

    @Test
    void aRaggedCutLetsEveryOtherConnectionBeMadeButNoByteThrough() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (Network ragged = Network.ragged();
                var listener = new ServerSocket(0, 2, loopback)) {
            String front = ragged.route(CLIENT.get(0), SERVER.get(0), "127.0.0.1:" + listener.getLocalPort());
            Runnable heal = ragged.cut(CLIENT, SERVER);
            listener.setSoTimeout(60_000);
            try (var held = new Socket(loopback, Addresses.parse(front).getPort());
                    var made = new Socket(loopback, Addresses.parse(front).getPort());
                    Socket accepted = listener.accept()) {
                held.getOutputStream().write(1);
                made.getOutputStream().write(2);
                assertSilent(accepted);

                heal.run();
                assertThat(next(accepted)).isEqualTo(2);
                try (Socket late = listener.accept()) {
                    assertThat(next(late)).isEqualTo(1);
                }
            }
        }
    }

    private static int next(Socket socket) throws IOException {
        socket.setSoTimeout(60_000);
        return socket.getInputStream().read();
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(200);
        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    }
}
