package dev.hawser.simulation.scenarios;

import dev.hawser.*;
import dev.hawser.kernel.wire.*;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;
import java.util.function.*;

/** A hot berth whose servers pay for their messages. It prints each second's waits, and what the processes are sent for each turn. */
public class Berth {
    static int p(String name, int usual) { return Integer.getInteger(name, usual); }
    static final Scenario story = new Scenario(Shapes.of(Shape.plain(3, 3, 1), p("lanes", 1), 500, dev.hawser.server.store.StoreSettings.DEFAULT).with(ReplicationSettings.defaults()).withGatewaysOnStores(), p("seed", 1));
    static final Dice dice = new Dice(p("seed", 1));
    static final List<Writer> writers = new ArrayList<>();
    static final Map<String, List<Long>> times = new TreeMap<>();
    static final Map<String, Long> n = new TreeMap<>();
    static void count(String what, long by) { n.merge(what, by, Long::sum); }
    static long of(String what) { return n.getOrDefault(what, 0L); }

    public static void main(String[] args) {
        List<SimulatedServer> apart = new ArrayList<>();
        for (int i = 0; i < p("gateways", 2); i++) apart.add(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        for (int i = 0; i < p("writers", 40); i++) writers.add(new Writer(story, story.shares, List.of(apart.get(i % apart.size()))));
        story.cluster.network().setWeather(Weather.calm(p("hop", 1500)));
        Work work = new Work(p("message", 40) * 1000L, p("byte", 100));
        story.cluster.stores().forEach(server -> server.process().setWork(work));
        int entries = p("entries", 64);
        send("header", p("header", 80), (w, i) -> tx -> w.rewrite(tx, "share0", "header"));
        send("entry", p("rate", 480), (w, i) -> tx -> {
            var map = w.share("share0").map("schedule", Integer.class, String.class);
            map.get(tx, (i + 1) % entries);
            map.get(tx, (i + entries - 1) % entries);
            map.get(tx, i % entries);
            map.put(tx, i % entries, "%128s".formatted(tx.id()));
        });
        if (p("quiet", 0) > 0) send("quiet", p("quiet", 0), (w, i) -> tx -> w.rewrite(tx, "share0", "quiet" + i));
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            String server = fromProcess ? to : from;
            String who = server.equals(leader.host()) ? "L" : apart.stream().anyMatch(g -> g.host().equals(server)) ? "G" : "F";
            count(who + (fromProcess ? "<" : ">"), 1);
            if (!fromProcess) count(who + "bytes", bytes.length);
            for (Message message : Wiretap.unpack(fromProcess, bytes)) count(who + "." + message.getClass().getSimpleName(), 1);
        });
        story.cluster.meshes().tap((from, to, parcel) -> {
            if ((from == leader.id()) != (to.server() == leader.id())) { count("mesh", 1); count("meshBytes", parcel.length); }
            if (to.server() == leader.id() || from == leader.id()) for (Message message : Wiretap.unpack(to, parcel)) count("M." + message.getClass().getSimpleName(), 1);
            return true;
        });
        for (int second = 0; second < p("seconds", 18); second++) {
            leader.process().setWork(second >= p("from", 3) && second < p("from", 3) + p("for", 4) ? work.times(p("slow", 4)) : work);
            story.cluster.network().setWeather(Weather.calm(second >= p("from", 3) && second < p("from", 3) + p("for", 4) ? p("slowHop", p("hop", 1500)) : p("hop", 1500)));
            times.clear();
            n.clear();
            story.passMillis(1000);
            System.out.printf("%2d", second);
            times.forEach((kind, all) -> { Collections.sort(all); System.out.printf(" | %s %4d/s p50 %5d x%.1f", kind, all.size(), all.get(all.size() / 2) / 1000, 1.0 * of(kind) / all.size()); });
            System.out.printf(" | failed %d | turns L %d G %d | kB L %d F %d G %d | packets L %d+%d F %d+%d G %d+%d mesh %d %d kB%s%n", of("failed"), of("L.TurnGranted"), of("G.TurnGranted"),
                    of("Lbytes") / 1000, of("Fbytes") / 1000, of("Gbytes") / 1000, of("L>"), of("L<"), of("F>"), of("F<"), of("G>"), of("G<"), of("mesh"), of("meshBytes") / 1000, story.leaderOf("share0") == leader ? "" : " moved");
            if (second == p("kinds", -1) || second == p("kinds2", -1)) System.out.println(n);
        }
    }

    static void send(String kind, double rate, BiFunction<Writer, Integer, Consumer<Transaction>> body) {
        Timeline timeline = story.cluster.timeline();
        timeline.after((long) (dice.generator().nextExponential() * 1e6 / rate), () -> {
            Writer writer = dice.pick(writers);
            long start = timeline.nowMicros();
            writer.client.when(writer.client.hawser().runAsync(body.apply(writer, dice.between(0, 1 << 20))), (outcome, failure) -> {
                if (outcome instanceof Outcome.Committed<?> committed) {
                    times.computeIfAbsent(kind, k -> new ArrayList<>()).add(timeline.nowMicros() - start);
                    count(kind, committed.attempts());
                } else count("failed", 1);
            });
            send(kind, rate, body);
        });
    }
}
