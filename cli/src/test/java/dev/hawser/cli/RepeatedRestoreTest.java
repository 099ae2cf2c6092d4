package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores of overlapping sets of shares, each of which refers to the next. */
class RepeatedRestoreTest {
    private static final List<String> SHARES = List.of("a1", "a2", "b1", "b2");

    private final TestCluster cluster = TestCluster.start(1);
    private final Path backup;

    RepeatedRestoreTest(@TempDir Path folder) throws IOException {
        backup = folder.resolve("port.backup");
        Path lines = Files.write(
                folder.resolve("port.jsonl"),
                IntStream.range(0, SHARES.size())
                        .mapToObj(n ->
                                "{'share':'yard/%s','collection':'c','key':'k','value':{'next':{'$ref':{'share':'yard/%s','collection':'c','key':'k'}}}}"
                                        .formatted(SHARES.get(n), after(SHARES.get(n)))
                                        .replace('\'', '"'))
                        .toList());
        run("import", lines).succeeded();
        run("backup", backup).succeeded();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aWiderRestoreIsRefusedAndCreatesNothingUntilTheFirstIsDiscarded() {
        restore("a1", "copy/").succeeded();
        restore("a1", "copy/").succeeded();

        assertThat(restore("a*", "copy/").failed()).contains("'copy/a1'", "references", "hawser discard");

        assertThat(run("discard", "copy/*").succeeded()).hasLineCount(1);
        restore("a*", "copy/").succeeded();
        restore("a*", "copy/").succeeded();
        assertThat(exportOf("copy/a1")).contains("copy/a2").doesNotContain("deleted");
    }

    @Test
    void afterAnyRestoreThatSucceedsTheReferencesAmongItsSharesLeadToTheNewOnes() {
        for (int seed = 0; seed < Integer.getInteger("seeds", 6); seed++) {
            var random = new Random(seed);
            String prefix = "copy" + seed + "/";
            for (int step = 0; step < 6; step++) {
                String pattern = List.of("a1", "a2", "a*", "b*", "*", "*").get(random.nextInt(6));
                if (random.nextInt(4) == 0) {
                    run("discard", prefix + pattern);
                } else if (restore(pattern, prefix).exitStatus() == 0) {
                    List<String> restored = SHARES.stream()
                            .filter(share -> share.matches(pattern.replace("*", ".*")))
                            .toList();
                    for (String share : restored) {
                        assertThat(exportOf(prefix + share))
                                .as("seed %d, step %d", seed, step)
                                .contains((restored.contains(after(share)) ? prefix : "yard/") + after(share))
                                .doesNotContain("deleted");
                    }
                }
            }
        }
    }

    private static String after(String share) {
        return SHARES.get((SHARES.indexOf(share) + 1) % SHARES.size());
    }

    private String exportOf(String share) {
        return run("export", "--as-operator", share).succeeded();
    }

    private Ran restore(String pattern, String prefix) {
        return run("restore", backup, "--shares", "yard/" + pattern, "--as", prefix + pattern);
    }

    private Ran run(Object... arguments) {
        return hawser(Stream.concat(Stream.of(arguments), Stream.of("-c", cluster.addresses()))
                .toArray());
    }
}
