package dev.hawser.server.gateway;

import static dev.hawser.kernel.wire.Section.Kind.ENTRIES;
import static dev.hawser.server.gateway.Scene.add;
import static dev.hawser.server.gateway.Scene.delete;
import static dev.hawser.server.gateway.Scene.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.ShareEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A base is folded seldom, and so has some of the entries that are still in the tail. */
class FoldingAheadTest {
    private final Scene scene =
            new Scene(GatewaySettings.DEFAULT.withRetentions(Micros.ofSeconds(1), Micros.ofSeconds(60)));
    private final ShareEntry yard = scene.yard;
    private final List<Long> times = new ArrayList<>();

    @Test
    void aBusyShareIsFoldedOnceInSevenSeconds() {
        scene.process(yard);
        addForSeconds(20);
        int before = scene.copies.tasks;

        addForSeconds(70);

        assertThat(scene.copies.tasks - before).isEqualTo(10);
    }

    @Test
    void aCopyHasEachEntryOnceWhereverTheBaseStands() {
        scene.process(yard);
        for (int second = 0; second < 20; second++) {
            addForSeconds(1);
            assertThat(scene.process(yard).counters(yard)).isEqualTo(Map.of("n", (long) times.size()));
        }
    }

    @Test
    void aProcessWithinTheTailGetsEveryCommitAndOneBeyondItGetsEachOnce() {
        ScriptedProcess slow = scene.process(yard);
        for (int seconds : new int[] {9, 9, 9, 12, 13}) {
            scene.first.commit(yard, set("gone", 1));
            scene.runMillis(100);
            int before = times.size();
            slow.entryTimes.clear();
            slow.sections.clear();
            slow.congest();
            if (seconds < 10) {
                times.add(scene.first.commit(yard, add("n", 1), delete("gone")));
            }
            addForSeconds(seconds);
            slow.drain();
            scene.runMillis(100);

            assertThat(slow.counters(yard)).containsEntry("n", (long) times.size());
            if (seconds < 10) {
                assertThat(slow.sections).containsOnly(ENTRIES);
                assertThat(slow.entryTimes).isEqualTo(times.subList(before, times.size()));
            }
        }
    }

    @Test
    void noBasePassesAGroupThatLagsByLessThanTheTail() {
        ScriptedProcess watcher = scene.process(yard, scene.berth);
        scene.second.batchMicros = Micros.ofSeconds(6);
        addForSeconds(10);

        for (int second = 0; second < 15; second++) {
            long view = watcher.view;
            addForSeconds(1);
            assertThat(watcher.view).isGreaterThan(view);
        }
    }

    private void addForSeconds(int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            times.add(scene.first.commit(yard, add("n", 1)));
            scene.runMillis(100);
        }
    }
}
