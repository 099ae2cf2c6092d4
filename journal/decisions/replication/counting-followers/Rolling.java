package dev.hawser.simulation.scenarios;
import dev.hawser.simulation.cluster.*;
import java.util.*;
public final class Rolling {
    public static void main(String[] a) {
        int seed = Integer.parseInt(a[0]);
        var story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores().with(dev.hawser.replication.ReplicationSettings.defaults()), seed);
        List<SimulatedServer> gws = new ArrayList<>();
        for (int i = 0; i < 4; i++) { var g = story.cluster.addServer(false, true); g.start(); gws.add(g); }
        story.cluster.awaitReady();
        var time = story.cluster.timeline();
        List<Writer> writers = new ArrayList<>();
        for (int i = 0; i < 40; i++) writers.add(new Writer(story, story.shares, List.of(gws.get(i % 4))));
        var random = new Random(seed);
        TreeMap<Long, long[]> worst = new TreeMap<>();
        int[] count = {0};
        Runnable[] next = new Runnable[1];
        next[0] = () -> {
            boolean hot = random.nextInt(30) == 0;
            Writer w = writers.get(random.nextInt(hot || random.nextInt(10) == 0 ? 40 : 4));
            String name = hot ? "hot" : "n" + count[0]++ % 5000;
            long start = time.nowMicros();
            w.client.when(w.client.hawser().runAsync(tx -> w.rewrite(tx, "share0", name)), (outcome, failure) -> {
                if (!(outcome instanceof dev.hawser.Outcome.Committed<?>)) System.out.println("R failed " + outcome + " " + failure);
                long[] v = worst.computeIfAbsent(start / 250_000, k -> new long[2]);
                v[hot ? 1 : 0] = Math.max(v[hot ? 1 : 0], (time.nowMicros() - start) / 1000);
            });
            time.after(Math.round(random.nextExponential() * 1e6 / 3300), next[0]);
        };
        next[0].run();
        story.passMillis(3000);
        for (SimulatedServer server : List.copyOf(story.cluster.stores())) {
            worst.clear();
            System.out.println("R stop " + server.id() + " leader " + story.leaderOf("share0").id());
            var process = server.process();
            long at = time.nowMicros();
            server.stop();
            while (process.isAlive()) story.passMillis(10);
            System.out.println("R gone after " + (time.nowMicros() - at) / 1000);
            story.passMillis(500);
            server.start();
            story.passMillis(7000);
            StringBuilder o = new StringBuilder("R ");
            worst.values().forEach(v -> o.append(v[0] + "/" + v[1] + " "));
            System.out.println(o);
        }
    }
}
