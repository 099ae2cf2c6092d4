package dev.hawser.simulation.scenarios;

import dev.hawser.Outcome;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Weather;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LongCallsInRestartsTest {
    @Test
    void commits() {
        for (long seed = 1; seed <= 24; seed++) {
            var dice = new Dice(seed);
            var story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores(), seed);
            var planner = new Writer(story, story.shares);
            var others = new Writers(story, 2, story.cluster.gateways());
            story.cluster.network().setWeather(Weather.calm(8_000));
            others.repeat("quick", (writer, tx) -> writer.rewrite(tx, "share0", "plan"));
            Consumer<Transaction> rewrite = tx -> planner.rewrite(tx, "share0", "plan");
            var options = TransactionOptions.labelled("long").longRunning(Duration.ofSeconds(3), rewrite);
            SimulatedServer victim = dice.pick(story.cluster.gateways());
            boolean leads = victim == story.leaderOf("share0");
            long at = dice.between(5_000, 9_000);
            story.cluster.timeline().after(Micros.ofMillis(at), victim::stop);
            story.cluster.timeline().after(Micros.ofMillis(at + 4_000), () -> { if (!victim.isUp()) victim.start(); });
            StringBuilder o = new StringBuilder("seed " + seed + " leads " + leads + " at " + at);
            long zero = story.cluster.timeline().nowMicros();
            for (int i = 0; i < 4; i++) {
                o.append(" | " + (story.cluster.timeline().nowMicros() - zero) / 1000 + ":");
                var call = planner.client.hawser().runAsync(options, tx -> {
                    o.append(" run@" + (story.cluster.timeline().nowMicros() - zero) / 1000);
                    rewrite.accept(tx);
                    planner.thinkMillis(2_000);
                });
                Outcome<?> end = story.cluster.await(call, Micros.ofSeconds(20), "x");
                o.append(end instanceof Outcome.Committed ? "" : " FAILED@" + (story.cluster.timeline().nowMicros() - zero) / 1000 + end.getClass().getSimpleName());
                story.passMillis(1_000);
            }
            System.out.println(o);
        }
    }
}
