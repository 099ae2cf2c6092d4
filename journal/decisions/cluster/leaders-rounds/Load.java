import dev.hawser.*;
import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * An open loop on small ports. A port is a ring of 40 shares in one group, with its own gateways. Each process opens four neighbours, and
 * some also a share of another port. A commit reads and rewrites an object of 256 bytes.
 *
 * <p>Arguments: ports, stores, gateways and processes and commits a second for each port, the percentage of processes that span, which
 * port they reach into ("next" or "first"), and the percentage of their commits that write there too.
 */
public class Load {
    static final int SHARES = 40, KEYS = 400;
    record Proc(int port, boolean spans, Hawser hawser, List<SharedMap<Integer, byte[]>> maps) {}
    static final Map<String, Queue<Long>> micros = new ConcurrentSkipListMap<>();
    static volatile boolean measuring;

    static String name(int port, int share) {
        return "g" + (port + 1) + "/yard/" + share;
    }

    public static void main(String[] args) throws Exception {
        int ports = Integer.parseInt(args[0]), stores = Integer.parseInt(args[1]), gateways = Integer.parseInt(args[2]);
        int each = Integer.parseInt(args[3]), rate = Integer.parseInt(args[4]), span = Integer.parseInt(args[5]);
        boolean next = args[6].equals("next");
        int cross = Integer.parseInt(args[7]);
        var in = new BufferedReader(new InputStreamReader(System.in));
        java.util.function.IntFunction<Hawser> connect = gateway -> Hawser.builder("127.0.0.1:" + (28001 + stores + gateway))
                .onlyGivenAddresses().withoutShortcuts().connectTimeout(Duration.ofSeconds(90)).deadline(Duration.ofSeconds(5)).connect();
        for (int port = 0; port < ports; port++) {
            int p = port;
            for (int tries = 0; ; tries++) {
                try (Hawser loader = connect.apply(port * gateways)) {
                    if (Integer.getInteger("groups") > 1) {
                        ((dev.hawser.client.HawserClient) loader).adminAsync("colocate", "{\"name\":\"g%1$d\",\"patterns\":[\"g%1$d/*\"],\"group\":%1$d}".formatted(p + 1)).join();
                    }
                    for (Share share : loader.create(IntStream.rangeClosed(0, SHARES).mapToObj(i -> name(p, i)).toList())) {
                        loader.transact(tx -> {
                            for (int key = 0; key < KEYS; key++) share.map("boxes", Integer.class, byte[].class).put(tx, key, new byte[256]);
                            return null;
                        });
                    }
                    break;
                } catch (RuntimeException early) {
                    if (tries > 30) throw early;
                    Thread.sleep(1000);
                }
            }
        }
        System.out.println("loaded");
        in.readLine();
        var pool = Executors.newFixedThreadPool(8);
        List<Future<Proc>> opening = new ArrayList<>();
        for (int i = 0; i < ports * each; i++) {
            int port = i / each, n = i % each;
            opening.add(pool.submit(() -> {
                Hawser hawser = connect.apply(port * gateways + n * gateways / each);
                List<String> names = new ArrayList<>();
                for (int k = 0; k < 4; k++) names.add(name(port, (n * SHARES / each + k) % SHARES));
                boolean spans = (n + 1) * span / 100 > n * span / 100;
                // The extra share is like a berth: it is written only by commits that cross.
                if (spans) names.add(name(next ? (port + 1) % ports : 0, SHARES));
                return new Proc(port, spans, hawser, hawser.open(names).stream().map(s -> s.map("boxes", Integer.class, byte[].class)).toList());
            }));
        }
        List<Proc> procs = new ArrayList<>();
        for (var opened : opening) procs.add(opened.get());
        System.out.println("connected");
        in.readLine();
        Thread sender = new Thread(() -> {
            var random = new SplittableRandom();
            long start = System.nanoTime();
            for (long due = start; ; ) {
                double ramp = Math.min(1, 0.1 + (due - start) / 8e9);
                due += (long) (random.nextExponential() * 1e9 / (ramp * rate * ports));
                for (long left; (left = due - System.nanoTime()) > 0; ) LockSupport.parkNanos(Math.max(left, 200_000));
                Proc proc = procs.get(random.nextInt(procs.size()));
                int share = random.nextInt(4), key = random.nextInt(KEYS), other = random.nextInt(KEYS);
                boolean crosses = proc.spans && random.nextInt(100) < cross, counts = measuring;
                byte[] value = new byte[256];
                random.nextBytes(value);
                long intended = due;
                proc.hawser.runAsync(tx -> {
                    proc.maps.get(share).get(tx, key);
                    proc.maps.get(share).put(tx, key, value);
                    if (crosses) proc.maps.get(4).put(tx, other, value);
                }).whenComplete((outcome, failure) -> {
                    if (counts) {
                        String kind = crosses ? "cross" : proc.spans ? "span" : "local";
                        long took = outcome instanceof Outcome.Committed ? (System.nanoTime() - intended) / 1000 : 99_999_000;
                        for (String label : List.of(kind, kind + "@" + (proc.port + 1)))
                            micros.computeIfAbsent(label, k -> new ConcurrentLinkedQueue<>()).add(took);
                    }
                });
            }
        }, "sender");
        sender.setDaemon(true);
        sender.start();
        while (in.readLine() != null) {
            micros.clear();
            measuring = true;
            in.readLine();
            measuring = false;
            Thread.sleep(1500);
            System.out.println(micros.entrySet().stream().map(e -> {
                long[] all = e.getValue().stream().mapToLong(x -> x).sorted().toArray();
                return "\"%s\":[%d,%.1f,%.1f,%d]".formatted(e.getKey(), all.length, all[all.length / 2] / 1e3,
                        all[(int) (all.length * 0.99)] / 1e3, Arrays.stream(all).filter(x -> x == 99_999_000).count());
            }).collect(Collectors.joining(",", "{", "}")));
        }
        Runtime.getRuntime().halt(0);
    }
}
