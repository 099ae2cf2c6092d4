package dev.hawser.launch;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/** A session that sends whatever it is given without holding back, and notes the kinds of the answers. */
final class RawSession implements RawLink.Receiver {
    private static final long PROBE_MILLIS = 50;

    private final ByteArrayOutputStream parts = new ByteArrayOutputStream();
    private final CompletableFuture<ToProcess.Welcome> welcome = new CompletableFuture<>();
    private final Set<Object> heard = ConcurrentHashMap.newKeySet();
    private final CountDownLatch awaited;
    private final Class<? extends ToProcess> answer;
    private final AtomicLong receivedBytes = new AtomicLong();

    /** It is done after so many answers of the kind or failures in their place, and a pulse. */
    RawSession(Class<? extends ToProcess> answer, int answers) {
        this.answer = answer;
        awaited = new CountDownLatch(answers + 1);
    }

    /** Returns the classes of all that it has heard, and any problems and consumers. The gateway may hang up at any point after the dial. */
    Set<Object> say(
            RawLink.Dialer dialer,
            String gateway,
            ToGateway.Hello hello,
            Function<ToProcess.Welcome, Stream<ToGateway>> messages)
            throws IOException, InterruptedException {
        RawLink out = dialer.dial(gateway, this);
        try (out) {
            out.send(hello.encode());
            out.flush();
            for (Iterator<ToGateway> next = messages.apply(welcome.join()).iterator(); next.hasNext(); ) {
                out.send(next.next().encode());
            }
            long probe = 0;
            do {
                out.send(new ToGateway.Receipt(receivedBytes.get()).encode());
                out.send(new ToGateway.Probe(++probe).encode());
                out.flush();
            } while (!awaited.await(PROBE_MILLIS, TimeUnit.MILLISECONDS));
        } catch (IOException | CompletionException hungUp) {
            heard.add(IOException.class);
        }
        return heard;
    }

    @Override
    public void onPacket(byte[] packet) {
        receivedBytes.addAndGet(packet.length);
        take(packet);
    }

    @Override
    public void onEnd() {
        heard.add(IOException.class);
        welcome.completeExceptionally(new IOException("the gateway has hung up"));
        while (awaited.getCount() > 0) {
            awaited.countDown();
        }
    }

    private void take(byte[] packet) {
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
                    take(whole);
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
