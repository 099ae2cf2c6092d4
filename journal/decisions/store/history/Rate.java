import dev.hawser.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/** Rate ADDRESSES: patches objects of 1 KB as fast as it can, 100 in a commit, and then counts the patches in the feed. */
public class Rate {
    public record Plan(int step, String pad) {}

    public static void main(String[] a) throws Exception {
        Hawser h = Hawser.connect(a[0]);
        var plans = h.create("plans").map("m", Plan.class);
        h.run(tx -> { for (int k = 0; k < 1600; k++) plans.overwrite(tx, "k" + k, new Plan(0, "x".repeat(1000))); });
        Feed feed = h.feed("billing", "plans", Feed.Start.NOW);
        var done = new AtomicLong();
        long end = System.nanoTime() + 15_000_000_000L;
        var writers = IntStream.range(0, 16).mapToObj(w -> new Thread(() -> {
            while (System.nanoTime() < end) {
                if (!(h.runAsync(tx -> { for (int k = 0; k < 100; k++) plans.update(tx, "k" + (100 * w + k), Update.set("step", done.intValue() + 1)); }).join() instanceof Outcome.Committed)) continue;
                done.addAndGet(100);
            }
        })).toList();
        writers.forEach(Thread::start);
        for (long s = 0, last = 0; s < 5; s++, last = done.get()) { Thread.sleep(3000); System.out.println((done.get() - last) / 3 + " patches/s"); }
        for (Thread writer : writers) writer.join();
        long got = 0;
        while (got < done.get()) for (FeedCommit commit : feed.next().commits()) got += commit.changes().size();
        System.out.println("The feed has " + got + " of " + done);
        System.exit(0);
    }
}
