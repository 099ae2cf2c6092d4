import dev.hawser.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/** Loads 2 million containers, times lookups, and makes moves: Trial ADDRESS load|time|moves|mix [COUNT]. */
public class Trial {
    public record Box(String number, String vessel, int weightKg) {}

    static final int SHARES = 380;
    static final int EACH = 5_264;

    static Box box(int share, int slot) {
        int n = share * EACH + slot;
        return new Box("MSKU" + (1_000_000 + n), "V" + n % 506, 21_000);
    }

    public static void main(String[] args) throws Exception {
        try (Hawser hawser = Hawser.connect(args[0])) {
            List<SharedMap<String, Box>> slots = new ArrayList<>();
            for (int s = 0; s < SHARES; s++) {
                if (args[1].equals("load")) hawser.create("yard/" + s).close();
                slots.add(hawser.remote("yard/" + s).map("slots", Box.class));
            }
            var random = new Random(1);
            switch (args[1]) {
                case "load" -> time("load a share", SHARES, s -> run(hawser, tx -> {
                    for (int i = 0; i < EACH; i++) slots.get(s).overwrite(tx, "r" + i, box(s, i));
                }));
                case "time" -> {
                    time("fetch a key", 4000, i -> hawser.fetch(now -> slots.get(i % SHARES).get(now, "r" + i)));
                    time("fetch 100 backwards", 2000, i -> hawser.fetch(now -> slots.get(i % SHARES).scanBackwards(now, null, null, 100)));
                    time("fetch a share", 100, i -> hawser.fetch(now -> slots.get(i).size(now)));
                    time("open a share", 100, i -> hawser.open("yard/" + i).close());
                    time("read and rewrite", 2000, i -> run(hawser, tx -> {
                        Box old = slots.get(i % SHARES).get(tx, "r" + i);
                        if (old != null) slots.get(i % SHARES).put(tx, "r" + i, new Box(old.number(), old.vessel(), old.weightKg() + 1));
                    }));
                    time("find a number", 4000, i -> expect(1, hawser.find("number", box(i % SHARES, i).number()).size()));
                    time("find a vessel", 100, i -> expect(3954, hawser.find("vessel", "V" + i).size()));
                }
                case "mix" -> {
                    // The port's mix, on open shares. Half of the commits change a container, a quarter also two places, and a quarter
                    // also take it to another share.
                    List<Share> open = hawser.open(java.util.stream.IntStream.range(0, SHARES).mapToObj(s -> "yard/" + s).toList());
                    var boxes = open.stream().map(share -> share.map("slots", Box.class)).toList();
                    var places = open.stream().map(share -> share.map("places", Integer.class, Integer.class)).toList();
                    int count = Integer.parseInt(args[2]);
                    var room = new Semaphore(3000);
                    var failed = new AtomicInteger();
                    long start = System.nanoTime();
                    for (int n = 0; n < count; n++) {
                        int home = ThreadLocalRandom.current().nextInt(SHARES), i = ThreadLocalRandom.current().nextInt(EACH), kind = n % 4;
                        room.acquire();
                        hawser.runAsync(tx -> {
                            String[] keys = {"r" + i, "m" + i};
                            int at = boxes.get(home).containsKey(tx.unchecked(), keys[0]) ? 0 : 1, to = kind == 3 ? 1 - at : at;
                            Box old = boxes.get(home ^ at).require(tx, keys[at]);
                            if (to != at) boxes.get(home ^ at).delete(tx, keys[at]);
                            boxes.get(home ^ to).put(tx, keys[to], new Box(old.number(), old.vessel(), old.weightKg() + 1));
                            if (kind >= 2) {
                                places.get(home ^ at).put(tx, i % 1_000, old.weightKg() + i);
                                places.get(home ^ to).put(tx, 1_000 + i % 1_000, old.weightKg() + i);
                            }
                        }).whenComplete((outcome, thrown) -> {
                            if (!(outcome instanceof Outcome.Committed)) failed.incrementAndGet();
                            room.release();
                        });
                    }
                    room.acquire(3000);
                    System.out.printf("%.0f commits/s, %d failed%n", count * 1e9 / (System.nanoTime() - start), failed.get());
                }
                default -> {
                    // Each commit moves a container to another share, blindly, and a later one moves it back.
                    int count = Integer.parseInt(args[2]);
                    List<Integer> pairs = new ArrayList<>();
                    for (int i = 0; i < SHARES / 2 * EACH; i++) pairs.add(i);
                    Collections.shuffle(pairs, random);
                    var room = new Semaphore(3000);
                    var failed = new AtomicInteger();
                    long start = System.nanoTime();
                    for (int back = 0; back < 2; back++) {
                        for (int pair : pairs.subList(0, count / 2)) {
                            int s = pair / EACH * 2, i = pair % EACH, from = s + back, to = s + 1 - back;
                            String[] keys = {"r" + i, "m" + i};
                            int b = back;
                            room.acquire();
                            hawser.runAsync(tx -> {
                                slots.get(from).delete(tx, keys[b]);
                                slots.get(to).overwrite(tx, keys[1 - b], box(s, i));
                            }).whenComplete((outcome, thrown) -> {
                                if (!(outcome instanceof Outcome.Committed)) failed.incrementAndGet();
                                room.release();
                            });
                        }
                        room.acquire(3000);
                        room.release(3000);
                    }
                    System.out.printf("%.0f moves/s, %d failed%n", count * 1e9 / (System.nanoTime() - start), failed.get());
                }
            }
        }
    }

    static void expect(int wanted, int found) {
        if (wanted != found) throw new AssertionError(found + " and not " + wanted);
    }

    static void run(Hawser hawser, Consumer<Transaction> body) {
        try {
            hawser.run(body);
        } catch (OutcomeUnknownException e) {
            throw new AssertionError(e);
        }
    }

    static void time(String what, int count, IntConsumer step) {
        long[] nanos = new long[count];
        for (int i = 0; i < count; i++) {
            long start = System.nanoTime();
            step.accept(i);
            nanos[i] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        System.out.printf("%s: p50 %.2f ms, p99 %.2f%n", what, nanos[count / 2] / 1e6, nanos[count * 99 / 100] / 1e6);
    }
}
