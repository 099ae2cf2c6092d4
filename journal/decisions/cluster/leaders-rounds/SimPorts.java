import dev.hawser.Outcome;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;
import java.util.stream.*;

/**
 * Counts parcels by kind, and times calls, in the simulation. Run it from the source, on the simulation's class path.
 *
 * <p>A port is one group, 3 stores, 20 gateways and 100 processes on a ring of 100 shares. Properties: ports, groups, rate (for each port),
 * millis, gateways (for each port), span (the percentage of processes that also watch the next port), cross (the percentage of their commits
 * that write there), hot (writers of one object in hotGroup, from hotPorts ports, who with hotAlone open nothing else),
 * stall (a list of "leader", "follower" or "keeper": each stands still for
 * 30 ms in every 100, as does a server that is named by its id, while "kill7-12" ends those stores).
 */
public class SimPorts {
    static final Map<String, List<Long>> took = new TreeMap<>();
    static Timeline timeline;
    static long failures;

    static int number(String name, int usual) {
        return Integer.getInteger(name, usual);
    }

    public static void main(String[] args) {
        int ports = number("ports", 1), rate = number("rate", 15_000), millis = number("millis", 500), each = number("gateways", 20);
        int span = number("span", 0), hot = number("hot", 0), stores = 3 * ports;
        timeline = new Timeline(null);
        var shape = new Shape(3, stores, 0, 0, number("groups", ports), 1, 700, 700, 1, 1 << 20, StoreSettings.DEFAULT,
                GatewaySettings.DEFAULT.withSteady(Long.MAX_VALUE), ReplicationSettings.defaults().withSizes(1 << 20, 256 << 10));
        var cluster = new SimulatedCluster(shape, new Dice(number("seed", 1)), timeline);
        var random = new Random(number("seed", 1));
        cluster.awaitReady();
        var console = cluster.newClient(0, List.of(cluster.server(3)));
        for (int port = 1; port <= ports && number("groups", ports) > 1; port++) {
            String order = "{\"name\":\"g%d\",\"patterns\":[\"g%d/*\"],\"group\":%d}".formatted(port, port, port);
            cluster.await(console.hawser().adminAsync("colocate", order), 10_000_000, "a port is colocated");
        }
        console.hawser().close();
        for (int port = 1; port <= ports; port++) {
            int p = port;
            cluster.connect(cluster.newClient(0, List.of(cluster.server(3 * p))), IntStream.rangeClosed(0, 101).mapToObj(i -> name(p, i)).toList()).hawser().close();
        }
        String hotShare = name(number("hotGroup", 1), 101);
        cluster.connect(cluster.newClient(0, List.of(cluster.server(3))), List.of(hotShare)).hawser().close();
        // The creators' gateways would go on following all those shares.
        for (int port = 1; port <= ports; port++) {
            cluster.server(3 * port).kill();
            cluster.server(3 * port).start();
        }
        cluster.awaitReady();
        List<SimulatedServer> gateways = new ArrayList<>();
        for (int i = 0; i < each * ports; i++) {
            gateways.add(cluster.addServer(false, true));
            gateways.get(i).start();
            timeline.runFor(random.nextInt(10_000 / ports));
        }
        cluster.awaitReady();
        List<Runnable> starts = new ArrayList<>();
        List<java.util.concurrent.CompletableFuture<?>> opens = new ArrayList<>();
        for (int i = 0; i < 100 * ports + hot; i++) {
            boolean isHot = i >= 100 * ports;
            int place = isHot ? (i - 100 * ports) * 100 * number("hotPorts", ports) / hot : i, port = 1 + place / 100, n = place % 100;
            var client = cluster.newClient(0, List.of(gateways.get(place * each / 100)));
            List<String> open = new ArrayList<>(IntStream.range(n, n + 4).mapToObj(k -> name(port, k % 100)).toList());
            boolean spans = !isHot && (n + 1) * span / 100 > n * span / 100;
            if (spans || isHot) open.add(isHot ? hotShare : name(port % ports + 1, 100));
            opens.add(client.open(isHot && Boolean.getBoolean("hotAlone") ? List.of(hotShare) : open).toCompletableFuture());
            timeline.runFor(1_000);
            starts.add(isHot ? () -> contend(client, open.get(4)) : () -> write(client, open, random, 1e6 * 100 / rate, port, spans));
        }
        timeline.runUntil(() -> opens.stream().allMatch(open -> open.isDone()), 10_000_000);
        timeline.runFor(number("settle", 500) * 1000L);
        timeline.runFor(1_500_000);
        Map<Integer, Integer> leaders = new HashMap<>();
        Map<Integer, Set<Integer>> holders = new HashMap<>();
        Set<Integer> keepers = new TreeSet<>();
        Map<String, Long> parcels = new TreeMap<>(), in = new HashMap<>(), out = new HashMap<>();
        int[] victim = {0};
        cluster.meshes().tap((from, to, parcel) -> {
            if (from == to.server()) return true;
            long phase = timeline.nowMicros() % 100_000;
            if ((from == victim[0] || to.server() == victim[0]) && phase < 30_000) {
                timeline.after(30_000 - phase, () -> cluster.meshes().deliverLate(from, to, parcel));
                return false;
            }
            List<Message> all = new ArrayList<>(to.kind() == Mailbox.Kind.GROUP && parcel.length > 300 ? List.of() : Wiretap.unpack(to, parcel));
            all.addAll(Wiretap.unpackForServer(to, parcel));
            String first = all.isEmpty() ? to.kind().name() : all.get(0).getClass().getSimpleName();
            if (first.equals("AskLatest")) leaders.put(to.number(), to.server());
            if (first.equals("AskTime")) keepers.add(to.server());
            if (to.kind() == Mailbox.Kind.RAFT) holders.computeIfAbsent(to.number(), k -> new TreeSet<>()).add(from);
            parcels.merge(kindOf(first), 1L, Long::sum);
            in.merge(to.kind() + "@" + to.server(), 1L, Long::sum);
            out.merge("" + from, 1L, Long::sum);
            return true;
        });
        if (rate > 0) {
            starts.forEach(Runnable::run);
            timeline.runFor(number("warm", 700) * 1000L);
        }
        for (String stall : ("none," + System.getProperty("stall", "")).split(",")) {
            int leader = leaders.getOrDefault(2, 0);
            victim[0] = switch (stall) {
                case "leader" -> leader;
                case "follower" -> holders.get(2).stream().filter(id -> id != leader && !leaders.containsValue(id)).findFirst().orElse(0);
                case "keeper" -> keepers.stream().filter(id -> !leaders.containsValue(id)).reduce((a, b) -> b).orElse(0);
                default -> stall.matches("[0-9]+") ? Integer.parseInt(stall) : 0;
            };
            if (stall.startsWith("kill")) {
                String[] range = stall.substring(4).split("-");
                for (int id = Integer.parseInt(range[0]); id <= Integer.parseInt(range[1]); id++) cluster.server(id).kill();
                timeline.runFor(4_000_000);
            }
            if (victim[0] != 0) timeline.runFor(300_000);
            for (var map : List.of(parcels, in, out, took)) map.clear();
            failures = 0;
            timeline.runFor(1_000L * millis);
            double scale = 1_000.0 / millis;
            long commits = took.values().stream().mapToLong(List::size).sum(), total = parcels.values().stream().mapToLong(n -> n).sum();
            System.out.printf("%d ports, stall %s %d: %.0f commits/s, %d failed, parcels/s for each port %.0f %s; busiest leader out %.0f, control loop in %.0f%n   ",
                    ports, stall, victim[0], commits * scale, failures, total * scale / ports,
                    parcels.entrySet().stream().map(e -> "%s %.0f".formatted(e.getKey(), e.getValue() * scale / ports)).toList(),
                    leaders.values().stream().mapToLong(id -> out.getOrDefault("" + id, 0L)).max().orElse(0) * scale,
                    in.entrySet().stream().filter(e -> e.getKey().startsWith("SERVER")).mapToLong(Map.Entry::getValue).max().orElse(0) * scale);
            took.forEach((kind, list) -> {
                Collections.sort(list);
                if (kind.equals("hot")) System.out.printf(" handoff %.2f;", millis / (double) list.size());
                else System.out.printf(" %s %.1f/%.1f;", kind, list.get(list.size() / 2) / 1e3, list.get(list.size() * 99 / 100) / 1e3);
            });
            System.out.println(" leaders " + leaders.values() + ", keepers " + (keepers.size() > 5 ? "all" : keepers));
        }
    }

