import dev.hawser.Outcome;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;
import java.util.stream.*;

/**
 * Counts the parcels between simulated servers. A port is 6 stores, 20 gateways and 400 shares of a ring. Ten get only 30 stores, as a cluster has at most 256 servers.
 *
 * <p>Arguments: ports, groups, commits a second for each port (-1 for no clients at all), and the milliseconds to count.
 */
public class Census {
    static long commits;
    static long failures;

    public static void main(String[] args) {
        int ports = Integer.parseInt(args[0]), groups = Integer.parseInt(args[1]);
        int rate = Integer.parseInt(args[2]), millis = Integer.parseInt(args[3]), shares = 400 * ports;
        var timeline = new Timeline(null);
        var shape = new Shape(3, Math.min(6 * ports, 30), 20 * ports, 0, groups, 1, 700, 700, 1, 1 << 20, StoreSettings.DEFAULT,
                GatewaySettings.DEFAULT.withSteady(Long.MAX_VALUE), ReplicationSettings.defaults().withSizes(1 << 20, 256 << 10));
        var cluster = new SimulatedCluster(shape, new Dice(1), timeline);
        var random = new Random(1);

        cluster.awaitReady();
        cluster.connect(IntStream.range(0, 32).mapToObj(i -> "first/" + i).toList()).hawser().close();
        if (rate >= 0) {
            cluster.connect(IntStream.range(0, shares).mapToObj(i -> "yard/" + i).toList()).hawser().close();
            // The gateway of their creator would go on following them all. And real servers do not start at one instant.
            cluster.gateways().forEach(gateway -> {
                gateway.kill();
                gateway.start();
                timeline.runFor(random.nextInt(10_000 / ports));
            });
            cluster.awaitReady();
        }
        List<Runnable> starts = new ArrayList<>();
        for (int first = 0; rate >= 0 && first < shares; first += 4) {
            var client = cluster.newClient(0, List.of(cluster.gateways().get(first / 20)));
            List<String> open = IntStream.rangeClosed(first, first + 4).mapToObj(i -> "yard/" + i % shares).toList();
            cluster.connect(client, open);
            starts.add(() -> write(timeline, client, open, random, 1e6 * 100 / rate));
        }
        timeline.runFor(1_000_000);
        if (rate > 0) {
            starts.forEach(Runnable::run);
            timeline.runFor(ports == 1 ? 2_000_000 : 600_000);
        }
        Map<String, Long> parcels = new HashMap<>(), byLink = new HashMap<>(), byMailbox = new HashMap<>();
        cluster.meshes().tap((from, to, parcel) -> {
            if (from != to.server()) {
                List<Message> all = new ArrayList<>(Wiretap.unpack(to, parcel));
                all.addAll(Wiretap.unpackForServer(to, parcel));
                parcels.merge(all.isEmpty() ? to.kind().name() : all.get(0).getClass().getSimpleName(), 1L, Long::sum);
                byLink.merge(from + ">" + to.server(), 1L, Long::sum);
                byMailbox.merge(to.kind() + "@" + to.server(), 1L, Long::sum);
            }
            return true;
        });
        commits = 0;
        timeline.runFor(1_000L * millis);
        double perSecond = 1_000.0 / millis;
        System.out.printf("%d ports, %d groups, rate %d: %.0f commits/s, %d failed, %.0f parcels/s%n", ports, groups, rate,
                commits * perSecond, failures, parcels.values().stream().mapToLong(n -> n).sum() * perSecond);
        System.out.println("  by first message: " + top(parcels, 16, perSecond));
        Map<String, Long> busiest = new HashMap<>();
        byMailbox.forEach((mailbox, count) -> busiest.merge(mailbox.split("@")[0], count, Math::max));
        System.out.println("  busiest mailboxes: " + top(busiest, 5, perSecond) + "; link: " + top(byLink, 1, perSecond));
    }

    /** A fifth of the commits use two neighbouring shares. None conflict. */
    static void write(Timeline timeline, SimulatedClient client, List<String> open, Random random, double gapMicros) {
        int place = random.nextInt(4), key = random.nextInt(), width = random.nextInt(5) == 0 ? 2 : 1;
        client.when(client.hawser().runAsync(tx -> open.subList(place, place + width)
                        .forEach(share -> client.share(share).map("boxes", Integer.class, Integer.class).put(tx, key, 1))),
                (outcome, failure) -> {
                    commits += outcome instanceof Outcome.Committed ? 1 : 0;
                    failures += outcome instanceof Outcome.Committed ? 0 : 1;
                });
        timeline.after((long) (random.nextExponential() * gapMicros), () -> write(timeline, client, open, random, gapMicros));
    }

    static String top(Map<String, Long> counts, int limit, double scale) {
        return counts.entrySet().stream().sorted(Map.Entry.<String, Long>comparingByValue().reversed()).limit(limit)
                .map(entry -> "%s %.0f".formatted(entry.getKey(), entry.getValue() * scale)).collect(Collectors.joining(", "));
    }
}
