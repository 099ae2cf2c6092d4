package dev.hawser.torture.changes;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Preamble;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Knocks at a server as a client and as a server of an older release would. */
final class Stranger {
    private static final int OLD_VERSION = 1;
    private static final int GREETING_TAG = -1;
    private static final int PATIENCE_MILLIS = 30_000;

    private Stranger() {}

    /** Returns all that the server says before it hangs up. */
    static String asClient(String address) throws IOException {
        byte[] hello = new ToGateway.Hello(OLD_VERSION, 0, "", 0, List.of()).encode();
        return knock(
                address,
                ByteBuffer.allocate(8 + hello.length)
                        .putInt(Preamble.CLIENT.magic())
                        .putInt(hello.length)
                        .put(hello)
                        .array());
    }

    static String asServer(String address) throws IOException {
        return knock(
                address,
                ByteBuffer.allocate(16)
                        .putInt(Preamble.PEER.magic())
                        .putInt(Integer.BYTES)
                        .putInt(GREETING_TAG)
                        .putInt(OLD_VERSION)
                        .array());
    }

    private static String knock(String address, byte[] words) throws IOException {
        InetSocketAddress server = Addresses.parse(address);
        try (var socket = new Socket(server.getHostString(), server.getPort())) {
            socket.setSoTimeout(PATIENCE_MILLIS);
            socket.getOutputStream().write(words);
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        }
    }
}
