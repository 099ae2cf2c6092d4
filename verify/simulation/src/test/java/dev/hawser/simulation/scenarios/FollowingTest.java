package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.IncrementReader;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup needs of the cluster, under faults and changes. */
class FollowingTest {
    private final Scenario story = new Scenario(3, 3, 3);
    private final Operator operator = new Operator(story);
    private final SimulatedClient backup = operator.client();
    private final IncrementReader reader = new IncrementReader(backup.hawser().feeds(), "*", HistoryPosition.START);

    @ParameterizedTest
    @ValueSource(ints = {-15, 15})
    void incrementsAreDatedByTheSlowestLeaderAndNotByTheGateway(int secondsAhead) {
        story.passMillis(20_000);
        story.gateway().shiftTimeOfDay(Micros.ofSeconds(secondsAhead));
        story.leaderOf("share0").shiftTimeOfDay(Micros.ofSeconds(15));
        long before = now();

        Increment increment = story.await(reader.next());
        while (increment.wholeAtMicros() == 0) {
            increment = story.await(reader.next());
        }

        assertThat(increment.wholeAtMicros()).isBetween(before, now());
    }

    @Test
    void aMergeHoldsNoIncrementUpForTwoSeconds() {
        operator.order("merge", Order.forServer(0));

        for (long end = now() + Micros.ofSeconds(10); now() < end; story.passMillis(5)) {
            long askedAt = now();
            story.await(reader.next());
            assertThat(now() - askedAt).isLessThan(Micros.ofSeconds(2));
        }
        assertThat(story.gateway().catalog().hasSoleDataGroup()).isTrue();
    }

    @Test
    void aCopyIsDatedWhileAStoreIsDownAndMostOfTheHistoryHasExpired() {
        story.cluster.stores().forEach(store -> store.setHistory(new HistorySettings(Micros.ofSeconds(5), 4 << 20)));
        restartAll();
        for (int second = 0; second < 40; second++) {
            story.shares.forEach(share -> operator.fill(share, 1));
            story.passMillis(1_000);
        }
        story.cluster.server(3).kill();
        story.passMillis(2_000);
        Spool.Scratch memory = bytes -> {
            Slice kept = Slice.of(Values.copy(bytes));
            return () -> kept;
        };
        var copy =
                new RollingCopy(backup.hawser().feeds(), "*", new Spool(memory, 1 << 20, name -> true), backup.loop());

        while (!copy.isDone()) {
            story.await(copy.step());
        }

        assertThat(Micros.ofMillis(story.await(copy.findTimeOfDay()).toEpochMilli()))
                .isBetween(now() - Micros.ofSeconds(10), now());
    }

    @Test
    void theChronicleLastsThroughARestartOfAllStores() {
        var index = new IndexDefinition("numbers", "*", "slots", "number", false);
        long start = chronicleAfter(0).through().time();
        long before = now();
        story.await(backup.hawser().adminAsync("create-index", Json.write(index)));
        long after = now();

        restartAll();

        assertThat(chronicleAfter(start).events()).singleElement().satisfies(event -> {
            assertThat(event.index()).isEqualTo(index);
            assertThat(event.at().timeOfDayMicros()).isBetween(before, after);
        });
    }

    private Chronicle chronicleAfter(long time) {
        return Json.read(operator.order("chronicle", Order.forTime(time)), Chronicle.class);
    }

    private void restartAll() {
        story.cluster.stores().forEach(SimulatedServer::kill);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        story.passMillis(2_000);
    }

    private long now() {
        return story.cluster.timeline().nowMicros();
    }
}
