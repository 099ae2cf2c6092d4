import dev.hawser.*;
import java.nio.file.*;
import java.util.stream.*;

/** Patches one large object many times at once, and then keeps its feed through a recovery, which the file "recovered" announces. */
public class Edges {
    public record Plan(int step, String pad) {}

    static void read(Feed feed) {
        int commits = 0;
        for (int quiet = 0; quiet < 3; ) try {
            int count = feed.next().commits().size();
            commits += count;
            quiet = count == 0 ? quiet + 1 : 0;
        } catch (NotRetainedException e) {
            System.out.println(e.getMessage());
            feed.seek(e.oldestPosition());
        } catch (UnavailableException e) { System.out.println(e); }
        System.out.println(commits + " commits, through " + feed.position());
    }

    public static void main(String[] a) throws Exception {
        Hawser h = Hawser.connect(a[0]);
        var plans = h.create("plans").map("m", Plan.class);
        var moves = h.create("yard/1").counter("moves");
        Feed feed = h.feed("billing", "yard/*");
        h.run(tx -> plans.put(tx, "p", new Plan(0, "x".repeat(900_000))));
        IntStream.range(0, 1000).mapToObj(i -> h.runAsync(tx -> { if (i % 2 == 0) plans.update(tx, "p", Update.set("step", i)); else moves.add(tx, 1); }))
                .toList().forEach(call -> call.join());
        System.out.println(moves.get(h.snapshot()) + " moves");
        read(feed);
        Files.createFile(Path.of("waiting"));
        while (!Files.exists(Path.of("recovered"))) Thread.sleep(100);
        read(feed);
        try { h.feed("billing", "yard/*").seek(feed.position()); System.out.println("resumed"); } catch (IllegalArgumentException e) { System.out.println(e); }
        System.exit(0);
    }
}
