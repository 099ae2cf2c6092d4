import dev.hawser.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/** Bursts ADDRESSES OBJECTS KIND...: makes much history in "plans" while a bystander commits in "yard/1", and counts what the feed has of those. */
public class Bursts {
    public record Plan(int step, String pad) {}

    public static void main(String[] a) throws Exception {
        Hawser h = Hawser.connect(a[0]), other = Hawser.connect(a[0]);
        int objects = Integer.parseInt(a[1]);
        var slow = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(25));
        Share share = h.create("plans");
        var plans = share.map("m", Plan.class);
        var list = share.list("l", String.class);
        var moves = other.create("yard/1").counter("moves");
        Feed feed = other.feed("billing", "yard/*");
        long got = 0;
        for (String kind : List.of(a).subList(2, a.length)) {
            if (kind.equals("patch")) h.run(tx -> plans.overwrite(tx, "p", new Plan(0, "x".repeat(900_000))));
            if (kind.equals("delete") || kind.equals("overwrite"))
                IntStream.range(0, objects / 20).forEach(i -> h.runAsync(slow, tx -> { for (int k = 0; k < 20; k++) plans.overwrite(tx, "k" + (20 * i + k), new Plan(0, "x".repeat(100_000))); }).join());
            if (kind.equals("list"))
                IntStream.range(0, 50).forEach(i -> h.runAsync(slow, tx -> { for (int k = 0; k < 2000; k++) list.append(tx, "i" + (2000 * i + k), ""); }).join());
            var done = new AtomicBoolean();
            var worst = new AtomicLong();
            var failed = new ConcurrentLinkedQueue<Exception>();
            var bystander = new Thread(() -> {
                do {
                    long start = System.nanoTime();
                    try { other.run(tx -> moves.add(tx, 1)); } catch (Exception e) { failed.add(e); }
                    worst.accumulateAndGet(System.nanoTime() - start, Math::max);
                    java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
                } while (!done.get());
            });
            bystander.start();
            long start = System.nanoTime();
            int calls = switch (kind) { case "patch" -> 1000; case "list" -> 30; case "huge" -> 6; default -> 1; };
            var outcomes = new TreeMap<String, Integer>();
            IntStream.range(0, calls).mapToObj(i -> {
                var call = h.runAsync(slow, tx -> {
                    switch (kind) {
                        case "patch" -> plans.update(tx, "p", Update.set("step", i));
                        case "delete" -> { for (int k = 0; k < objects; k++) plans.delete(tx, "k" + k); }
                        case "overwrite" -> { for (int k = 0; k < objects; k++) plans.overwrite(tx, "k" + k, new Plan(1, "")); }
                        case "list" -> { for (int k = 1; k < 500; k++) list.moveAfter(tx, "i" + (500 * i + k), "i60000"); }
                        default -> { for (int k = 0; k < 310; k++) plans.overwrite(tx, "k" + k, new Plan(i, "y".repeat(100_000))); }
                    }
                });
                if (!kind.equals("patch")) call.join();
                return call;
            }).toList().forEach(call -> outcomes.merge(call.join() instanceof Outcome.Committed ? "committed" : call.join().toString().replaceAll("id=[^,]*, |[0-9]", ""), 1, Integer::sum));
            long took = System.nanoTime() - start;
            Thread.sleep(1000);
            done.set(true);
            bystander.join();
            int gaps = 0;
            for (boolean caughtUp = false; !caughtUp; ) try {
                FeedBatch batch = feed.next();
                got += batch.commits().size();
                caughtUp = got == moves.get(other.snapshot()) || System.nanoTime() - start - took > 25e9;
            } catch (NotRetainedException e) { gaps++; feed.seek(e.oldestPosition()); } catch (UnavailableException e) { System.out.println(e); }
            System.out.printf("%s: %s in %d ms. Feed: %d of %d, %d gaps. Bystander: at worst %d ms, %d failed %s%n",
                    kind, outcomes, took / 1_000_000, got, moves.get(other.snapshot()), gaps, worst.get() / 1_000_000, failed.size(), failed.stream().limit(1).toList());
            got = moves.get(other.snapshot());
        }
        System.exit(0);
    }
}
