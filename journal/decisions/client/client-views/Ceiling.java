import dev.hawser.Outcome;
import dev.hawser.client.ClientSettings;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.net.NettyLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Finds what one client can do when the cluster costs nothing: a stand-in gateway on another thread commits whatever it
 * is sent, every 2 ms. Each transaction reads and patches three objects of one share. See ../client-views.md.
 *
 * <p>java -cp CLIENT_CLASS_PATH journal/decisions/client/client-views/Ceiling.java IN_FLIGHT
 */
public final class Ceiling implements Link {
    private static final int OBJECTS = 1_250;
    private static final List<String> SHARES = IntStream.range(0, 400).mapToObj(i -> "share/" + i).toList();
    private static final LongAdder COMMITS = new LongAdder();

    private final NettyLoop clientLoop = new NettyLoop("client", Throwable::printStackTrace);
    private final NettyLoop gatewayLoop = new NettyLoop("gateway", Throwable::printStackTrace);
    private final List<Attempt> attempts = new ArrayList<>();
    private Listener listener;
    private long time = 1;

    public static void main(String[] arguments) throws Exception {
        var gateway = new Ceiling();
        Duration patience = Duration.ofSeconds(30);
        var settings = new ClientSettings(
                List.of("a:1"), patience, patience, () -> "", false, null, ForkJoinPool.commonPool(), false, false, false);
        HawserClient client = HawserClient.start(settings, gateway.clientLoop, (address, listener) -> {
            gateway.listener = listener;
            return gateway;
        });
        client.openAsync(SHARES).join();
        gateway.gatewayLoop.every(2_000, gateway::commitAll);
        for (int i = Integer.parseInt(arguments[0]); i > 0; i--) {
            move(client);
        }
        for (int round = 0; round < 4; round++) {
            long cpuNanos = gateway.loopCpuNanos();
            COMMITS.reset();
            Thread.sleep(4_000);
            long commits = COMMITS.sum();
            System.out.printf(
                    "%,d commits/s, %,d ns of the loop each%n", commits / 4, (gateway.loopCpuNanos() - cpuNanos) / commits);
        }
    }

    private static void move(HawserClient client) {
        client.runAsync(tx -> {
                    var random = ThreadLocalRandom.current();
                    var share = Raw.writer(tx, SHARES.get(random.nextInt(SHARES.size())));
                    for (int i = 0; i < 3; i++) {
                        Key key = key(random.nextInt(OBJECTS));
                        share.get(key);
                        share.write(new Change.Patch(key, Fields.of("place", new byte[] {(byte) random.nextInt()})));
                    }
                })
                .thenAccept(outcome -> {
                    COMMITS.add(outcome instanceof Outcome.Committed ? 1 : 0);
                    move(client);
                });
    }

    private static Key key(int number) {
        return Key.of("objects/").plusLong(number);
    }

    private long loopCpuNanos() {
        return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, clientLoop)
                .join();
    }

    @Override
    public void send(byte[] bytes) {
        gatewayLoop.execute(() -> {
            var out = new ByteWriter();
            for (var in = new ByteReader(bytes); in.hasMore(); ) {
                answer(ToGateway.read(in), out);
            }
            deliver(out);
        });
    }

    private void answer(ToGateway message, ByteWriter out) {
        if (message instanceof ToGateway.Submit submit) {
            attempts.add(submit.attempt());
        } else if (message instanceof ToGateway.Hello) {
            new ToProcess.Welcome(1, 0, time, List.of()).write(out);
        } else if (message instanceof ToGateway.Probe probe) {
            new ToProcess.Pulse(probe.number(), time, List.of()).write(out);
        } else if (message instanceof ToGateway.AskTurn ask) {
            new ToProcess.TurnGranted(ask.id(), ask.request(), 1).write(out);
        } else if (message instanceof ToGateway.Open open) {
            var objects = new ByteWriter();
            for (int i = 0; i < OBJECTS; i++) {
                new Change.Put(key(i), Fields.of("payload", new byte[i < 500 ? 150 : 16])).write(objects);
            }
            List<Integer> ids = IntStream.rangeClosed(1, SHARES.size()).boxed().toList();
            new ToProcess.Opened(open.request(), ids).write(out);
            ids.forEach(id -> new ToProcess.FramePart(new Section(id, Section.Kind.FRESH_COPY, objects.toSlice())).write(out));
            new ToProcess.FrameEnd(time, 0).write(out);
        }
    }

    private void commitAll() {
        var out = new ByteWriter();
        Map<Integer, ByteWriter> logs = new TreeMap<>();
        for (Attempt attempt : attempts) {
            new ToProcess.Committed(attempt.id(), attempt.number(), ++time).write(out);
            for (Part part : attempt.parts()) {
                var changes = new ByteWriter();
                part.writes().forEach(write -> write.write(changes));
                new LogEntry(time, attempt.id(), changes.toSlice())
                        .write(logs.computeIfAbsent(part.share(), share -> new ByteWriter()));
            }
        }
        attempts.clear();
        logs.forEach((share, log) -> new ToProcess.FramePart(new Section(share, Section.Kind.ENTRIES, log.toSlice())).write(out));
        new ToProcess.FrameEnd(time, 0).write(out);
        deliver(out);
    }

    private void deliver(ByteWriter out) {
        if (out.size() > 0) {
            clientLoop.execute(() -> listener.onMessage(out.toArray()));
        }
    }

    @Override
    public boolean isCongested() {
        return false;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
}
