import dev.hawser.replication.harness.Storm;
import dev.hawser.simulation.Simulation;
import dev.hawser.simulation.Verdict;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/**
 * Runs plain seeds, harsh seeds and storms in one JVM, so that their code is compiled once, until it is killed.
 *
 * <p>Its arguments are the first seed, a file that holds the number of threads, and the proportions as a word of p, h and s, such as
 * {@code ppphhsss}. The file is read every ten seconds.
 */
public class Runner {
    /** The kinds of {@code StormTest}. A storm's kind is its seed modulo seven. */
    static final List<LongFunction<Storm>> STORMS = List.of(
            Storm::new,
            seed -> new Storm(seed).focused(),
            seed -> new Storm(seed).withKeepAliveLoops(),
            seed -> new Storm(seed).withTwins(),
            seed -> new Storm(seed).focused().withTwins(),
            seed -> new Storm(seed).focused().withPlannedRestarts(),
            seed -> new Storm(seed).withTwins().withPlannedRestarts());

    static final Map<String, Long> STARTED_NANOS = new ConcurrentSkipListMap<>();

    static final class Series {
        final String name;
        final LongConsumer play;
        final AtomicLong next;
        final AtomicLong done = new AtomicLong();
        final AtomicLong failed = new AtomicLong();
        final AtomicLong cpuNanos = new AtomicLong();

        Series(String name, long first, LongConsumer play) {
            this.name = name;
            this.play = play;
            next = new AtomicLong(first);
        }

        void playNext() {
            long seed = next.getAndIncrement();
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            STARTED_NANOS.put(name + " " + seed, System.nanoTime());
            try {
                play.accept(seed);
            } catch (RuntimeException | Error failure) {
                failed.incrementAndGet();
                System.out.println("FAILED " + name + " " + seed + ": " + failure.toString().replace('\n', ' '));
            }
            STARTED_NANOS.remove(name + " " + seed);
            cpuNanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
            done.incrementAndGet();
        }

        @Override
        public String toString() {
            return "%s %s failed %s cpu %.0f".formatted(name, done, failed, cpuNanos.get() / 1e9);
        }
    }

    static void simulate(long seed) {
        Verdict verdict = Simulation.run(seed);
        if (!verdict.passed()) {
            throw verdict.violation();
        }
    }

    public static void main(String[] arguments) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.dev.hawser", "off");
        System.setProperty("org.slf4j.simpleLogger.log.io.microraft", "off");
        long first = Long.parseLong(arguments[0]);
        String mix = arguments[2];
        List<Series> all = List.of(
                new Series("plain", first, Runner::simulate),
                new Series("harsh", Simulation.FIRST_HARSH_SEED + first, Runner::simulate),
                new Series("storm", first, seed -> STORMS.get((int) (seed % STORMS.size())).apply(seed).run()));
        var turn = new AtomicLong();
        var threads = new AtomicLong();
        for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
            int number = i;
            new Thread(() -> {
                while (true) {
                    while (number >= threads.get()) {
                        LockSupport.parkNanos(1_000_000_000);
                    }
                    all.get("phs".indexOf(mix.charAt((int) (turn.getAndIncrement() % mix.length())))).playNext();
                }
            }).start();
        }
        for (long start = System.nanoTime(); ; ) {
            threads.set(Long.parseLong("0" + Files.readString(Path.of(arguments[1])).trim()));
            Thread.sleep(10_000);
            long now = System.nanoTime();
            // A run that never ends would otherwise be neither counted nor reported.
            List<String> slow = STARTED_NANOS.entrySet().stream()
                    .filter(run -> now - run.getValue() > 180e9)
                    .map(Map.Entry::getKey)
                    .toList();
            long cpuSeconds = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds();
            System.out.println("after %.0f s: %s | %s | %s | process %d | slow %s"
                    .formatted((now - start) / 1e9, all.get(0), all.get(1), all.get(2), cpuSeconds, slow));
        }
    }
}
