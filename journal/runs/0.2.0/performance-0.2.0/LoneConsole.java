import dev.hawser.Hawser;
import dev.hawser.bench.workload.Container;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A hot console that watches and browses, alone in its JVM. Arguments: a gateway's address, then seconds to wait and to measure. */
public class LoneConsole {
    public static void main(String[] args) throws Exception {
        try (Hawser hawser = Hawser.connect(args[0])) {
            var shares = hawser.open(List.of("yard/0", "yard/1", "yard/2", "yard/3", "berth/0").stream()
                    .map(name -> "bench/peak-90-10/" + name)
                    .toList());
            hawser.watch(Runnable::run, (view, changes) -> {});
            var containers = shares.get(0).map("containers", Integer.class, Container.class);
            for (String seconds : List.of(args[1], args[2])) {
                Duration before = cpu();
                for (int second = 0; second < Integer.parseInt(seconds); second++) {
                    var view = hawser.snapshot();
                    ThreadLocalRandom.current().ints(200, 0, 5_500).forEach(number -> containers.get(view, number));
                    Thread.sleep(1_000);
                }
                System.out.printf("%.1f%% of a core; ", cpu().minus(before).toMillis() / 10.0 / Integer.parseInt(seconds));
            }
            System.gc();
            long liveBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
            System.out.println((liveBytes >> 20) + " MB live, age " + hawser.snapshot().age());
        }
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
