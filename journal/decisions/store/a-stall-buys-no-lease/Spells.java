package dev.hawser.simulation.scenarios;

import dev.hawser.Outcome;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;

/** The header alone, among 20 drivers that await a core now and then, and of which one has a slow spell of 0.3 to 1 s every 3 s. */
public class Spells extends HotBerth {
    static final long[] slowUntil = new long[20];
    static final List<Writer> hot = new ArrayList<>();
    static int bodies;

    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        random.setSeed(seed);
        stalls.setSeed(seed);
        story = new Scenario(Shapes.with(Shape.plain(3, 3, 1), dev.hawser.replication.ReplicationSettings.defaults()).withGatewaysOnStores(), seed);
        List<SimulatedServer> apart = List.of(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        for (int i = 0; i < 100; i++) hot.add(new Writer(story, story.shares, apart));
        story.cluster.network().setWeather(Weather.calm(Integer.parseInt(args[0])));
        Timeline timeline = story.cluster.timeline();
        send("header", 100, hot, (w, n) -> tx -> w.rewrite(tx, "share0", "header"));
        send("own", 100, hot, (w, n) -> tx -> w.share("share0").counter("c" + n).add(tx, 1));
        story.passMillis(5000);
        for (int d = 0; d < 20; d++) await(d, new Random(seed * 100 + d));
        times.clear();
        runs.clear();
        for (int spell = 0; spell < Integer.getInteger("spells", 12); spell++) {
            if (!Boolean.getBoolean("calm")) slowUntil[stalls.nextInt(20)] = timeline.nowMicros() + stalls.nextLong(300_000, 1_000_000);
            story.passMillis(3000);
        }
        List<Long> all = times.get("header");
        Collections.sort(all);
        System.out.printf("mean %.1f p90 %.0f p99 %.0f max %.0f; over 100 ms %.1f%%; runs %.2f%n", all.stream().mapToLong(t -> t).average().orElse(0) / 1e3, all.get(all.size() * 9 / 10) / 1e3,
                all.get(all.size() * 99 / 100) / 1e3, all.get(all.size() - 1) / 1e3, 100.0 * all.stream().filter(t -> t > 100_000).count() / all.size(), 1.0 * runs.get("header") / all.size());
    }

    /** One wait in 50 is long. In a spell the driver runs for a millisecond between waits of 20 to 120. */
    static void await(int driver, Random dice) {
        Timeline timeline = story.cluster.timeline();
        boolean isSlow = timeline.nowMicros() < slowUntil[driver];
        long pause = isSlow ? dice.nextLong(20_000, 120_000) : 1 + (long) (dice.nextExponential() * (dice.nextInt(50) == 0 ? 12_000 : 1_500));
        for (int i = driver; i < hot.size(); i += 20) hot.get(i).client.process().pause(pause);
        timeline.after(pause + (long) (dice.nextExponential() * (isSlow ? 60 : 3_000)), () -> await(driver, dice));
    }
}
