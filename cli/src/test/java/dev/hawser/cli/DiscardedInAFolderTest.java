package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.host.imports.LoadNote;
import dev.hawser.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A consumer that reads a continuous backup sees as much of a closed share as one that reads the cluster. */
@Timeout(180)
class DiscardedInAFolderTest {
    @ParameterizedTest
    @CsvSource({"discard,false", "reopen,false", "discard,true", "reopen,true"})
    void itStopsAtAClosedShareAndLeavesOutADiscardedOne(String fate, boolean wasImported, @TempDir Path temporary)
            throws Exception {
        Path folder = temporary.resolve("port");
        Path file = temporary.resolve("port.backup");
        try (var cluster = TestCluster.start(1);
                var backup = new RunningBackup(cluster.addresses(), folder)) {
            String address = cluster.addresses();
            Hawser hawser = cluster.connect();
            hawser.createFeed("billing", "yard/*");
            if (wasImported) {
                Path lines = Files.writeString(temporary.resolve("lines"), "{\"share\":\"yard/A\"}");
                hawser("import", "-c", address, lines).succeeded();
            }
            var slots = hawser.create("yard/A").map("slots", String.class);
            hawser.run(tx -> slots.put(tx, "A1", "MSKU1"));
            hawser("backup", "-c", address, file).succeeded();
            hawser("restore", "-c", address, file, "--shares", "yard/A", "--as", "yard/new")
                    .succeeded();
            hawser.run(tx -> slots.put(tx, "A2", "MSKU2"));
            backup.awaitThePresent();

            assertThat(hawser("changes", "yard/*", "--from", folder).failed())
                    .contains("MSKU1", "'yard/new' is still closed")
                    .doesNotContain("\"yard/new", "MSKU2");
            assertThat(hawser("changes", "yard/A", "--from", folder).succeeded())
                    .contains("MSKU2");
            assertThat(hawser("changes", "yard/*", "--from", folder, "--as-operator")
                            .succeeded())
                    .contains("yard/new");

            hawser(fate, "-c", address, "yard/new").succeeded();
            backup.awaitThePresent();

            assertThat(hawser("changes", "yard/*", "--from", folder).succeeded())
                    .contains("MSKU2")
                    .matches(lines -> lines.contains("yard/new") == fate.equals("reopen"))
                    .isEqualTo(hawser("changes", "yard/*", "-c", address, "--consumer", "billing", "--until-now")
                            .succeeded());
        }
    }

    @ParameterizedTest
    @CsvSource({"discard", "reopen"})
    void soItDoesIfTheShareWasClosedBeforeTheBackupBegan(String fate, @TempDir Path temporary) throws Exception {
        Path folder = temporary.resolve("port");
        Path file = temporary.resolve("port.backup");
        try (var cluster = TestCluster.start(1)) {
            String address = cluster.addresses();
            Hawser operator = cluster.builder().asOperator().connect();
            operator.create("yard/A");
            hawser("backup", "-c", address, file).succeeded();
            hawser("restore", "-c", address, file, "--shares", "yard/A", "--as", "yard/new")
                    .succeeded();
            try (operator;
                    var backup = new RunningBackup(address, folder)) {
                backup.awaitThePresent();
                Share restored = operator.open("yard/new");
                operator.run(tx -> {
                    restored.map("slots", String.class).put(tx, "A1", "MSKU1");
                    new LoadNote(LoadNote.State.FINISHED, 1, 0, Key.EMPTY)
                            .write(((RawTransaction) tx).writer("yard/new"), "copied");
                });
                hawser(fate, "-c", address, "yard/new").succeeded();
                if (fate.equals("reopen")) {
                    operator.delete("yard/new", operator.locate("yard/new").id());
                }
                backup.awaitThePresent();

                assertThat(hawser("changes", "yard/*", "--from", folder)
                                .succeeded()
                                .contains("MSKU1"))
                        .isEqualTo(fate.equals("reopen"));
            }
        }
    }

    @Test
    void aShareThatWasAboutToOpenAtTheBaseLosesNoCommit(@TempDir Path temporary) throws Exception {
        Path folder = temporary.resolve("port");
        try (var cluster = TestCluster.start(1)) {
            var filler = (HawserClient) cluster.connect();
            filler.fillAs(Filling.BY_A_RESTORE);
            Share share = filler.create("yard/new");
            filler.run(tx -> LoadNote.finished(0).write(((RawTransaction) tx).writer("yard/new"), "restore"));
            try (var backup = new RunningBackup(cluster.addresses(), folder)) {
                backup.awaitThePresent();
                filler.run(tx -> share.map("slots", String.class).put(tx, "A1", "MSKU1"));
                backup.awaitThePresent();
            }
            filler.reopen(filler.closedShares());
            filler.run(tx -> share.map("slots", String.class).put(tx, "A2", "MSKU2"));
            filler.delete("yard/new", filler.locate("yard/new").id());

            try (var backup = new RunningBackup(cluster.addresses(), folder)) {
                backup.awaitThePresent();
            }

            assertThat(hawser("changes", "yard/*", "--from", folder).succeeded())
                    .contains("MSKU2");
        }
    }
}
