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
        if (p("moods", 0) > 0) story.cluster.timeline().after(1_000_000, () -> {
            for (int d = 0; d < 20; d++) {
                List<dev.hawser.simulation.world.SimulatedProcess> own = new ArrayList<>();
                for (int i = d; i < writers.size(); i += 20) own.add(writers.get(i).client.process());
                new Host(own, d < p("bad", 4), d);
            }
            if (p("moods", 0) > 1) for (int g = 0; g < apart.size(); g++) new Host(List.of(apart.get(g).process()), g < p("badGateways", 1), 100 + g);
            if (p("moods", 0) > 2) story.cluster.stores().forEach(s -> new Host(List.of(s.process()), false, 200 + s.id()));
        });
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
            if (second >= p("sumFrom", 999)) {
                times.forEach((kind, all) -> late.computeIfAbsent(kind, k -> new ArrayList<>()).addAll(all));
                n.forEach((kind, count) -> lateCounts.merge(kind, count, Long::sum));
            }
            if (p("sumFrom", 999) < 999) continue;
            System.out.printf("%2d", second);
            times.forEach((kind, all) -> { Collections.sort(all); System.out.printf(" | %s %4d/s p50 %5d x%.1f", kind, all.size(), all.get(all.size() / 2) / 1000, 1.0 * of(kind) / all.size()); });
            System.out.printf(" | failed %d | turns L %d G %d | kB L %d F %d G %d | packets L %d+%d F %d+%d G %d+%d mesh %d %d kB%s%n", of("failed"), of("L.TurnGranted"), of("G.TurnGranted"),
                    of("Lbytes") / 1000, of("Fbytes") / 1000, of("Gbytes") / 1000, of("L>"), of("L<"), of("F>"), of("F<"), of("G>"), of("G<"), of("mesh"), of("meshBytes") / 1000, story.leaderOf("share0") == leader ? "" : " moved");
            if (second == p("kinds", -1) || second == p("kinds2", -1)) System.out.println(n);
        }
        int seconds = p("seconds", 18) - p("sumFrom", 999);
        late.forEach((kind, all) -> { Collections.sort(all); System.out.printf("%s %4d/s p50 %4d p99 %4d x%.2f | ", kind, all.size() / seconds, all.get(all.size() / 2) / 1000, all.get(all.size() * 99 / 100) / 1000, 1.0 * lateCounts.getOrDefault(kind, 0L) / all.size()); });
        if (seconds > 0) for (String kind : System.getProperty("show", "failed,M.QueueForTurn,M.Validate,M.HotKey,L>,L<,F>,F<,Fbytes,Lbytes").split(",")) System.out.printf("%s %d ", kind, lateCounts.getOrDefault(kind, 0L) / seconds);
        System.out.println();
    }

    /** A bad host is stopped for 30 to 70% of each second, and so is a good one in one second of 30. */
    static class Host {
        double stopped;
        boolean isBad;
        final Random random;
        Host(List<dev.hawser.simulation.world.SimulatedProcess> processes, boolean bad, int number) { random = new Random(p("seed", 1) * 1000L + number); isBad = bad; mood(bad); await(processes); }
        void mood(boolean bad) {
            stopped = bad || random.nextInt(30) == 0 ? random.nextDouble(0.3, 0.7) : random.nextDouble(0.05, 0.3);
            story.cluster.timeline().after(random.nextLong(300_000, 1_700_000), () -> mood(bad));
        }
        void await(List<dev.hawser.simulation.world.SimulatedProcess> processes) {
            double running = isBad ? p("badSlice", p("slice", 3_000)) : p("slice", 3_000);
            long pause = 1 + (long) (random.nextExponential() * running * stopped / (1 - stopped) * (random.nextInt(20) == 0 ? 8 : 0.65));
            processes.forEach(process -> process.pause(pause));
            story.cluster.timeline().after(pause + (long) (random.nextExponential() * running), () -> await(processes));
        }
    }

    static final Map<String, List<Long>> late = new TreeMap<>();
    static final Map<String, Long> lateCounts = new TreeMap<>();

    static void send(String kind, double rate, BiFunction<Writer, Integer, Consumer<Transaction>> body) {
        Timeline timeline = story.cluster.timeline();
        timeline.after((long) (dice.generator().nextExponential() * 1e6 / rate), () -> {
            Writer writer = dice.pick(writers);
            long start = timeline.nowMicros();
            writer.client.when(writer.client.hawser().runAsync(body.apply(writer, dice.between(0, 1 << 20))), (outcome, failure) -> {
                if (outcome instanceof Outcome.Committed<?> committed) {
                    times.computeIfAbsent(kind, k -> new ArrayList<>()).add(timeline.nowMicros() - start);
                    count(kind, committed.attempts());
                    if (p("sumFrom", 999) < 999 && writers.indexOf(writer) % 20 >= p("bad", 4)) times.computeIfAbsent(kind + "OfGood", k -> new ArrayList<>()).add(timeline.nowMicros() - start);
                } else count("failed", 1);
            });
            send(kind, rate, body);
        });
    }
}
