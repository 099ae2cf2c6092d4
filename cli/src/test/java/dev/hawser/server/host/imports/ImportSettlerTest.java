package dev.hawser.server.host.imports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.directory.group.AbandonedImports;
import dev.hawser.testkit.TestCluster;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running gateway ends an abandoned import. The test moves its settler's time, so as not to wait five minutes. */
@Timeout(120)
class ImportSettlerTest {
    private static final long FILLER = -7;

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void itOpensTheSharesOfOneThatHasCommittedAndDiscardsThoseOfAnother(boolean hasCommitted, boolean isSecured)
            throws Exception {
        ClusterPlan plan = ClusterPlan.servers(1);
        try (var cluster = TestCluster.start(isSecured ? plan.secured() : plan)) {
            try (var importer = (HawserClient) cluster.builder().connect()) {
                importer.fillAs(FILLER);
                importer.create(List.of("yard/A", "yard/B"));
                var begun = new LoadNote(LoadNote.State.UNFINISHED, 1, FILLER, Key.EMPTY);
                importer.run(tx -> {
                    List.of("yard/A", "yard/B")
                            .forEach(name -> begun.write(((RawTransaction) tx).writer(name), "file"));
                    CommitNote.await(((RawTransaction) tx).writer("yard/A"), begun);
                });
                importer.setFiller(importer.closedShares(), ClosedShare.pinned(FILLER));
                if (hasCommitted) {
                    importer.run(tx -> assertThat(
                                    CommitNote.decide(((RawTransaction) tx).writer("yard/A"), LoadNote.State.FINISHED))
                            .isNotNull());
                }
            }
            Hawser application = cluster.connect();
            ImportSettler settler = settlerOf(cluster);

            long now = System.nanoTime() / 1_000;
            while (!((HawserClient) application).closedShares().isEmpty()) {
                now += AbandonedImports.PATIENCE_MICROS;
                settler.tick(now);
                Thread.sleep(50);
            }

            assertThat(application.list("")).isEqualTo(hasCommitted ? List.of("yard/A", "yard/B") : List.of());
        }
    }

    private static ImportSettler settlerOf(TestCluster cluster) throws ReflectiveOperationException {
        Object server =
                ((Map<?, ?>) fieldOf(cluster, "running")).values().iterator().next();
        return ((Collection<?>) fieldOf(server, "opened"))
                .stream()
                        .filter(ImportSettler.class::isInstance)
                        .map(ImportSettler.class::cast)
                        .findAny()
                        .orElseThrow();
    }

    private static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
