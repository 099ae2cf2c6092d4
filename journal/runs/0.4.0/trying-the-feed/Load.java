import dev.hawser.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;

/** Writes until the file "stop" exists, and prints what each call read and wrote. Arguments: addresses, name, threads, padding, huge MB. */
public class Load {
    public record Box(String by, String pad) {}
    static Hawser h;
    static boolean on() { return !Files.exists(Path.of("stop")); }
    static String by(Box b) { return b == null ? "-" : b.by; }

    static void call(String label, BiConsumer<Transaction, List<String>> body) {
        List<String> seen = new ArrayList<>();
        String outcome;
        try {
            outcome = h.tryTransact(TransactionOptions.labelled(label), tx -> { seen.clear(); body.accept(tx, seen); return null; }).getClass().getSimpleName();
        } catch (RuntimeException e) { outcome = e.getClass().getSimpleName(); }
        System.out.println(label + " " + outcome + " " + String.join(" ", seen));
        if (!outcome.equals("Committed")) pause(100);
    }

    static void put(Transaction tx, List<String> seen, Share s, String key, Box box) {
        var map = s.map("m", Box.class);
        Box old = map.get(tx, key);
        if (box == null) map.delete(tx, key); else map.put(tx, key, box);
        if (old != null || box != null) seen.add(s.name() + "|" + key + "|" + by(old) + "|" + by(box));
    }

    static void pause(long ms) { java.util.concurrent.locks.LockSupport.parkNanos(ms * 1_000_000); }

    public static void main(String[] a) throws Exception {
        h = Hawser.connect(a[0]);
        List<Share> shares = h.create(List.of("yard/1", "yard/2", "yard/3", "yard/4", "yard/5", "yard/6", "secret/1"));
        String pad = "x".repeat(Integer.parseInt(a[3]));
        int huge = Integer.parseInt(a[4]);
        List<Thread> all = new ArrayList<>();
        for (int t = 0; t < Integer.parseInt(a[2]); t++) {
            int me = t;
            all.add(new Thread(() -> {
                var r = new Random();
                for (int n = 0; on(); n++) {
                    String label = a[1] + me + "." + n;
                    if (me == 0) {
                        try (Share brief = h.create("yard/brief")) {
                            call(label, (tx, seen) -> { put(tx, seen, brief, "k", new Box(label, pad)); put(tx, seen, shares.get(r.nextInt(7)), "b", new Box(label, pad)); });
                            pause(r.nextInt(400));
                            h.delete("yard/brief");
                        } catch (RuntimeException e) { pause(200); }
                    } else if (me == 1 && huge > 0) {
                        String big = ("" + (char) ('a' + n % 26)).repeat(100_000);
                        call(label, (tx, seen) -> { for (int i = 0; i < huge * 10; i++) put(tx, seen, shares.get(i % 7), "big" + i, new Box(label, big)); });
                        pause(5000);
                    } else {
                        call(label, (tx, seen) -> {
                            int first = r.nextInt(7), count = 1 + r.nextInt(3);
                            for (int i = 0; i < count; i++) {
                                Share s = shares.get((first + i * 2) % 7);
                                put(tx, seen, s, "k" + r.nextInt(100), r.nextInt(5) == 0 ? null : new Box(label, pad));
                                if (r.nextBoolean()) { int d = 1 + r.nextInt(9); s.counter("c").add(tx, d); seen.add(s.name() + "||+|" + d); }
                                if (r.nextInt(20) == 0) { s.queue("q", Box.class).append(tx, new Box(label, "")); }
                                else if (r.nextInt(20) == 0) s.queue("q", Box.class).poll(tx);
                            }
                        });
                        pause(5);
                    }
                }
            }));
        }
        all.forEach(Thread::start);
        for (Thread t : all) t.join();
        System.exit(0);
    }
}
