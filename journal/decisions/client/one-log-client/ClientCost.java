import dev.hawser.*;
import dev.hawser.bench.workload.*;
import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.wire.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Times the client alone, against a gateway that commits every attempt unchecked after a fixed delay.
 *
 * <p>Arguments: moves, blocking, objects (64 KB each) or large (2,000 reads and writes); calls in flight; the delay in µs; seconds of
 * warm-up; seconds measured.
 */
public class ClientCost {
    record Blob(int count, byte[] payload) {}

    static final LongAdder commits = new LongAdder(), runs = new LongAdder(), followed = new LongAdder();
    static final AtomicLongArray stages = new AtomicLongArray(TransactionStage.values().length);

    public static void main(String[] args) throws Exception {
        String mode = args[0];
        int inFlight = Integer.parseInt(args[1]);
        var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        start("gateway", () -> serve(port.accept(), Long.parseLong(args[2]) * 1000));
        Hawser hawser = Hawser.connect("127.0.0.1:" + port.getLocalPort());
        var moves = new Moves(1, 1, inFlight);
        List<Share> shares = hawser.open(moves.shares());
        List<Holdings> holdings = shares.stream().map(Holdings::of).toList();
        for (int i = 0; i < shares.size(); i++) {
            int share = i;
            hawser.run(tx -> moves.load(tx, share, holdings.get(share)));
        }
        List<Script> scripts = new ArrayList<>();
        moves.instruct((SimulatedProcess) java.lang.reflect.Proxy.newProxyInstance(
                ClientCost.class.getClassLoader(),
                new Class<?>[] {SimulatedProcess.class},
                (self, method, given) -> given[0] instanceof Integer share ? holdings.get(share) : scripts.add((Script) given[0])));
        for (int i = 0; i < inFlight; i++) {
            SharedMap<Integer, Blob> blobs = shares.get(i % shares.size()).map("blobs", Integer.class, Blob.class);
            Script script = switch (mode) {
                case "objects" -> random -> new Job("", 0, 0, rewrite(blobs, 1, 65_536));
                case "large" -> random -> new Job("", 0, 0, rewrite(blobs, 2_000, 32));
                default -> scripts.get(i);
            };
            var random = new SplittableRandom();
            if (mode.equals("blocking")) {
                start("hawser-worker", () -> {
                    while (true) {
                        Job job = script.next(random);
                        count(hawser.tryTransact(options(), tx -> {
                            job.body().accept(tx);
                            return null;
                        }));
                    }
                });
            } else {
                next(hawser, script, random);
            }
        }
        Thread.sleep(Long.parseLong(args[3]) * 1000);
        Map<String, Long> before = readings();
        Thread.sleep(Long.parseLong(args[4]) * 1000);
        Map<String, Long> spent = readings();
        spent.replaceAll((name, value) -> value - before.getOrDefault(name, 0L));
        double count = spent.remove("commits");
        spent.merge("all_us", -spent.remove("gateway_us"), Long::sum);
        spent.merge("all_KB", -spent.remove("gateway_KB"), Long::sum);
        System.out.printf("%s %s %s: %.0f/s", mode, args[1], args[2], count / Long.parseLong(args[4]));
        spent.forEach((name, value) -> System.out.print(value / count < 5 ? "" : " %s %.2f".formatted(name, value / count / 1000)));
        System.out.println();
        System.exit(0);
    }

    static Consumer<Transaction> rewrite(SharedMap<Integer, Blob> blobs, int keys, int bytes) {
        return tx -> {
            for (int key = 0; key < keys; key++) {
                Blob old = blobs.get(tx, key);
                var blob = new Blob(old == null ? 0 : old.count + 1, new byte[bytes]);
                blob.payload[0] = (byte) blob.count;
                blobs.put(tx, key, blob);
            }
        };
    }

    static void next(Hawser hawser, Script script, SplittableRandom random) {
        hawser.runAsync(options(), script.next(random).body()).whenComplete((outcome, failure) -> {
            count(failure == null ? outcome : failure);
            next(hawser, script, random);
        });
    }

    static TransactionOptions options() {
        var options = TransactionOptions.labelled("move");
        if (ThreadLocalRandom.current().nextInt(64) > 0) {
            return options;
        }
        return options.onStage((stage, nanos) -> stages.addAndGet(stage.ordinal(), nanos * 64));
    }

