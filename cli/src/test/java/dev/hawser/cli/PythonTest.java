package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.hawser.Hawser;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests of the Python package, and installs it. */
@Timeout(600)
class PythonTest {
    private static final Path PACKAGE = Path.of("../client/python").toAbsolutePath();

    @TempDir
    private Path scratch;

    @Test
    void itsTestsPass() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(3).groups(2))) {
            pass("test_client.py", cluster, "");
        }
    }

    @Test
    void itOutlivesFaults() throws Exception {
        try (var cluster = TestCluster.start(1);
                var other = TestCluster.start(1)) {
            pass("test_faults.py", cluster, other.addresses());
        }
    }

    @Test
    void aSeededProxyMakesItSayNothingThatTheFeedContradicts() throws Exception {
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(2))) {
            pass("test_seeded_proxy.py", cluster, "");
        }
    }

    private void pass(String tests, TestCluster cluster, String otherCluster) throws Exception {
        var command = new ProcessBuilder("python3", "-B", PACKAGE + "/tests/" + tests).redirectErrorStream(true);
        command.environment().put("GATEWAYS", cluster.addresses());
        command.environment().put("OTHER_CLUSTER", otherCluster);
        command.environment().put("PYTHONPATH", PACKAGE.toString());
        Process python = command.start();
        var output = new StringBuilder();
        try (var lines = python.inputReader();
                var answers = python.outputWriter()) {
            for (String line; (line = lines.readLine()) != null; ) {
                output.append(line).append('\n');
                if (line.startsWith("= ")) {
                    obey(cluster, line.substring(2, line.lastIndexOf(' ')), line.substring(line.lastIndexOf(' ') + 1));
                    answers.append('\n').flush();
                }
            }
            assertThat(python.waitFor()).as(output.toString()).isZero();
        } finally {
            python.destroyForcibly();
        }
    }

    private void obey(TestCluster cluster, String verb, String object) throws IOException {
        switch (verb) {
            case "kill" -> cluster.crashServer(Integer.parseInt(object));
            case "start" -> {
                cluster.startServer(Integer.parseInt(object));
                cluster.awaitReady();
            }
            case "import" -> {
                String line = "{\"share\":\"%s\",\"collection\":\"boxes\",\"key\":%d,\"value\":\"%s\"}";
                Path lines = Files.write(
                        scratch.resolve("boxes.jsonl"),
                        IntStream.range(0, 30)
                                .mapToObj(key -> line.formatted(object, key, "x".repeat(100_000)))
                                .toList());
                Ran.hawser("import", "-c", cluster.addresses(), lines).succeeded();
            }
            default -> {
                try (Hawser hawser = cluster.connect()) {
                    assertThat(hawser.delete(object, hawser.locate(object).id()))
                            .isTrue();
                }
            }
        }
    }

    @Test
    void itInstallsFromAWheelAndFromAGitUrl(@TempDir Path folder) throws Exception {
        String python = "/usr/bin/python3";
        assumeTrue(
                Files.exists(Path.of(python))
                        && new ProcessBuilder(python, "-c", "import setuptools, wheel, pip")
                                        .start()
                                        .waitFor()
                                == 0,
                "It needs python3-pip, python3-setuptools and python3-wheel");
        Files.createDirectories(folder.resolve("clone/client"));
        run(folder, "cp", "-r", PACKAGE.toString(), "clone/client");
        run(folder, "git", "init", "clone");
        run(folder, "git", "-C", "clone", "add", ".");
        run(folder, "git", "-C", "clone", "-c", "user.name=a", "-c", "user.email=a@example.com", "commit", "-m", "a");
        run(
                folder,
                python,
                "-m",
                "pip",
                "wheel",
                "--no-index",
                "--no-build-isolation",
                "-w",
                "wheels",
                "./clone/client/python");

        for (String source : List.of("hawser-client", "git+file://" + folder + "/clone#subdirectory=client/python")) {
            Path target = Files.createTempDirectory(folder, "site");
            run(
                    folder,
                    python,
                    "-m",
                    "pip",
                    "install",
                    "--no-index",
                    "--no-build-isolation",
                    "-f",
                    "wheels",
                    "-t",
                    target.toString(),
                    source);
            run(target, python, "-c", "from hawser import Hawser");
            assertThat(target.resolve("hawser/py.typed")).exists();
        }
    }

    private static void run(Path folder, String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