    static String kindOf(String message) {
        return switch (message) {
            case "AskTime", "TimeKept" -> "rounds";
            case "Feed", "Pledge", "Want" -> "feeds";
            case "Voted", "Commits", "PassOn", "PassAhead" -> "votes";
            case "Validate", "Bundle", "Given", "GROUP", "ValidateOrQueue" -> "attempts";
            case "RAFT" -> "raft";
            case "Ballot" -> "ballots";
            case "Alive", "Flushed", "Ping", "Pong", "Leading" -> "liveness";
            case "AskLatest", "Latest", "Follow", "FedBy" -> "polls";
            default -> "other";
        };
    }

    static String name(int port, int share) {
        return "g" + port + "/yard/" + share;
    }

    static void note(String kind, long began, Outcome<?> outcome) {
        if (outcome instanceof Outcome.Committed) took.computeIfAbsent(kind, k -> new ArrayList<>()).add(timeline.nowMicros() - began);
        else failures++;
    }

    static void write(SimulatedClient client, List<String> open, Random random, double gapMicros, int port, boolean spans) {
        int place = random.nextInt(4), key = random.nextInt();
        boolean crosses = spans && random.nextInt(100) < number("cross", 0);
        long began = timeline.nowMicros();
        String kind = (crosses ? "cross" : spans ? "span" : "local") + (System.getProperty("stall") == null ? "" : "@" + port);
        client.when(client.hawser().runAsync(tx -> {
            client.share(open.get(place)).map("boxes", Integer.class, Integer.class).put(tx, key, 1);
            if (crosses) client.share(open.get(4)).map("boxes", Integer.class, Integer.class).put(tx, key, 1);
        }), (outcome, failure) -> note(kind, began, outcome));
        timeline.after((long) (random.nextExponential() * gapMicros), () -> write(client, open, random, gapMicros, port, spans));
    }

    static void contend(SimulatedClient client, String share) {
        var map = client.share(share).map("header", Integer.class, Integer.class);
        client.when(client.hawser().runAsync(tx -> map.put(tx, 0, Objects.requireNonNullElse(map.get(tx, 0), 0) + 1)), (outcome, failure) -> {
            note("hot", timeline.nowMicros(), outcome);
            contend(client, share);
        });
    }
}
