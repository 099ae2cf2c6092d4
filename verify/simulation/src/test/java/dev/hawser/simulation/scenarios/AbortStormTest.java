package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedProcess;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Weather;
import dev.hawser.simulation.world.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A quarter of the port's hot berth, whose stores pay for their work. Once its entries queue, every edit needs a turn. If those turns
 * cost the leader more than it has, the queue outlasts whatever caused it.
 */
class AbortStormTest {
    private static final int WRITERS = 60;
    private static final int ENTRIES = 64;
    private static final double EDITS_PER_MILLI = 0.48;
    private static final double HEADERS_PER_MILLI = 0.08;

    /** A call that fails, or never ends, takes for ever. */
    private static final class Call {
        long tookMillis = Long.MAX_VALUE;
    }

    private final long seed = Long.getLong("seed", 1);
    private final Dice dice = new Dice(seed);
    private final Scenario story = new Scenario(
            Shapes.of(Shape.plain(3, 3, 1), 1, 500, StoreSettings.DEFAULT)
                    .with(ReplicationSettings.defaults())
                    .withGatewaysOnStores(),
            seed);
    private final List<SimulatedServer> gateways =
            List.of(story.cluster.addServer(false, true), story.cluster.addServer(false, true));

    @Test
    void aHotShareThatHasQueuedForASlowLeaderIsSoonCalmAgainAndFailsNoCall() {
        assertCalmAfterASlowSpell(new Work(30_000, 300), 6, 4, 5);
    }

    /** Its lane could not carry the turns of even a short queue. */
    @Test
    void soIsOneWhoseLeaderHasHalfAsMuchToSpare() {
        assertCalmAfterASlowSpell(new Work(60_000, 600), 3, 2, 8);
    }

    /** The calm load takes over four fifths of it, so a queued edit must cost less than a calm one. */
    @Test
    void andOneWhoseLeaderHasStillLess() {
        assertCalmAfterASlowSpell(new Work(60_000, 850), 3, 4, 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFrozenLeaderFailsNoCallThoughItsSuccessorIsSoManyTimesAsSlowForSixSeconds(int timesAsSlow) {
        var work = new Work(60_000, 850);
        Writers crowd = begin(work);
        List<Call> calls = offer(crowd, 3);

        story.leaderOf("share0").process().pause(Micros.ofSeconds(60));
        story.cluster.stores().forEach(store -> store.process().setWork(work.times(timesAsSlow)));
        calls.addAll(offer(crowd, 6));
        story.cluster.stores().forEach(store -> store.process().setWork(work));
        calls.addAll(offer(crowd, 6));
        List<Call> later = offer(crowd, 1);
        story.passMillis(1_000);

        assertThat(millisAt(calls, 100)).isLessThan(10_000);
        assertThat(millisAt(later, 99)).isLessThan(100);
    }

    /** Each handoff waits in the leader's inbox, which the entries keep full. */
    @Test
    @ExpectedToFail("journal/bugs/the-abort-storm.md")
    void theHeaderKeepsItsRateWhileTheEntriesDrain() {
        var work = new Work(60_000, 850);
        Writers crowd = begin(work);
        offer(crowd, 2);
        SimulatedProcess leader = story.leaderOf("share0").process();
        leader.setWork(work.times(3));
        offer(crowd, 4);
        leader.setWork(work);
        long before = headersIn(crowd);

        offer(crowd, 2);

        assertThat(headersIn(crowd) - before).isGreaterThan((long) (2_000 * HEADERS_PER_MILLI));
    }

    private static long headersIn(Writers crowd) {
        Writer any = crowd.all.get(0);
        return any.share("share0").counter("header").get(any.client.hawser().snapshot());
    }

    @Test
    void anEditThatHasToQueueCostsTheLeaderOneRequestAndOneAttempt() {
        Writers crowd = begin(new Work(60_000, 2_000));
        offer(crowd, 3);
        Map<Class<?>, Integer> sent = new HashMap<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (gateways.stream().anyMatch(gateway -> gateway.id() == from)) {
                Wiretap.unpack(to, parcel).forEach(message -> sent.merge(message.getClass(), 1, Integer::sum));
            }
            return true;
        });

        List<Call> calls = offer(crowd, 2);

        assertThat(millisAt(calls, 10)).as("they do queue").isGreaterThan(500);
        assertThat(sent.get(ToGroup.QueueForTurn.class)).isLessThan(calls.size());
        assertThat(sent.get(ToGroup.Validate.class)).isLessThan(calls.size());
    }

    private Writers begin(Work work) {
        gateways.forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        var crowd = new Writers(story, WRITERS, gateways);
        story.cluster.network().setWeather(Weather.calm(1_500));
        story.cluster.stores().forEach(store -> store.process().setWork(work));
        return crowd;
    }

    private void assertCalmAfterASlowSpell(Work work, int timesAsSlow, int slowSeconds, int secondsToDrain) {
        Writers crowd = begin(work);
        offer(crowd, 2);
        List<Call> calm = offer(crowd, 1);

        SimulatedProcess leader = story.leaderOf("share0").process();
        leader.setWork(work.times(timesAsSlow));
        List<Call> slow = offer(crowd, slowSeconds);
        leader.setWork(work);
        List<Call> draining = offer(crowd, secondsToDrain);
        List<Call> later = offer(crowd, 1);
        story.passMillis(1_000);

        assertThat(millisAt(calm, 50)).isLessThan(20);
        assertThat(millisAt(slow, 50)).isGreaterThan(500);
        assertThat(millisAt(later, 50)).isLessThan(20);
        assertThat(List.of(slow, draining, later))
                .allSatisfy(calls -> assertThat(millisAt(calls, 100)).isLessThan(10_000));
        assertThat(millisAt(later, 99)).isLessThan(100);
    }

    private List<Call> offer(Writers crowd, int seconds) {
        List<Call> calls = new ArrayList<>();
        for (int millis = 0; millis < 1_000 * seconds; millis++) {
            Writer writer = dice.pick(crowd.all);
            if (dice.chance(EDITS_PER_MILLI)) {
                int entry = dice.between(1, ENTRIES);
                calls.add(start(writer, tx -> edit(tx, writer, entry)));
            } else if (dice.chance(HEADERS_PER_MILLI / (1 - EDITS_PER_MILLI))) {
                calls.add(start(writer, tx -> writer.rewrite(tx, "share0", "header")));
            }
            story.passMillis(1);
        }
        return calls;
    }

    private static void edit(Transaction tx, Writer writer, int entry) {
        SharedMap<Integer, String> schedule = writer.share("share0").map("schedule", Integer.class, String.class);
        for (int neighbour = entry - 1; neighbour <= entry + 1; neighbour++) {
            var unused = schedule.get(tx, neighbour);
        }
        schedule.put(tx, entry, "%128s".formatted(tx.id()));
    }

    private Call start(Writer writer, Consumer<Transaction> body) {
        var call = new Call();
        Timeline timeline = story.cluster.timeline();
        long startMicros = timeline.nowMicros();
        writer.client.when(writer.client.hawser().runAsync(body), (outcome, failure) -> {
            if (outcome instanceof Outcome.Committed) {
                call.tookMillis = (timeline.nowMicros() - startMicros) / 1_000;
            }
        });
        return call;
    }

    private static long millisAt(List<Call> calls, int percentile) {
        long[] millis =
                calls.stream().mapToLong(call -> call.tookMillis).sorted().toArray();
        return millis[(millis.length - 1) * percentile / 100];
    }
}
