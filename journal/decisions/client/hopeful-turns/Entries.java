package dev.hawser.simulation.scenarios;

import dev.hawser.kernel.objects.X;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;

/** Half of the hot berth's entries, and its header at half the rate, among the drivers of {@link Moods}. It takes a hop, a seed, the number of bad drivers and the edits a second. */
public class Entries extends Moods {
    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        bad = Integer.parseInt(args[2]);
        random.setSeed(seed);
        story = new Scenario(Shapes.with(Shape.plain(3, 3, 1), dev.hawser.replication.ReplicationSettings.defaults()).withGatewaysOnStores(), seed);
        List<SimulatedServer> apart = List.of(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        for (int i = 0; i < 40; i++) hot.add(new Writer(story, story.shares, apart));
        story.cluster.network().setWeather(Weather.calm(Integer.parseInt(args[0])));
        send("header", 60, hot, (w, n) -> tx -> w.rewrite(tx, "share0", "header"));
        story.passMillis(3000);
        int entries = 64;
        send("entry", Integer.parseInt(args[3]) / 4.0, hot, (w, n) -> tx -> {
            w.share("share0").counter("e" + (n + 1) % entries).get(tx);
            w.share("share0").counter("e" + (n + entries - 1) % entries).get(tx);
            w.rewrite(tx, "share0", "e" + n % entries);
        });
        for (int d = 0; d < 20; d++) { mood(d, new Random(seed * 1000 + d)); await(d, new Random(seed * 100 + d)); }
        story.passMillis(1500);
        times.clear(); runs.clear(); X.grants = X.late = X.putOff = 0;
        int seconds = Integer.getInteger("seconds", 20);
        story.passMillis(seconds * 1000);
        times.forEach((kind, all) -> System.out.printf("%s %d/s %s x%.2f; ", kind, all.size() / seconds, show(all), 1.0 * runs.get(kind) / all.size()));
        System.out.printf("grants %d late %d putOff %d%n", X.grants / seconds, X.late / seconds, X.putOff / seconds);
    }
}
