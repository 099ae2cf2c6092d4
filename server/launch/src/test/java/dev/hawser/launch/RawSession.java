package dev.hawser.launch;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.net.channel.Preamble;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** A session that sends whatever it is given without holding back, and notes the kinds of the answers. */
final class RawSession {
    private static final long PROBE_MILLIS = 50;

    private final Socket socket;
    private final DataOutputStream out;
    private final CompletableFuture<ToProcess.Welcome> welcome = new CompletableFuture<>();
    private final Set<Object> heard = ConcurrentHashMap.newKeySet();
    private final CountDownLatch awaited;
    private final Class<? extends ToProcess> answer;
    private volatile long receivedBytes;

    /** Dials, and is done after so many answers of the kind or failures in their place, and a pulse. */
    RawSession(InetSocketAddress gateway, Class<? extends ToProcess> answer, int answers) throws IOException {
        this.answer = answer;
        awaited = new CountDownLatch(answers + 1);
        socket = new Socket(gateway.getHostString(), gateway.getPort());
        socket.setTcpNoDelay(true);
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    /** Returns the classes of all that it has heard, and any problems and consumers. The gateway may hang up at any point. */
    Set<Object> say(ToGateway.Hello hello, Function<ToProcess.Welcome, Stream<ToGateway>> messages)
            throws InterruptedException {
        var reader = new Thread(this::read);
        reader.start();
        try (socket) {
            out.writeInt(Preamble.CLIENT.magic());
            send(hello);
            out.flush();
            for (Iterator<ToGateway> next = messages.apply(welcome.join()).iterator(); next.hasNext(); ) {
                send(next.next());
            }
            long probe = 0;
            do {
                send(new ToGateway.Receipt(receivedBytes));
                send(new ToGateway.Probe(++probe));
                out.flush();
            } while (!awaited.await(PROBE_MILLIS, TimeUnit.MILLISECONDS));
        } catch (IOException | CompletionException hungUp) {
            heard.add(IOException.class);
        }
        reader.join();
        return heard;
    }

    private void send(ToGateway message) throws IOException {
        byte[] packet = message.encode();
        out.writeInt(packet.length);
        out.write(packet);
    }

    private void read() {
        var parts = new ByteArrayOutputStream();
        try {
            var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            long bytes = 0;
            for (int length = in.readInt(); length >= 0; length = in.readInt()) {
                byte[] packet = new byte[length];
                in.readFully(packet);
                bytes += length;
                receivedBytes = bytes;
                take(packet, parts);
            }
        } catch (IOException closed) {
            heard.add(IOException.class);
        } finally {
            welcome.completeExceptionally(new IOException("the gateway has hung up"));
            while (awaited.getCount() > 0) {
                awaited.countDown();
            }
        }
    }

    private void take(byte[] packet, ByteArrayOutputStream parts) {
        for (var in = new ByteReader(packet); in.hasMore(); ) {
            ToProcess message = ToProcess.read(in);
            boolean isFirst = heard.add(message.getClass());
            if (message instanceof ToProcess.Consumers listed) {
                heard.addAll(listed.consumers());
            }
            if (message instanceof ToProcess.PacketPart part) {
                parts.write(
                        part.data().array(), part.data().offset(), part.data().length());
                if (part.isLast()) {
                    byte[] whole = parts.toByteArray();
                    parts.reset();
                    take(whole, parts);
                }
            } else if (message instanceof ToProcess.Welcome greeting) {
                welcome.complete(greeting);
            } else if (message instanceof ToProcess.Goodbye goodbye) {
                heard.add(goodbye.problem());
            } else if (message instanceof ToProcess.Failed failed) {
                onProblem(failed.problem());
            } else if (message instanceof ToProcess.Refused refused) {
                onProblem(refused.problem());
            } else if (message instanceof ToProcess.Pulse
                    ? isFirst
                    : answer.isInstance(message) || message instanceof ToProcess.Denied) {
                awaited.countDown();
            }
        }
    }

    private void onProblem(Problem problem) {
        heard.add(problem);
        awaited.countDown();
    }
}
