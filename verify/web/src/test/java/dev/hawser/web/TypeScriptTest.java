package dev.hawser.web;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks, builds and tests the npm packages. What this machine lacks the tools for is skipped, with a notice. */
class TypeScriptTest {
    private static final int LIMIT_MINUTES = 20;
    private static final Pattern NODE_VERSION = Pattern.compile("v(\\d+)\\.(\\d+)");
    private static final List<String> BROWSERS = List.of("chromium", "chromium-browser", "google-chrome");

    /** Several JVMs run parts of this class at once, so one of them builds while the others wait. */
    @BeforeAll
    static void build() throws Exception {
        skipUnless(hasNode(), "the TypeScript client and the console, which need npm and Node 20.19 or later");
        try (var lock = FileChannel.open(Path.of("target/build.lock"), CREATE, WRITE)) {
            lock.lock();
            run("examples/console/build");
            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            Path next = Files.write(
                    Path.of("target/java-command.next"), List.of(java, "-cp", System.getProperty("java.class.path")));
            Files.move(next, Path.of("target/java-command.txt"), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Test
    void thePackagesPassTheFormatterTheLinterAndTheTypeChecker() throws Exception {
        run("npm", "run", "check");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void theClientWorksAgainstARealCluster(int shard) throws Exception {
        run("npm", "test", "--workspace", "client/typescript", "--", "--shard=" + shard + "/12", "--maxWorkers=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"examples/console", "examples/react"})
    void thePageWorksInABrowser(String workspace) throws Exception {
        boolean hasBrowser =
                System.getenv("CHROMIUM") != null || BROWSERS.stream().anyMatch(TypeScriptTest::isOnPath);
        skipUnless(hasBrowser, "the browser tests, which need Chromium on the PATH or named by $CHROMIUM");
        run("npm", "test", "--workspace", workspace);
    }

    private static boolean hasNode() throws IOException {
        if (!isOnPath("node") || !isOnPath("npm")) {
            return false;
        }
        byte[] output =
                new ProcessBuilder("node", "--version").start().getInputStream().readAllBytes();
        Matcher version = NODE_VERSION.matcher(new String(output, StandardCharsets.UTF_8));
        return version.find()
                && 1000 * Integer.parseInt(version.group(1)) + Integer.parseInt(version.group(2)) >= 20_019;
    }

    private static boolean isOnPath(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }

    private static void skipUnless(boolean possible, String what) {
        if (!possible) {
            System.err.println("SKIPPED: " + what + ".");
        }
        assumeTrue(possible, what);
    }

    private static void run(String... command) throws Exception {
        Path log = Files.createTempFile(Path.of("target"), "command", ".log");
        var builder = new ProcessBuilder(command)
                .directory(new File("../.."))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("NO_COLOR", "1");
        Process process = builder.start();
        process.getOutputStream().close();
        if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
            process.descendants().forEach(ProcessHandle::destroy);
            process.destroy();
        }
        System.out.print(Files.readString(log));
        Files.delete(log);
        assertThat(process.waitFor())
                .as("the exit code of %s", String.join(" ", command))
                .isZero();
    }
}
