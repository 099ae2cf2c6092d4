import dev.hawser.Hawser;
import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Times how long gateways take to copy 400 shares of 0.4 MB, and what that does to 3,000 commits a second at another gateway. */
public class CopyTime {
    public static void main(String[] arguments) throws Exception {
        var plan = ClusterPlan.servers(3).gateways(4).firstPort(4400).setting("memory", "1500m");
        try (var cluster = LocalCluster.start(plan)) {
            String[] gateways = cluster.addresses().split(",");
            List<String> names = IntStream.range(0, 400).mapToObj(i -> "yard/" + i).toList();
            try (Hawser loader = Hawser.builder(gateways[0]).deadline(Duration.ofMinutes(1)).connect()) {
                for (String name : names) {
                    try (Share share = loader.create(name)) {
                        var map = share.map("c", Integer.class, String.class);
                        loader.run(tx -> IntStream.range(0, 1_500).forEach(key -> map.overwrite(tx, key, "x".repeat(250))));
                    }
                }
            }
            Hawser writer = Hawser.builder(gateways[0]).connect();
            var busy = writer.create("busy").map("c", Integer.class, String.class);
            Queue<Long> waits = new ConcurrentLinkedQueue<>();
            var load = new Thread(() -> {
                long start = System.nanoTime();
                for (int i = 0; ; i++) {
                    long due = start + i * 333_333L;
                    LockSupport.parkNanos(due - System.nanoTime());
                    int key = i % 10_000;
                    writer.runAsync(tx -> busy.overwrite(tx, key, "y".repeat(250)))
                            .thenRun(() -> waits.add((System.nanoTime() - due) / 1_000_000));
                }
            });
            load.setDaemon(true);
            load.start();
            Thread.sleep(15_000);
            for (int gateway = 1; gateway < 4; gateway++) {
                waits.clear();
                Thread.sleep(3_000);
                String before = drain(waits);
                try (Hawser reader = Hawser.builder(gateways[gateway]).deadline(Duration.ofMinutes(2)).connectTimeout(Duration.ofMinutes(2)).connect()) {
                    long start = System.nanoTime();
                    List<CompletableFuture<Share>> opens = new ArrayList<>();
                    names.forEach(name -> opens.add(reader.openAsync(name, Range.of("none"))));
                    opens.forEach(CompletableFuture::join);
                    System.out.printf("%.1f s; commits before %s, meanwhile %s%n", (System.nanoTime() - start) / 1e9, before, drain(waits));
                }
            }
        }
        System.exit(0);
    }

    private static String drain(Queue<Long> waits) {
        long[] sorted = waits.stream().mapToLong(Long::longValue).sorted().toArray();
        return "p50 %d ms, p99 %d".formatted(sorted[sorted.length / 2], sorted[sorted.length * 99 / 100]);
    }
}
