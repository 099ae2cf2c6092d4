package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is typed reaches the cluster as it is, and what is printed reaches its reader whole and forges nothing. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UsersTextTest {
    private static final String HOSTILE = "a\tb\nc\rd\u001b[2J\u0085e\u2028f";

    private final TestCluster cluster = TestCluster.start(ClusterPlan.servers(1));

    record Truck(String haulier, String note) {}

    @BeforeAll
    void fill() throws Exception {
        Hawser writer = cluster.connect();
        for (String collection : new String[] {"trucks", "vans"}) {
            SharedMap<String, Truck> trucks = writer.create("gate").map(collection, Truck.class);
            writer.run(tx -> trucks.put(tx, HOSTILE, new Truck("north", HOSTILE)));
        }
        run("index create hauliers gate trucks haulier").succeeded();
    }

    @AfterAll
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "get gate, 2, 3",
        "watch gate --all --lines 2, 2, 5",
        "history gate, 2, 8",
        "index find hauliers north, 1, 4"
    })
    void anObjectTakesOneLineOfTheStatedCells(String command, int objects, int cells) {
        assertThat(run(command).succeeded().lines().filter(line -> !line.startsWith("-- ")))
                .hasSize(objects)
                .allSatisfy(line -> assertThat(line.split("\t", -1))
                        .hasSize(cells)
                        .allSatisfy(cell -> assertThat(cell).doesNotContainPattern("[\\p{Cc}\\p{Zl}\\p{Zp}]")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "get gate", "status --json", "top", "index list", "consumers"})
    void outputThatCannotBeWrittenFailsTheCommand(String command) throws IOException {
        var errors = new StringWriter();
        try (var full = new PrintWriter("/dev/full", StandardCharsets.UTF_8)) {
            int status = HawserCommand.commandLine()
                    .setOut(full)
                    .setErr(new PrintWriter(errors))
                    .execute(arguments(command));

            assertThat(status).isEqualTo(1);
            assertThat(errors.toString()).contains("output");
        }
    }

    @Test
    void aNameThatTheLocaleHasGarbledIsRefused() {
        assertThat(run("revoke --subject s\uFFFD\uFFFDren").failed()).contains("locale");
        assertThat(run("revoke --list").succeeded()).doesNotContain("ren");
    }

    @Test
    void withoutALocaleTheLauncherReadsUtf8(@TempDir Path distribution) throws Exception {
        Files.copy(Path.of("../hawser"), distribution.resolve("hawser"));
        linkClassPath(Files.createDirectory(distribution.resolve("lib")).resolve("all.jar"));
        Path script = Files.writeString(
                distribution.resolve("job"), "bash ./hawser revoke --subject jörg -c " + cluster.addresses());
        var cron = new ProcessBuilder("bash", script.toString())
                .directory(distribution.toFile())
                .redirectErrorStream(true);
        cron.environment().keySet().removeIf(name -> name.startsWith("LC_") || name.startsWith("LANG"));

        String output = new String(cron.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(run("revoke --list").succeeded()).as(output).contains("jörg");
    }

    private static void linkClassPath(Path jar) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        String classPath = Stream.of(System.getProperty("java.class.path").split(":", 0))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" "));
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private Ran run(String command) {
        return hawser((Object[]) arguments(command));
    }

    private String[] arguments(String command) {
        return (command + " -c " + cluster.addresses()).split(" ", -1);
    }
}
