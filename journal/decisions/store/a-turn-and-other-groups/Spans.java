package dev.hawser.simulation.scenarios;

import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;

/** Handoffs beside two busy groups, for writers that span those or not. It takes a hop's microseconds, or 0 for the usual. */
public class Spans {
    public static void main(String[] args) {
        for (int spanning : new int[] {8, 1, 0}) {
            System.out.print(spanning + " of 8 span:");
            for (int seed = 1; seed <= 2; seed++) {
                var story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores(), seed);
                var gateway = story.cluster.addServer(false, true);
                gateway.start();
                story.cluster.awaitReady();
                var apart = List.of(gateway);
                for (String share : List.of("share1", "share2"))
                    new Writers(story, 4, apart).repeat("ordinary", (writer, tx) -> writer.share(share).counter("n").add(tx, 1));
                int[] made = {0};
                var crowd = new Writers(story, 8, () -> new Writer(story, made[0]++ < spanning ? story.shares : List.of("share0"), apart));
                crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
                if (!args[0].equals("0")) story.cluster.network().setWeather(Weather.calm(Integer.parseInt(args[0])));
                story.passMillis(3_000);
                for (int slow = 0; slow < 2; slow++) {
                    crowd.resetScore();
                    story.passMillis(2_000);
                    System.out.printf(" %.2f", 2000.0 / crowd.commits());
                    story.cluster.meshes().makeLate(story.leaderOf("share1").id(), 10_000);
                    story.passMillis(500);
                }
                System.out.print(";");
            }
            System.out.println();
        }
    }
}
