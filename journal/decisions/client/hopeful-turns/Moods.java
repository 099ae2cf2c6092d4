package dev.hawser.simulation.scenarios;

import dev.hawser.Outcome;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;

/** The header among 20 drivers whose hosts have moods. It takes a hop's microseconds, a seed, the number of bad drivers, and calls a second (0 is a closed loop). */
public class Moods extends HotBerth {
    static final List<Writer> hot = new ArrayList<>();
    static final double[] stopped = new double[20];
    static final List<Long> good = new ArrayList<>(), poor = new ArrayList<>();
    static int bad, attempts, failed, open;
    static long lastCommit, busyMicros, busyCommits, since;

    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        bad = Integer.parseInt(args[2]);
        int rate = Integer.parseInt(args[3]);
        random.setSeed(seed);
        story = new Scenario(Shapes.with(Shape.plain(3, 3, 1), dev.hawser.replication.ReplicationSettings.defaults()).withGatewaysOnStores(), seed);
        List<SimulatedServer> apart = List.of(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        for (int i = 0; i < 60; i++) hot.add(new Writer(story, story.shares, apart));
        story.cluster.network().setWeather(Weather.calm(Integer.parseInt(args[0])));
        if (rate == 0) for (int i = 0; i < 60; i++) call(i, true); else arrive(rate, new Random(seed));
        send("own", 60, hot, (w, n) -> tx -> w.share("share0").counter("c" + n).add(tx, 1));
        story.passMillis(3000);
        if (bad >= 0) for (int d = 0; d < 20; d++) { mood(d, new Random(seed * 1000 + d)); await(d, new Random(seed * 100 + d)); }
        story.passMillis(1000);
        good.clear(); poor.clear(); attempts = failed = 0; busyMicros = busyCommits = 0;
        int seconds = Integer.getInteger("seconds", 20);
        story.passMillis(seconds * 1000);
        List<Long> all = new ArrayList<>(good); all.addAll(poor);
        System.out.printf("each %.2f runs %.2f failed %d all %s good %s poor %s%n", seconds * 1e3 / all.size(), 1.0 * attempts / all.size(), failed, show(all), show(good), show(poor));
    }

    static String show(List<Long> x) {
        Collections.sort(x);
        return x.isEmpty() ? "0 0" : "%.0f %.0f".formatted(x.stream().mapToLong(t -> t).average().orElse(0) / 1e3, x.get(x.size() * 99 / 100) / 1e3);
    }

    static void arrive(int rate, Random dice) {
        story.cluster.timeline().after((long) (dice.nextExponential() * 1e6 / rate), () -> { call(dice.nextInt(hot.size()), false); arrive(rate, dice); });
    }

    static void call(int i, boolean again) {
        Writer w = hot.get(i);
        long start = story.cluster.timeline().nowMicros();
        w.client.when(w.client.hawser().runAsync(tx -> w.rewrite(tx, "share0", "header")), (outcome, failure) -> {
            if (outcome instanceof Outcome.Committed<?> committed) {
                attempts += committed.attempts();
                (i % 20 < bad ? poor : good).add(story.cluster.timeline().nowMicros() - start);
            } else failed++;
            if (again) call(i, true);
        });
    }

    /** A bad driver is stopped for 30 to 90% of each second, and so is a good one in one second of 30. */
    static void mood(int driver, Random dice) {
        stopped[driver] = driver < bad || dice.nextInt(30) == 0 ? dice.nextDouble(0.3, 0.9) : dice.nextDouble(0.05, 0.3);
        story.cluster.timeline().after(dice.nextLong(300_000, 1_700_000), () -> mood(driver, dice));
    }

    static void await(int driver, Random dice) {
        double part = stopped[driver], running = Integer.getInteger("slice", 3_000);
        long pause = 1 + (long) (dice.nextExponential() * running * part / (1 - part) * (dice.nextInt(20) == 0 ? 8 : 0.65));
        for (int i = driver; i < hot.size(); i += 20) hot.get(i).client.process().pause(pause);
        story.cluster.timeline().after(pause + (long) (dice.nextExponential() * running), () -> await(driver, dice));
    }
}
