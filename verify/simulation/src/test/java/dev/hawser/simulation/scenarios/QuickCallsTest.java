package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Overlapping calls with quick bodies all commit, and in their order, whatever they wait for while one server fails or stops. The property
 * {@code order.seeds} asks for more seeds.
 */
class QuickCallsTest {
    private static final int JOBS = 4;

    private enum Fault {
        NONE,
        KILL,
        FREEZE,
        STOP,
        LATE_BALLOTS
    }

    /** What a call does before it writes the entry that all of them write. */
    private enum Kind {
        NOTHING,
        REWRITES_HOT,
        READS_HOT,
        READS_OWN,
        PUTS_ANOTHER,
        PUTS_ONE_FOR_EACH_RUN,
        MOVES_WHAT_IT_READS
    }

    @Test
    void noneIsRefusedForTheTimeThatItWaits() {
        List<String> failures = LongStream.rangeClosed(1, Long.getLong("order.seeds", 40))
                .mapToObj(QuickCallsTest::play)
                .flatMap(List::stream)
                .toList();

        assertThat(failures).isEmpty();
    }

    private static List<String> play(long seed) {
        var dice = new Dice(seed);
        var story = new Scenario(Shape.plain(3, 3, dice.oneOf(1, 3, 3)), seed);
        boolean isOpen = dice.chance(0.6);
        SimulatedClient page = isOpen ? story.connect() : story.cluster.newClient(0);
        List<Share> shares = story.shares.stream()
                .map(name -> isOpen ? page.share(name) : story.await(page.findRemote(name)))
                .toList();
        String lastShare = story.shares.get(story.shares.size() - 1);
        story.await(page.hawser().runAsync(tx -> {
            SharedList<String> jobs = shares.get(0).list("jobs", String.class);
            for (int job = 0; job < JOBS; job++) {
                jobs.append(tx, "job" + job, "");
                jobs.append(tx, "anchor" + job, "");
            }
        }));
        var rivals = new Writers(story, 2, story.cluster.gateways());
        story.cluster.links().lengthen(page.name(), dice.scaled(100, 10_000));
        story.cluster.network().setWeather(Weather.calm(2_000));
        rivals.repeat("rival", (writer, tx) -> {
            writer.rewrite(tx, "share0", "hot");
            writer.rewrite(tx, lastShare, "far");
        });
        story.passMillis(200);

        List<Kind> kinds = new ArrayList<>(dice.some(dice.between(1, 3), List.of(Kind.values())));
        kinds.add(Kind.NOTHING);
        Fault fault = dice.pick(List.of(Fault.values()));
        SharedMap<String, Integer> notes = dice.pick(shares).map("notes", Integer.class);
        List<CompletableFuture<? extends Outcome<?>>> puts = new ArrayList<>();
        List<CompletableFuture<? extends Outcome<?>>> moves = new ArrayList<>();
        int faultAt = dice.between(0, 10);
        for (int i = 0; i < 30; i++) {
            if (i == faultAt) {
                strike(fault, story, dice.chance(0.5) ? lastShare : dice.pick(story.shares));
            }
            Kind kind = dice.pick(kinds);
            Share other = dice.pick(shares);
            int number = i;
            // A mover writes nothing else, so that later calls can pass it.
            boolean isMover = kind == Kind.MOVES_WHAT_IT_READS;
            var call = page.hawser().runAsync(tx -> {
                prepare(kind, tx, shares.get(0), notes, other.map("notes", Integer.class));
                if (!isMover) {
                    notes.put(tx, "mine", number);
                }
            });
            (isMover ? moves : puts).add(call);
            story.passMillis(dice.oneOf(0, 0, 0, 5, 30, 600));
        }

        List<String> failures = Stream.concat(puts.stream(), moves.stream())
                .map(story::await)
                .filter(outcome -> !(outcome instanceof Outcome.Committed))
                .map(outcome -> "seed %d, %s, open %s, %s: %s".formatted(seed, fault, isOpen, kinds, outcome))
                .toList();
        assertThat(puts.stream()
                        .flatMap(call -> call.join() instanceof Outcome.Committed<?> done
                                ? Stream.of(done.time())
                                : Stream.<Long>empty())
                        .toList())
                .as("seed %d", seed)
                .isSorted();
        return failures;
    }

    private static void prepare(
            Kind kind, Transaction tx, Share busy, SharedMap<String, Integer> own, SharedMap<String, Integer> other) {
        switch (kind) {
            case NOTHING -> {}
            case REWRITES_HOT -> busy.counter("hot").set(tx, busy.counter("hot").get(tx) + 1);
            case READS_HOT -> busy.counter("hot").get(tx);
            case READS_OWN -> own.get(tx, "mine");
            case PUTS_ANOTHER -> other.put(tx, "another", 1);
            case PUTS_ONE_FOR_EACH_RUN -> other.put(tx, "run" + tx.attempt(), 1);
            case MOVES_WHAT_IT_READS -> {
                long job = busy.counter("hot").get(tx) % JOBS;
                busy.list("jobs", String.class).moveAfter(tx, "job" + job, "anchor" + job);
            }
        }
    }

    private static void strike(Fault fault, Scenario story, String share) {
        SimulatedServer leader = story.leaderOf(share);
        switch (fault) {
            case NONE -> {}
            case KILL -> leader.kill();
            case FREEZE -> leader.process().pause(Micros.ofSeconds(6));
            case STOP -> leader.stop();
            // On busy machines a failover can take so long, and commits go into doubt.
            case LATE_BALLOTS -> {
                Runnable heal = story.loseBallotsOf(share);
                story.cluster.timeline().after(Micros.ofSeconds(3), heal);
            }
        }
    }
}
