package dev.hawser.simulation.scenarios;

import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;

/** 400 writers always queue for one key, and each opens another share now and then. It takes the mean seconds between those, and a seed. */
public class LongQueue {
    static Scenario story;
    static final Random random = new Random();

    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        random.setSeed(seed);
        Shape plain = Shapes.with(Shape.plain(3, 3, 1), dev.hawser.replication.ReplicationSettings.defaults());
        story = new Scenario(plain.withGatewaysOnStores(), seed);
        List<SimulatedServer> apart = new ArrayList<>();
        for (int i = 0; i < 4; i++) apart.add(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        List<Writer> hot = new ArrayList<>();
        for (int i = 0; i < 400; i++) hot.add(new Writer(story, List.of("share0"), List.of(apart.get(i % 4))));
        new Writer(story, List.of("next"), apart);
        story.cluster.network().setWeather(Weather.calm(2_000));
        every(Double.parseDouble(args[0]) / hot.size(), () -> {
            SimulatedClient client = hot.get(random.nextInt(hot.size())).client;
            if (!client.openShares().contains("next")) client.open(List.of("next"));
        });
        hot.forEach(writer -> writer.repeat("header", tx -> writer.rewrite(tx, "share0", "header")));
        story.passMillis(9_000);
        hot.forEach(Writer::resetScore);
        story.passMillis(10_000);
        System.out.printf("handoff %.2f ms%n", 10_000.0 / hot.stream().mapToInt(writer -> writer.commits).sum());
    }

    static void every(double seconds, Runnable task) {
        story.cluster.timeline().after((long) (random.nextExponential() * seconds * 1e6), () -> {
            task.run();
            every(seconds, task);
        });
    }
}
