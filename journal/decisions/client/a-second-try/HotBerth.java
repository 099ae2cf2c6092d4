package dev.hawser.simulation.scenarios;

import dev.hawser.Outcome;
import dev.hawser.Transaction;
import dev.hawser.simulation.cluster.*;
import dev.hawser.simulation.world.*;
import java.util.*;
import java.util.function.*;

/** The hot berth of peak in the simulation, which counts hops and packets but no work. It takes a hop's microseconds and a seed. -Dst=true adds stalls, and -Dk=5 makes them five times as frequent. */
public class HotBerth {
    static Scenario story;
    static final Random random = new Random();
    static final Map<String, List<Long>> times = new TreeMap<>();
    static final Map<String, Integer> runs = new TreeMap<>();
    static final Random stalls = new Random(7);
    static long asks, packets, bytes, meshPackets;

    public static void main(String[] args) {
        long seed = Long.parseLong(args[1]);
        random.setSeed(seed);
        Shape plain = Shapes.with(Shape.plain(3, 3, 1), dev.hawser.replication.ReplicationSettings.defaults());
        story = new Scenario(plain.withGatewaysOnStores(), seed);
        List<SimulatedServer> apart = new ArrayList<>();
        for (int i = 0; i < 6; i++) apart.add(story.cluster.addServer(false, true));
        apart.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        List<Writer> hot = new ArrayList<>(), busy = new ArrayList<>();
        for (int i = 0; i < 120; i++) hot.add(new Writer(story, story.shares, List.of(apart.get(i % 6))));
        for (int i = 0; i < 4; i++) busy.add(new Writer(story, List.of("yard"), List.of(apart.get(i))));
        story.cluster.network().setWeather(Weather.calm(Integer.parseInt(args[0])));
        send("status", 2500, busy, (w, n) -> tx -> w.share("yard").counter("c" + n).add(tx, 1));
        send("header", Integer.getInteger("h", 100), hot, (w, n) -> tx -> w.rewrite(tx, "share0", "header"));
        send("entry", 1900, hot, (w, n) -> tx -> {
            w.share("share0").counter("e" + (n + 1) % 256).get(tx);
            w.share("share0").counter("e" + (n + 255) % 256).get(tx);
            w.rewrite(tx, "share0", "e" + n);
        });
        story.passMillis(1000); for (int i = 0; i < 120; i++) { Writer w = hot.get(i); story.cluster.timeline().after(i * 10_000L, () -> w.client.hawser().runAsync(tx -> w.rewrite(tx, "share0", "header"))); } story.passMillis(3000);
        if (Boolean.getBoolean("st")) {
            for (int d = 0; d < 12; d++) { int dd = d; stall((d < 4 ? 100_000 : 1_000_000) / Integer.getInteger("k", 1), p -> { for (int i = dd; i < hot.size(); i += 12) hot.get(i).client.process().pause(p); }); }
            for (var g : apart) stall(500_000 / Integer.getInteger("k", 1), p -> g.process().pause(p));
        }
        if (Boolean.getBoolean("micro")) {
            if (!Boolean.getBoolean("nod")) for (int d = 0; d < 12; d++) { int dd = d; micro(p -> { for (int i = dd; i < hot.size(); i += 12) hot.get(i).client.process().pause(p); }); }
            if (!Boolean.getBoolean("nog")) for (var g : apart) micro(p -> g.process().pause(p));
        }
        story.passMillis(1000);
        times.clear();
        runs.clear();
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.links().setTap((from, to, fromProcess, sent) -> {
            if (fromProcess) for (var m : Wiretap.unpack(true, sent)) if (m instanceof dev.hawser.kernel.wire.ToGateway.AskTurn) asks++;
            if (from.equals(leader.host())) { packets++; bytes += sent.length; }
        });
        Map<Integer, Long> last = new HashMap<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            Long now = story.cluster.timeline().nowMicros();
            if (from == leader.id() && to.server() != from && !now.equals(last.put(to.server(), now))) meshPackets++;
            return true;
        });
        story.passMillis(5000);
        times.forEach((kind, all) -> {
            Collections.sort(all);
            System.out.printf("%s %.1f/%.1f/%.1f x%.2f; ", kind, all.stream().mapToLong(t -> t).average().orElse(0) / 1e3,
                    all.get(all.size() * 99 / 100) / 1e3, all.get(all.size() - 1) / 1e3, 1.0 * runs.get(kind) / all.size());
        });
        System.out.printf("asks %d; leader's packets %d %d%n", asks / 5, meshPackets / 5, packets / 5);
    }

    static void micro(LongConsumer pause) {
        story.cluster.timeline().after((long) (stalls.nextExponential() * 4000), () -> {
            long p = 1 + (long) (stalls.nextExponential() * 2000);
            pause.accept(p);
            story.cluster.timeline().after(p, () -> micro(pause));
        });
    }

    static void stall(long gap, LongConsumer pause) {
        story.cluster.timeline().after((long) (stalls.nextExponential() * gap), () -> {
            long p = stalls.nextLong(5000, 45000);
            pause.accept(p);
            story.cluster.timeline().after(p, () -> stall(gap, pause));
        });
    }

    static void send(String kind, double rate, List<Writer> writers, BiFunction<Writer, Integer, Consumer<Transaction>> body) {
        Timeline timeline = story.cluster.timeline();
        timeline.after((long) (random.nextExponential() * 1e6 / rate), () -> {
            Writer writer = writers.get(random.nextInt(writers.size()));
            long start = timeline.nowMicros();
            writer.client.when(writer.client.hawser().runAsync(body.apply(writer, random.nextInt(256))), (outcome, failure) -> {
                times.computeIfAbsent(kind, k -> new ArrayList<>()).add(timeline.nowMicros() - start);
                runs.merge(kind, outcome instanceof Outcome.Committed<?> committed ? committed.attempts() : 1000, Integer::sum);
            });
            send(kind, rate, writers, body);
        });
    }
}
