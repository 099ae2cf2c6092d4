import dev.hawser.Hawser;
import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Opens ranges of a share of 550,000 objects, and watches them. Takes the server's address and its process id. */
public final class Trial {
    private static final int OBJECTS = 550_000;
    private static final int WATCHERS = 10;
    private static final AtomicLong BYTES = new AtomicLong();
    private static final ExecutorService PUMPS = Executors.newCachedThreadPool();

    public record Box(String number, String vessel, int weightKg) {}

    public static void main(String[] args) throws Exception {
        ProcessHandle server = ProcessHandle.of(Long.parseLong(args[1])).orElseThrow();
        String proxy = counting(args[0]);
        try (Hawser office = Hawser.connect(args[0]); Hawser console = Hawser.connect(proxy)) {
            SharedMap<Integer, Box> slots = office.create("yard").map("slots", Integer.class, Box.class);
            for (int from = 0; from < OBJECTS; from += 5_000) {
                int first = from;
                office.run(tx -> IntStream.range(first, first + 5_000).forEach(key -> slots.overwrite(tx, key, box(key))));
            }
            for (int round = 0; round < 6; round++) {
                for (int size : List.of(OBJECTS, 50_000, 1_000)) {
                    long bytes = BYTES.get();
                    long start = System.nanoTime();
                    open(console, size).close();
                    System.out.printf("open %d: %.1f ms, %d KB%n", size, (System.nanoTime() - start) / 1e6, (BYTES.get() - bytes) / 1000);
                }
            }
            for (int round = 0; round < 8; round++) {
                watch(proxy, round % 2 == 0 ? OBJECTS : 1_000, office, slots, server);
            }
        }
        System.exit(0);
    }

    private static void watch(String address, int size, Hawser office, SharedMap<Integer, Box> slots, ProcessHandle server) throws Exception {
        List<Hawser> watchers = IntStream.range(0, WATCHERS).mapToObj(i -> Hawser.connect(address)).toList();
        watchers.forEach(watcher -> open(watcher, size));
        long bytes = BYTES.get();
        long millis = server.info().totalCpuDuration().orElseThrow().toMillis();
        var random = new Random();
        for (int batch = 0; batch < 200; batch++) {
            List<CompletableFuture<?>> commits = new ArrayList<>();
            random.ints(200, 0, OBJECTS).forEach(key -> commits.add(office.runAsync(tx -> slots.overwrite(tx, key, box(random.nextInt(OBJECTS))))));
            commits.forEach(CompletableFuture::join);
        }
        Thread.sleep(1_000);
        System.out.printf("watch %d: server %d ms, %d KB%n", size, server.info().totalCpuDuration().orElseThrow().toMillis() - millis, (BYTES.get() - bytes) / 1000);
        for (Hawser watcher : watchers) {
            if (!slots.scan(watcher.snapshot(), 300_000, 301_000, 1_000).equals(slots.scan(office.snapshot(), 300_000, 301_000, 1_000))) {
                throw new AssertionError("A watcher differs from the writer.");
            }
            watcher.close();
        }
    }

    private static Share open(Hawser hawser, int size) {
        return size == OBJECTS ? hawser.open("yard") : hawser.open("yard", Range.of("slots", 300_000, 300_000 + size));
    }

    private static Box box(int number) {
        return new Box("MSKU%07d".formatted(number), "V" + number % 40, 2_000 + number % 28_000);
    }

    /** Starts a proxy that counts what the server sends, and returns its address. */
    private static String counting(String server) throws IOException {
        var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        PUMPS.submit(() -> {
            while (true) {
                Socket near = listener.accept();
                var far = new Socket(server.split(":")[0], Integer.parseInt(server.split(":")[1]));
                near.setTcpNoDelay(true);
                far.setTcpNoDelay(true);
                PUMPS.submit(() -> {
                    try (far) {
                        return near.getInputStream().transferTo(far.getOutputStream());
                    }
                });
                PUMPS.submit(() -> {
                    byte[] buffer = new byte[1 << 16];
                    for (int count; (count = far.getInputStream().read(buffer)) > 0; ) {
                        BYTES.addAndGet(count);
                        near.getOutputStream().write(buffer, 0, count);
                    }
                    return null;
                });
            }
        });
        return "127.0.0.1:" + listener.getLocalPort();
    }
}
