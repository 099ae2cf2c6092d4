import dev.hawser.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** The parts of stalls.sh. Each runs in a process of its own, and prints lines that start with the time in milliseconds. */
public class Stalls {
    public record Box(String payload, long tally) {}

    static String address;

    static void say(String text) {
        System.out.println(System.currentTimeMillis() + " " + text);
    }

    static void fill(Hawser hawser, String share, String map, int from, int to, int bytes) {
        SharedMap<Integer, Box> boxes = hawser.create(share).map(map, Integer.class, Box.class);
        String payload = "x".repeat(bytes);
        Object outcome = hawser.runAsync(tx -> IntStream.range(from, to).forEach(key -> boxes.put(tx, key, new Box(payload, 1L << 40)))).join();
        if (!(outcome instanceof Outcome.Committed)) {
            say("failed: " + outcome);
        }
    }

    public static void main(String[] arguments) throws Exception {
        address = arguments[0];
        try (Hawser hawser = Hawser.connect(address)) {
            switch (arguments[1]) {
                case "probe" -> {
                    SharedCounter count = hawser.create("probe").counter("count");
                    while (true) {
                        long start = System.nanoTime();
                        hawser.runAsync(tx -> count.add(tx, 1)).join();
                        long millis = (System.nanoTime() - start) / 1_000_000;
                        if (millis > 40) {
                            say("  stall " + millis);
                        }
                        Thread.sleep(2);
                    }
                }
                case "large" -> {
                    for (int round = 0; round < 3; round++) {
                        say("240,000 objects of 100 B");
                        fill(hawser, "large", "boxes", round * 155_000, round * 155_000 + 240_000, 90);
                        Thread.sleep(1000);
                        say("32 objects of 1 MB");
                        fill(hawser, "heavy", "boxes", 0, 32, 1_000_000 + round);
                        Thread.sleep(1000);
                    }
                }
                case "steady" -> {
                    // This makes a checkpoint due every few seconds.
                    var boxes = hawser.create("steady").map("boxes", Integer.class, Box.class);
                    Thread.sleep(1000);
                    say("steady");
                    long end = System.currentTimeMillis() + 30_000;
                    for (int i = 0; System.currentTimeMillis() < end; i++) {
                        var box = new Box("x".repeat(100_000 + i % 2), i);
                        hawser.runAsync(tx -> boxes.put(tx, 1, box)).join();
                    }
                    say("ended");
                }
                case "open" -> {
                    say("opening");
                    hawser.open("large");
                    say("opened");
                }
                case "port" -> {
                    int first = Integer.parseInt(arguments[2]), commits = Integer.parseInt(arguments[3]);
                    List<SharedMap<Integer, Box>> maps = new ArrayList<>();
                    for (int share = first; share < first + 90; share++) {
                        fill(hawser, "yard/" + share, "containers", 0, 5_500, 250);
                        fill(hawser, "yard/" + share, "slots", 0, 7_000, 20);
                        maps.add(hawser.open("yard/" + share).map("containers", Integer.class, Box.class));
                    }
                    var room = new Semaphore(500);
                    for (int i = 0; i < commits; i++) {
                        room.acquire();
                        var random = ThreadLocalRandom.current();
                        SharedMap<Integer, Box> boxes = maps.get(random.nextInt(maps.size()));
                        int[] keys = {random.nextInt(5_500), random.nextInt(5_500)};
                        hawser.runAsync(tx -> {
                            for (int key : keys) {
                                Box box = boxes.get(tx, key);
                                boxes.put(tx, key, new Box(box.payload, box.tally + 1));
                            }
                        }).thenRun(room::release);
                    }
                    room.acquire(500);
                }
                default -> {
                    fill(hawser, "probe", "boxes", 0, 1, 10);
                    say("committed");
                }
            }
        }
    }
}
