import dev.hawser.*;
import dev.hawser.bench.workload.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** The data and the ordinary calls of peak, from one process: ADDRESS load|run YARDS RATE SECONDS. It puts the full port on a store with few cores. */
public class PortLoad {
    public static void main(String[] args) throws Exception {
        int yards = Integer.parseInt(args[2]);
        Hawser hawser = Hawser.connect(args[0]);
        var all = new Holdings[yards];
        java.util.stream.IntStream.range(0, yards).parallel().forEach(y -> all[y] = Holdings.of(hawser.create("yard/" + y)));
        if (args[1].equals("load")) {
            var room = new Semaphore(8);
            for (int y = 0; y < yards; y++) for (int from = 0; from < 7000; from += 1000) {
                int yard = y, first = from;
                room.acquire();
                hawser.runAsync(tx -> {
                    for (int s = first; s < first + 1000; s++) {
                        boolean full = s * 11 % 14 < 11;
                        int place = Slot.place(yard, s);
                        all[yard].slots().put(tx, s, Slot.ofSize(32, full ? place : -1));
                        if (full) all[yard].containers().put(tx, place, Container.ofSize(256, place));
                    }
                }).whenComplete((r, e) -> room.release());
            }
            room.acquire(8);
            System.exit(0);
        }
        int rate = Integer.parseInt(args[3]);
        var room = new Semaphore(3000);
        var done = new AtomicLong();
        long start = System.nanoTime(), sent = 0, last = 0;
        for (int second = 1; second <= Integer.parseInt(args[4]); Thread.sleep(1)) {
            long now = System.nanoTime() - start, due = now / 1000 * rate / 1_000_000;
            for (sent = Math.max(sent, due - rate); sent < due && room.tryAcquire(); sent++)
                hawser.runAsync(tx -> call(tx, all)).whenComplete((r, e) -> { room.release(); if (e == null) done.incrementAndGet(); });
            if (now > second * 1_000_000_000L) { System.out.println(second++ + " " + (done.get() - last) + " " + done.get()); last = done.get(); }
        }
        System.exit(0);
    }

    static int slot(Random r) { return 10 * r.nextInt(700) + (r.nextBoolean() ? 0 : r.nextInt(1, 10)); }

    static void call(Transaction tx, Holdings[] all) {
        Random r = ThreadLocalRandom.current();
        int y = r.nextInt(8) < 3 ? 5 * r.nextInt(all.length / 5) : r.nextInt(all.length), kind = r.nextInt(60);
        int z = kind < 46 ? y : (y + r.nextInt(1, 4)) % all.length;
        while (true) {
            int a = slot(r), b = slot(r);
            Slot one = all[y].slots().require(tx.unchecked(), a);
            if (kind < 31) {
                if (one.isEmpty()) continue;
                all[y].containers().put(tx, one.container(), all[y].containers().require(tx, one.container()).withNewStatus(r.nextInt(1 << 20)));
                return;
            }
            Slot other = all[z].slots().require(tx.unchecked(), b);
            if (one.isEmpty() == other.isEmpty()) continue;
            if (one.isEmpty()) move(tx, all, z, b, y, a); else move(tx, all, y, a, z, b);
            return;
        }
    }

    static void move(Transaction tx, Holdings[] all, int y, int a, int z, int b) {
        Slot from = all[y].slots().require(tx, a), to = all[z].slots().require(tx, b);
        Container container = all[y].containers().require(tx, from.container());
        all[y].slots().put(tx, a, from.holding(-1));
        all[z].slots().put(tx, b, to.holding(from.container()));
        if (y != z) all[y].containers().delete(tx, from.container());
        all[z].containers().put(tx, from.container(), container.movedTo(Slot.place(z, b), 77));
    }
}
