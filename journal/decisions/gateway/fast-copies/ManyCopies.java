package dev.hawser.simulation.scenarios;

import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** Arguments: gateways, large shares, their blobs of 10 KB, bytes a second of each store's link, seconds at most. */
public class ManyCopies {
    public static void main(String[] args) {
        int[] a = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
        var story = new Scenario(Shapes.withGatewaysApart(Shape.plain(3, 3, 1), 1));
        List<String> names = IntStream.range(0, 240).mapToObj(n -> "yard" + n).toList();
        var filler = new Writer(story, names);
        for (String name : names.subList(0, a[1])) {
            story.await(filler.client.hawser().runAsync(tx -> {
                for (int key = 0; key < a[2]; key++) {
                    filler.share(name).map("blobs", Integer.class, String.class).put(tx, key, "x".repeat(10_000));
                }
            }));
        }
        var writer = new Writer(story, List.of("share0"));
        List<SimulatedServer> gateways = Stream.generate(() -> story.cluster.addServer(false, true)).limit(a[0]).toList();
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.passMillis(1000);
        for (int id = 1; id <= 3; id++) story.cluster.meshes().narrow(id, Direction.OUTWARDS, a[3]);
        writer.repeat("busy", tx -> writer.share("share0").map("blobs", Integer.class, String.class).put(tx, 0, "x".repeat(2000)));
        story.passMillis(300);
        long[] sent = new long[3];
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (var message : Wiretap.unpack(to, parcel)) {
                if (message instanceof ToHub.CopyChunk chunk) {
                    sent[0] += chunk.data().length();
                    sent[1] += chunk.chunk() == 0 && !chunk.last() ? 1 : 0;
                    sent[2] += chunk.chunk() > 0 && chunk.last() ? 1 : 0;
                }
            }
            return true;
        });
        for (SimulatedServer gateway : gateways) {
            SimulatedClient reader = story.cluster.newClient(20, List.of(gateway));
            story.cluster.network().partition(reader.name()::equals, host -> !host.equals(gateway.host()));
            // Only the hubs' copies matter here.
            reader.hawser().openAsync(names);
        }
        for (int second = 5; second <= a[4] && sent[2] < a[0] * a[1]; second += 5) {
            writer.resetScore();
            story.passMillis(5000);
            System.out.printf("%d s: %d MB sent, large copies begun %d, ended %d of %d; commits %d, longest %d ms, leader %d%n",
                    second, sent[0] / 1000000, sent[1], sent[2], a[0] * a[1], writer.commits, writer.longestWaitMillis(), story.leaderOf("share0").id());
        }
        System.exit(0);
    }
}
