package dev.hawser.simulation.scenarios;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.simulation.acts.ColdStart;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a power cut, the groups that have all their stores serve. The act throws if one does not. */
class ColdStartTest {
    @ParameterizedTest
    @CsvSource({"2, 0", "2, 1", "2, 3", "3, 2", "4, 1"})
    void sparesMakeItNeedNoMoreStores(int groups, int spares) {
        var start = new ColdStart(new Dice(1), new Timeline(null), groups, spares);
        ClusterStatus status = start.awaitSettled();

        start.playWithout(status, status.groups().get(2).wanted()::contains);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-cold-start-cannot-spare-the-first-three-stores.md",
            withExceptions = Violation.class)
    void itCanSpareAStoreOfTheDirectory() {
        var start = new ColdStart(new Dice(1), new Timeline(null), 4, 0);
        ClusterStatus status = start.awaitSettled();

        start.playWithout(status, status.groups().get(0).wanted()::contains);
    }
}
