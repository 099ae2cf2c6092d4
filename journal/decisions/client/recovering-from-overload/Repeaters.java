import dev.hawser.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Offers 25,000 calls a second for 10 s. Then 20,000 callers each keep one call going, and wait a random time after a refusal, 300 ms on
 * average. It prints each second's commits and refusals. Give it the address of a slow server, which carries about half of that.
 */
public class Repeaters {
    static final AtomicInteger KEYS = new AtomicInteger(), COMMITTED = new AtomicInteger(), FAILED = new AtomicInteger();
    static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor();

    public static void main(String[] arguments) throws Exception {
        Hawser hawser = Hawser.connect(arguments[0]);
        SharedMap<Integer, Integer> map = hawser.create("repeaters").map("map", Integer.class, Integer.class);
        Future<?> overload = TIMER.scheduleAtFixedRate(() -> call(hawser, map, false), 0, 40, TimeUnit.MICROSECONDS);
        for (int second = 0; second < 32; second++) {
            if (second == 10) {
                overload.cancel(false);
                System.out.print("| ");
                for (int caller = 0; caller < 20_000; caller++) {
                    call(hawser, map, true);
                }
            }
            Thread.sleep(1_000);
            System.out.print(COMMITTED.getAndSet(0) + "/" + FAILED.getAndSet(0) + " ");
        }
        System.out.println();
        System.exit(0);
    }

    static void call(Hawser hawser, SharedMap<Integer, Integer> map, boolean repeats) {
        int number = KEYS.incrementAndGet();
        hawser.runAsync(tx -> map.put(tx, number % 100_000, number)).thenAccept(outcome -> {
            boolean hasCommitted = outcome instanceof Outcome.Committed;
            (hasCommitted ? COMMITTED : FAILED).incrementAndGet();
            if (repeats) {
                long millis = hasCommitted ? 0 : (long) (300 * ThreadLocalRandom.current().nextExponential());
                TIMER.schedule(() -> call(hawser, map, true), millis, TimeUnit.MILLISECONDS);
            }
        });
    }
}
