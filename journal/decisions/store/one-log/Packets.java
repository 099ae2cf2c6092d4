package dev.hawser.simulation.scenarios;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.*;

/** Counts the leader's parcels, and its packets: the parcels for one server at one instant count as one. */
public final class Packets {
    public static void main(String[] a) {
        for (String spec : a) {
            int[] n = Arrays.stream(spec.split(",")).mapToInt(Integer::parseInt).toArray();
            run(n[0], n[1], n[2], n[3], n[4], n[5]);
        }
    }

    static void run(int groups, int gateways, int rate, int hot, int seed, int processes) {
        var story = new Scenario(Shape.plain(3, 3, groups).with(dev.hawser.replication.ReplicationSettings.defaults()), seed);
        while (story.cluster.gateways().size() < gateways) story.cluster.addServer(false, true).start();
        story.cluster.awaitReady();
        int leader = story.leaderOf("share0").id();
        var time = story.cluster.timeline();
        List<Writer> writers = new ArrayList<>(), hots = new ArrayList<>();
        for (int i = 0; i < processes; i++) writers.add(new Writer(story, story.shares, List.of(story.cluster.gateways().get(i % gateways))));
        for (int i = 0; i < hot; i++) hots.add(new Writer(story, story.shares, List.of(story.cluster.gateways().get(i % gateways))));
        List<Long> waits = new ArrayList<>();
        var random = new Random(seed);
        int[] count = {0};
        Runnable[] next = new Runnable[1];
        // A rate of 0 is one writer that commits as soon as it has its last answer.
        next[0] = () -> {
            // One process on each gateway is a service, and the services make nine tenths of the commits.
            Writer w = writers.get(random.nextInt(random.nextInt(10) == 0 ? processes : gateways));
            String name = "n" + count[0]++ % 5000, share = story.shares.get(random.nextInt(groups));
            long start = time.nowMicros();
            w.client.when(w.client.hawser().runAsync(tx -> w.rewrite(tx, share, name)), (outcome, failure) -> {
                if (!(outcome instanceof dev.hawser.Outcome.Committed<?>)) throw new AssertionError(outcome + " " + failure);
                waits.add(time.nowMicros() - start);
                if (rate == 0) time.after(1, next[0]);
            });
            if (rate > 0) time.after(Math.round(random.nextExponential() * 1e6 / rate), next[0]);
        };
        next[0].run();
        for (Writer w : hots) w.repeat("h", tx -> w.rewrite(tx, "share0", "hot"));
        story.passMillis(700);
        waits.clear();
        hots.forEach(Writer::resetScore);
        Map<Mailbox.Kind, Integer> out = new TreeMap<>();
        Set<List<Long>> sent = new HashSet<>(), got = new HashSet<>();
        long[] bytes = {0};
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (from == leader && to.server() != leader) {
                out.merge(to.kind(), 1, Integer::sum);
                sent.add(List.of(time.nowMicros(), (long) to.server()));
                bytes[0] += parcel.length;
            } else if (from != leader && to.server() == leader) got.add(List.of(time.nowMicros(), (long) from));
            return true;
        });
        int[] verdicts = {0, 0};
        story.cluster.links().setTap((from, to, fromProcess, packet) -> {
            var all = dev.hawser.simulation.cluster.Wiretap.unpack(fromProcess, packet);
            boolean hasFrame = all.stream().anyMatch(m -> m instanceof dev.hawser.kernel.wire.ToProcess.FramePart);
            verdicts[hasFrame ? 1 : 0] += (int) all.stream().filter(m -> m instanceof dev.hawser.kernel.wire.ToProcess.Committed).count();
        });
        story.passMillis(1000);
        System.out.printf("verdicts without a frame %d, with one %d%n", verdicts[0], verdicts[1]);
        int commits = waits.size();
        Collections.sort(waits);
        System.out.printf("groups %d gw %d rate %d seed %d: %d commits/s, p50 %.2f ms, p99 %.2f ms, hot %d/s; packets out %d in %d; KB out %d; parcels %s%n",
                groups, gateways, rate, seed, commits, waits.get(commits / 2) / 1e3,
                waits.get(commits * 99 / 100) / 1e3,
                hots.stream().mapToInt(w -> w.commits).sum(), sent.size(), got.size(), bytes[0] >> 10, out);
    }
}
