package dev.hawser.launch;

import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Preamble;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Carries the packets of a {@link RawSession}. */
interface RawLink extends Closeable, Flushable {
    void send(byte[] packet) throws IOException;

    interface Receiver {
        void onPacket(byte[] packet);

        void onEnd();
    }

    interface Dialer {
        RawLink dial(String gateway, Receiver receiver) throws IOException;
    }

    final class Tcp implements RawLink {
        private final Socket socket;
        private final DataOutputStream out;

        Tcp(String gateway, Receiver receiver) throws IOException {
            InetSocketAddress address = Addresses.parse(gateway);
            socket = new Socket(address.getHostString(), address.getPort());
            socket.setTcpNoDelay(true);
            out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.writeInt(Preamble.CLIENT.magic());
            new Thread(() -> read(receiver)).start();
        }

        private void read(Receiver receiver) {
            try {
                var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
                for (int length = in.readInt(); length >= 0; length = in.readInt()) {
                    byte[] packet = new byte[length];
                    in.readFully(packet);
                    receiver.onPacket(packet);
                }
            } catch (IOException closed) {
                // Either end may hang up at any point.
            } finally {
                receiver.onEnd();
            }
        }

        @Override
        public void send(byte[] packet) throws IOException {
            out.writeInt(packet.length);
            out.write(packet);
        }

        @Override
        public void flush() throws IOException {
            out.flush();
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }

    /** It sends a large packet in fragments, as a browser does. */
    final class Web implements RawLink, WebSocket.Listener {
        private static final HttpClient HTTP =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
        private static final int FRAGMENT_BYTES = 128 << 10;

        private final Receiver receiver;
        private final WebSocket socket;
        private final ByteArrayOutputStream arrived = new ByteArrayOutputStream();

        Web(String gateway, Receiver receiver) {
            this.receiver = receiver;
            socket = HTTP.newWebSocketBuilder()
                    .buildAsync(URI.create("ws://" + gateway + "/hawser"), this)
                    .join();
        }

        @Override
        public CompletionStage<?> onBinary(WebSocket from, ByteBuffer data, boolean isLast) {
            byte[] bytes = new byte[data.remaining()];
            data.get(bytes);
            arrived.writeBytes(bytes);
            if (isLast) {
                receiver.onPacket(arrived.toByteArray());
                arrived.reset();
            }
            from.request(1);
            return CompletableFuture.completedStage(from);
        }

        @Override
        public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
            receiver.onEnd();
            return CompletableFuture.completedStage(from);
        }

        @Override
        public void onError(WebSocket from, Throwable error) {
            receiver.onEnd();
        }

        @Override
        public void send(byte[] packet) {
            for (int at = 0; at < packet.length; at += FRAGMENT_BYTES) {
                int length = Math.min(FRAGMENT_BYTES, packet.length - at);
                socket.sendBinary(ByteBuffer.wrap(packet, at, length), at + length == packet.length)
                        .join();
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {
            socket.abort();
        }
    }
}
