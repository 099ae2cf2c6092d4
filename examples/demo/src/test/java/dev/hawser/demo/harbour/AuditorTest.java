package dev.hawser.demo.harbour;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Transaction;
import dev.hawser.testkit.TestCluster;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class AuditorTest {
    @Test
    void acceptsTheCrewsWorkAndCatchesALostADoubledAndAStrayContainer() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            Hawser hawser = cluster.connect();
            List<Area> areas = Area.openAll(hawser);
            Set<String> numbers = hawser.transact(tx -> Stock.load(tx, areas));
            Supplier<Optional<String>> audit = () -> {
                var auditor = new Auditor(areas, numbers);
                auditor.check(hawser.snapshot());
                return auditor.violation();
            };
            var crew = new Crew("Crane 1", hawser);
            List<Consumer<Transaction>> jobs = List.of(crew::restack, tx -> crew.lift(tx, 0), crew::reportTemperature);
            for (int i = 0; i < 30; i++) {
                hawser.run(jobs.get(i % jobs.size()));
            }
            assertThat(areas.get(0).lifts().get(hawser.snapshot())).isPositive();
            assertThat(audit.get()).isEmpty();

            Area area = areas.get(0);
            String full = area.slots().keys(hawser.snapshot()).get(0);
            String empty = area.emptySlots(hawser.snapshot()).get(0);
            Box box = area.slots().require(hawser.snapshot(), full);
            hawser.run(tx -> area.slots().put(tx, empty, box));
            assertThat(audit.get().orElseThrow()).contains("two slots");

            hawser.run(tx -> List.of(full, empty).forEach(slot -> area.slots().delete(tx, slot)));
            assertThat(audit.get().orElseThrow()).contains("no slot");

            hawser.run(tx -> area.slots().put(tx, "99Z", box));
            assertThat(audit.get().orElseThrow()).contains("outside");
        }
    }
}
