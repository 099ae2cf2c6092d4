import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.Snapshot;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * A reader of 400 shares of 0.4 MB loses its gateway, while another process moves amounts between those shares. This times how long its view
 * stands still, and checks that the amounts add up in every snapshot. The argument is "kill" or "freeze".
 */
public class MoveTime {
    public static void main(String[] arguments) throws Exception {
        var plan = ClusterPlan.servers(3).gateways(3).firstPort(22400).setting("memory", "1500m");
        try (var cluster = LocalCluster.start(plan)) {
            String[] gateways = cluster.addresses().split(",");
            List<String> names = IntStream.range(0, 400).mapToObj(i -> "yard/" + i).toList();
            Hawser writer = Hawser.builder(gateways[0]).deadline(Duration.ofMinutes(1)).connect();
            List<Share> written = names.stream().map(writer::create).toList();
            for (Share share : written) {
                var map = share.map("c", Integer.class, String.class);
                writer.run(tx -> IntStream.range(0, 1_500).forEach(key -> map.overwrite(tx, key, "x".repeat(250))));
            }
            var load = new Thread(() -> {
                var random = new Random(1);
                var room = new Semaphore(200);
                while (true) {
                    LockSupport.parkNanos(1_000_000);
                    room.acquireUninterruptibly();
                    SharedCounter from = written.get(random.nextInt(200)).counter("n");
                    SharedCounter to = written.get(200 + random.nextInt(200)).counter("n");
                    long amount = 1 + random.nextInt(1_000);
                    writer.runAsync(tx -> {
                                from.add(tx, -amount);
                                to.add(tx, amount);
                            })
                            .whenComplete((outcome, failure) -> room.release());
                }
            });
            load.setDaemon(true);
            load.start();

            // The reader's other gateway must be cold.
            cluster.server(6).kill();
            Hawser reader = Hawser.builder(gateways[1] + "," + gateways[2]).deadline(Duration.ofMinutes(2)).connect();
            List<SharedCounter> counters = names.stream().map(reader::open).map(share -> share.counter("n")).toList();
            cluster.startAll();
            Thread.sleep(5_000);
            if (arguments[0].equals("kill")) {
                cluster.server(5).kill();
            } else {
                cluster.server(5).freeze();
            }
            long start = System.nanoTime();
            long changedAt = start;
            long longest = 0;
            long moved = 0;
            int wrong = 0;
            while (System.nanoTime() - start < 20e9) {
                Snapshot snapshot = reader.snapshot();
                long[] values = counters.stream().mapToLong(counter -> counter.get(snapshot)).toArray();
                long gained = java.util.Arrays.stream(values, 200, 400).sum();
                wrong += java.util.Arrays.stream(values).sum() != 0 || gained < moved ? 1 : 0;
                longest = Math.max(longest, System.nanoTime() - changedAt);
                changedAt = gained != moved ? System.nanoTime() : changedAt;
                moved = gained;
                Thread.sleep(10);
            }
            System.out.printf("The view stood for %.2f s, and %d snapshots were wrong.%n", longest / 1e9, wrong);
            cluster.server(5).kill();
        }
        System.exit(0);
    }
}
