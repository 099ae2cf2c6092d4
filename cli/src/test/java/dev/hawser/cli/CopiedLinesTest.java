package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports a line whose text has a backslash and an n as it stands, and a line break if PostgreSQL's COPY has written it. */
class CopiedLinesTest {
    private static final TestCluster CLUSTER = TestCluster.start(1);
    private static final String KIND = "\"kind\":\"map\",";
    private static final String DOUBLED = "\"value\":{\"text\":\"a\\\\nb\"}}";
    private static final String AS_EXPORTED = DOUBLED.replace("\\\\", "\\u005c");

    private final Path file;

    CopiedLinesTest(@TempDir Path folder) {
        file = folder.resolve("lines.jsonl");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void linesThatMayComeFromCopyAreRefused() throws IOException {
        assertThat(load("refused", "").output()).contains("--escapes none or --escapes backslash");
    }

    @Test
    void soAreThoseThatLookJustLikeAnExport() throws IOException {
        assertThat(load("alike", KIND).output()).contains("--escapes none or --escapes backslash");
    }

    @Test
    void theOptionChangesOnlyTheBackslashes() throws IOException {
        load("copied", "", "--escapes", "backslash").succeeded();
        load("kind", KIND, "--escapes", "backslash").succeeded();
        load("plain", "", "--escapes", "none").succeeded();

        assertThat(exported("copied")).contains("\"key\":\"a\"," + DOUBLED.replace("\\\\", "\\"));
        assertThat(exported("kind")).contains("\"key\":\"a\"," + DOUBLED.replace("\\\\", "\\"));
        assertThat(exported("plain")).contains("\"key\":\"a\"," + AS_EXPORTED);
    }

    @Test
    void anExportNeedsNoOption() throws IOException {
        load("first", "", "--escapes", "none").succeeded();
        Files.writeString(file, exported("first").replace("first", "second"));

        Ran.hawser("import", "-c", CLUSTER.addresses(), file).succeeded();

        assertThat(exported("second")).contains("\"key\":\"a\"," + AS_EXPORTED);
    }

    @Test
    void norDoesAnArchiveOfAnEarlierRelease() throws IOException {
        load("archived", KIND).failed();
        String digest = HexFormat.of().formatHex(Fingerprints.sha256().digest(Files.readAllBytes(file)), 0, 8);
        Path misnamed = Files.copy(file, file.resolveSibling("archived." + "0".repeat(16) + ".jsonl"));
        Path archive = Files.copy(file, file.resolveSibling("archived." + digest + ".jsonl"));

        assertThat(Ran.hawser("import", "-c", CLUSTER.addresses(), misnamed).failed())
                .contains("--escapes");
        Ran.hawser("import", "-c", CLUSTER.addresses(), archive).succeeded();

        assertThat(exported("archived")).contains(AS_EXPORTED);
    }

    private Ran load(String share, String kind, String... options) throws IOException {
        Files.writeString(
                file,
                "{\"share\":\"%s\",\"collection\":\"notes\",%s\"key\":\"a\",%s\n".formatted(share, kind, DOUBLED));
        return Ran.hawser(Stream.concat(Stream.of("import", "-c", CLUSTER.addresses(), file), Stream.of(options))
                .toArray());
    }

    private static String exported(String share) {
        return Ran.hawser("export", "-c", CLUSTER.addresses(), share).succeeded();
    }
}
