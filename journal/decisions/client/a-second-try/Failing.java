package dev.hawser.simulation.scenarios;

import dev.hawser.kernel.wire.*;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;

/** The hot berth through a frozen leader, for each 100 ms. */
public class Failing extends HotBerth {
    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        random.setSeed(seed);
        story = new Scenario(Shapes.with(Shape.plain(3, 3, 1), dev.hawser.replication.ReplicationSettings.defaults()).withGatewaysOnStores(), seed);
        List<SimulatedServer> apart = new ArrayList<>();
        for (int i = 0; i < 4; i++) apart.add(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        List<Writer> hot = new ArrayList<>(), busy = new ArrayList<>();
        for (int i = 0; i < 200; i++) hot.add(new Writer(story, story.shares, List.of(apart.get(i % 4))));
        for (int i = 0; i < 4; i++) busy.add(new Writer(story, List.of("yard"), List.of(apart.get(i))));
        story.cluster.network().setWeather(Weather.calm(Integer.parseInt(args[0])));
        send("header", 100, hot, (w, n) -> tx -> w.rewrite(tx, "share0", "header"));
        story.passMillis(1000);
        for (int i = 0; i < 200; i++) { Writer w = hot.get(i); story.cluster.timeline().after(i * 10_000L, () -> w.client.hawser().runAsync(tx -> w.rewrite(tx, "share0", "header"))); }
        story.passMillis(3000);
        send("status", 2500, busy, (w, n) -> tx -> w.share("yard").counter("c" + n).add(tx, 1));
        send("entry", 1900, hot, (w, n) -> tx -> {
            w.share("share0").counter("e" + (n + 1) % 256).get(tx);
            w.share("share0").counter("e" + (n + 255) % 256).get(tx);
            w.rewrite(tx, "share0", "e" + n);
        });
        story.passMillis(1500);
        Map<String, Integer> seen = new TreeMap<>();
        Set<String> stores = new HashSet<>();
        story.cluster.servers().subList(0, 3).forEach(s -> stores.add(s.host()));
        story.cluster.links().setTap((from, to, fromProcess, sent) -> {
            if (fromProcess) for (var m : Wiretap.unpack(true, sent)) if (m instanceof ToGateway.AskTurn || m instanceof ToGateway.Hello || m instanceof ToGateway.EndTurn)
                seen.merge(m.getClass().getSimpleName() + (m instanceof ToGateway.AskTurn a && a.claims().size() <= 2 ? "H" : "") + (stores.contains(to) ? "@store" : ""), 1, Integer::sum);
        });
        story.leaderOf("share0").process().pause(20_000_000);
        for (int step = 1; step <= 22; step++) {
            times.clear(); seen.clear();
            story.passMillis(step <= 16 ? 125 : 500);
            System.out.print(step <= 16 ? step * 125 : 2000 + (step - 16) * 500);
            times.forEach((kind, all) -> System.out.printf(" %s %d, %d ms;", kind, all.size(), Collections.max(all) / 1000));
            System.out.println(" " + seen);
        }
    }
}
