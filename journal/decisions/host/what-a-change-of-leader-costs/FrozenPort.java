package dev.hawser.simulation.scenarios;

import dev.hawser.*;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.Dice;
import java.util.*;
import java.util.stream.*;
import org.junit.jupiter.api.Test;

class FrozenPort {
    @Test
    void t() {
        Shape shape = Shape.plain(3, 3, 1)
                .withGatewaysOnStores()
                .with(ReplicationSettings.defaults().withSizes(1 << 20, 256 << 10));
        var story = new Scenario(Shapes.of(shape, 2, 1000, Shapes.alwaysCrowded()), 1);
        var gateways = Stream.generate(() -> story.cluster.addServer(false, true))
                .limit(2)
                .toList();
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        var all = new Writers(story, 40, gateways).all;
        var dice = new Dice(1);
        int[] done = new int[4];
        story.cluster.timeline().after(1, new Runnable() {
            public void run() {
                story.cluster.timeline().after(250, this);
                int draw = dice.between(0, 99), kind = draw < 3 ? 2 : draw < 18 ? 1 : 0;
                var writer = all.get(kind == 0 ? dice.between(0, 3) : dice.between(0, 39));
                String key = kind == 2 ? "header" : kind == 1 ? "e" + dice.between(1, 30) : "k" + dice.between(1, 5000);
                var unused = writer.client
                        .hawser()
                        .runAsync(tx -> writer.rewrite(tx, kind == 0 ? "share0" : "share0", key))
                        .thenAccept(o -> done[o instanceof Outcome.Committed<?> ? kind : 3]++);
            }
        });
        story.passMillis(4000);
        var s = new StringBuilder("RES");
        for (int i = -3; i < 25; i++) {
            if (i == 0) {
                story.leaderOf("share0").process().pause(Micros.ofSeconds(60));
                s.append(" FREEZE");
            }
            Arrays.fill(done, 0);
            story.passMillis(100);
            s.append(' ')
                    .append(done[0])
                    .append('/')
                    .append(done[1])
                    .append('/')
                    .append(done[2]);
        }
        System.out.println(s);
    }
}
