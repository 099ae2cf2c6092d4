package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Section;
import dev.hawser.server.directory.ShareEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the network, the groups and the links do, each frame shows exactly the commits up to its view. */
class RandomFramesTest {
    private static final int SEEDS = 8;
    private static final Map<Long, Long> NET_CHANGES_BY_SEED = new ConcurrentHashMap<>();

    private Scene scene = new Scene(GatewaySettings.DEFAULT
            .withTail(Micros.ofMillis(200), 500)
            .withRetentions(Micros.ofSeconds(1), Micros.ofSeconds(1)));
    private List<ShareEntry> shares = List.of(scene.yard, scene.berth, scene.gate);
    private final List<Commit> commits = new ArrayList<>();
    private final List<ScriptedProcess> processes = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom();
    private int framesChecked;

    private record Commit(long time, ShareEntry share, Change change) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyFrameIsTheStateAtItsView(long seed) {
        random = new SplittableRandom(seed);
        for (int i = 0; i < 3; i++) {
            processes.add(checked(scene.process()));
        }
        scene.network = this::lossy;
        for (int step = 0; step < 3_000; step++) {
            commitSomething();
            disturbSomething();
            scene.runMillis(random.nextInt(15));
        }

        scene.network = message -> List.of(0L);
        processes.replaceAll(process -> checked(process.resume()));
        scene.runMillis(10_000);
        assertThat(processes).allMatch(process -> process.view > scene.clock.now() - Micros.ofSeconds(1));
        assertThat(framesChecked).isGreaterThan(300);
        NET_CHANGES_BY_SEED.put(seed, scene.report().totals().netChanges());

        provokeNetChanges();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void soItIsWhereBasesAreFoldedLateAndAheadOfTheirTails(long seed) {
        scene = new Scene(GatewaySettings.DEFAULT
                .withTail(Micros.ofSeconds(6), 5_000)
                .withRetentions(Micros.ofSeconds(seed * seed), Micros.ofSeconds(1)));
        shares = List.of(scene.yard, scene.berth, scene.gate);
        random = new SplittableRandom(seed);
        for (int i = 0; i < 3; i++) {
            processes.add(checked(scene.process()));
        }
        scene.network = this::lossy;
        for (int step = 0; step < 2_000; step++) {
            commitSomething();
            disturbSomething();
            if (random.nextInt(40) == 0) {
                scene.copies.hold();
            } else if (random.nextInt(10) == 0) {
                scene.copies.release();
            }
            scene.runMillis(random.nextInt(200));
        }

        assertThat(framesChecked).isGreaterThan(300);
    }

    /** How many net changes one seed's faults bring about is luck: from 0 to 20, and 8 on average. */
    @AfterAll
    static void theFaultsThemselvesLeadToNetChanges() {
        if (NET_CHANGES_BY_SEED.size() == SEEDS) {
            assertThat(NET_CHANGES_BY_SEED.values().stream()
                            .mapToLong(count -> count)
                            .sum())
                    .isGreaterThanOrEqualTo(SEEDS);
        }
    }

    /**
     * Leaves every process behind every share's tail, but not behind a forgotten delete. Tails are folded once a second,
     * so the congestion must last longer than deletes are kept, and its first part has none.
     */
    private void provokeNetChanges() {
        processes.forEach(process -> process.askToOpen(scene.yard, scene.berth, scene.gate));
        scene.runMillis(500);
        for (ScriptedProcess process : processes) {
            process.congest();
            process.sections.clear();
        }
        for (ShareEntry share : shares) {
            commit(share, Scene.add("sum", 1));
        }
        scene.runMillis(500);
        for (int step = 0; step < 90; step++) {
            commitSomething();
            scene.runMillis(10);
        }

        processes.forEach(ScriptedProcess::drain);
        scene.runMillis(500);
        for (ScriptedProcess process : processes) {
            assertThat(process.sections)
                    .filteredOn(Section.Kind.NET_CHANGE::equals)
                    .hasSize(shares.size());
            assertThat(process.view).isGreaterThanOrEqualTo(commits.get(commits.size() - 1).time);
        }
    }

    private List<Long> lossy(Message message) {
        int luck = random.nextInt(100);
        return luck == 0
                ? List.of()
                : luck == 1
                        ? List.of(0L, random.nextLong(400_000))
                        : List.of(luck == 2 ? random.nextLong(30_000) : 100L);
    }

    private void commitSomething() {
        ShareEntry share = shares.get(random.nextInt(shares.size()));
        ScriptedLeader leader = leaderOf(share);
        String key = "k" + random.nextInt(30);
        if (random.nextInt(5) > 0) {
            commit(share, random.nextBoolean() ? Scene.set(key, random.nextInt(100)) : Scene.delete(key));
            return;
        }
        // Adds are the one thing that may be applied out of time order, and they show if one is applied twice.
        Change add = Scene.add("sum", 1 + random.nextInt(100));
        long proposal = leader.prepare(share);
        commits.add(new Commit(proposal, share, add));
        scene.loop.schedule(random.nextLong(40_000), () -> leader.decide(proposal, proposal, share, add));
    }

    private void commit(ShareEntry share, Change change) {
        commits.add(new Commit(leaderOf(share).commit(share, change), share, change));
    }

    private ScriptedLeader leaderOf(ShareEntry share) {
        return share.group() == 1 ? scene.first : scene.second;
    }

    private void disturbSomething() {
        int which = random.nextInt(processes.size());
        ScriptedProcess process = processes.get(which);
        ScriptedLeader leader = random.nextBoolean() ? scene.first : scene.second;
        switch (random.nextInt(300)) {
            case 0, 1, 2 -> process.congest();
            case 3, 4, 5 -> process.drain();
            case 6 -> processes.set(which, checked(process.resume()));
            case 7 -> {
                process.disconnect();
                processes.set(which, checked(scene.process()));
            }
            case 8 -> leader.failOver();
            case 9, 10, 11, 12 -> leader.forgetFeed();
            case 13, 14, 15, 16, 17, 18 -> process.askToOpen(shares.get(random.nextInt(shares.size())));
            default -> {}
        }
        scene.settle();
    }

    private ScriptedProcess checked(ScriptedProcess process) {
        process.onFrame = () -> shares.stream().filter(process::holds).forEach(share -> {
            assertThat(process.counters(share)).isEqualTo(stateAt(share, process.view));
            framesChecked++;
        });
        return process;
    }

    private Map<String, Long> stateAt(ShareEntry share, long view) {
        Map<Key, byte[]> objects = new TreeMap<>();
        for (Commit commit : commits) {
            if (commit.share.equals(share) && commit.time <= view) {
                objects.compute(commit.change.key(), (key, before) -> commit.change.applyTo(before));
            }
        }
        Map<String, Long> counters = new TreeMap<>();
        objects.forEach((key, object) -> counters.put(key.toString(), Counter.valueOf(object)));
        return counters;
    }
}