    static void count(Object outcome) {
        if (outcome instanceof Outcome.Committed<?> committed) {
            commits.increment();
            runs.add(committed.attempts() * 1000L);
        } else {
            System.out.println("FAILED " + outcome);
            System.exit(1);
        }
    }

    static Map<String, Long> readings() {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Map<String, Long> all = new TreeMap<>(Map.of("commits", commits.sum(), "runs", runs.sum()));
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            String name = thread.getName().replaceAll("hawser-|-?\\d", "").replace("client", "loop");
            all.merge(name + "_us", threads.getThreadCpuTime(thread.threadId()), Long::sum);
            all.merge(name + "_KB", threads.getThreadAllocatedBytes(thread.threadId()), Long::sum);
        }
        all.put("all_us", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
        all.put("all_KB", threads.getTotalThreadAllocatedBytes());
        for (TransactionStage stage : TransactionStage.values()) {
            all.put("~" + stage.name().toLowerCase(Locale.ROOT), stages.get(stage.ordinal()));
        }
        return all;
    }

    record Answer(long dueNanos, byte[] packet) {}

    static void serve(Socket socket, long delayNanos) throws Exception {
        socket.setTcpNoDelay(true);
        var answers = new LinkedBlockingQueue<Answer>();
        var link = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
        start("gateway", () -> {
            while (true) {
                // Like a log, it answers in batches.
                LockSupport.parkNanos(Math.max(delayNanos / 4, 100_000));
                while (!answers.isEmpty() && answers.peek().dueNanos - delayNanos / 8 < System.nanoTime()) {
                    write(link, answers.take().packet);
                }
                link.flush();
            }
        });
        var input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
        input.skipNBytes(dev.hawser.net.channel.Preamble.CLIENT.toBuffer().readableBytes());
        long time = 100;
        for (int shares = 0; ; ) {
            byte[] packet = new byte[input.readInt()];
            input.readFully(packet);
            long dueNanos = System.nanoTime() + delayNanos;
            var out = new ByteWriter(packet.length);
            Map<Integer, ByteWriter> entries = new HashMap<>();
            long probe = 0;
            for (var in = new ByteReader(packet); in.hasMore(); ) {
                ToGateway message = ToGateway.read(in);
                if (message instanceof ToGateway.Submit submit) {
                    Attempt attempt = submit.attempt();
                    new ToProcess.Committed(attempt.id(), attempt.number(), ++time).write(out);
                    for (Part part : attempt.parts()) {
                        var changes = new ByteWriter(300);
                        part.writes().forEach(write -> asChange(write).write(changes));
                        if (changes.size() > 0) {
                            new LogEntry(time, attempt.id(), changes.toSlice())
                                    .write(entries.computeIfAbsent(part.share(), share -> new ByteWriter(350)));
                        }
                    }
                } else if (message instanceof ToGateway.Hello) {
                    new ToProcess.Welcome(77, 0, time, List.of()).write(out);
                } else if (message instanceof ToGateway.Probe asked) {
                    probe = asked.number();
                    new ToProcess.Pulse(probe, time, List.of()).write(out);
                } else if (message instanceof ToGateway.Open open) {
                    List<Integer> ids = java.util.stream.IntStream.rangeClosed(shares + 1, shares += open.names().size()).boxed().toList();
                    new ToProcess.Opened(open.request(), ids).write(out);
                    ids.forEach(id -> new ToProcess.FramePart(new Section(id, Section.Kind.FRESH_COPY, Slice.of(new byte[0]))).write(out));
                }
            }
            entries.forEach((id, bytes) -> new ToProcess.FramePart(new Section(id, Section.Kind.ENTRIES, bytes.toSlice())).write(out));
            new ToProcess.FrameEnd(time, probe).write(out);
            if (delayNanos > 0) {
                answers.add(new Answer(dueNanos, out.toArray()));
            } else {
                write(link, out.toArray());
                link.flush();
            }
        }
    }

    static Write asChange(Write write) {
        return write instanceof Write.Replace blind ? new Change.Put(blind.key(), Fields.merge(Fields.NONE, blind.fields())) : write;
    }

    static void write(DataOutputStream link, byte[] packet) throws IOException {
        link.writeInt(packet.length);
        link.write(packet);
    }

    interface Task {
        void run() throws Exception;
    }

    static void start(String name, Task task) {
        Thread.ofPlatform().name(name).start(() -> {
            try {
                task.run();
            } catch (Exception failure) {
                throw new IllegalStateException(failure);
            }
        });
    }
}
