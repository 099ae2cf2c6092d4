package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.testkit.TestCluster;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the README and the pages for users to the code in this package, and runs its programs as a reader would. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuideTest {
    private static final Path SAMPLES = Path.of("src/test/java/dev/hawser/testkit/guide");
    private static final String CLASS_PATH = System.getProperty("java.class.path");
    private static final Pattern LIBRARY =
            Pattern.compile("[/\\\\]((kernel|net|java)[/\\\\]target|netty-|slf4j-api|jspecify)");

    private final List<Process> processes = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopPrograms() {
        processes.forEach(Process::destroyForcibly);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "../../README.md",
                "../../docs/concepts.md",
                "../../docs/guide.md",
                "../../docs/objects.md",
                "../../docs/cookbook.md"
            })
    void everyJavaSampleIsCodeThatTheseTestsRun(Path document) throws IOException {
        StringBuilder code = new StringBuilder();
        for (String name : List.of(
                "Container",
                "Planner",
                "Console",
                "SamplesTest",
                "YardTest",
                "ReadmeTest",
                "ObjectsTest",
                "CookbookTest",
                "WorkersTest")) {
            code.append(Files.readString(SAMPLES.resolve(name + ".java")).replaceAll("\\s", ""));
        }
        List<String> samples = Pattern.compile("```java\\R(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(document))
                .results()
                .map(block -> block.group(1))
                .toList();

        assertThat(samples)
                .isNotEmpty()
                .allSatisfy(sample -> assertThat(code.indexOf(sample.replaceAll("(?m)^import .*|\\s", "")))
                        .as(sample)
                        .isNotNegative());
    }

    @Test
    void consoleSeesThePlannersMoveWhole() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            Process console = java("-cp", CLASS_PATH, Console.class.getName(), cluster.addresses());
            BufferedReader screen = console.inputReader();
            assertThat(screen.readLine()).isEqualTo("yard [], ship []");

            Process planner = java("-cp", CLASS_PATH, Planner.class.getName(), cluster.addresses());
            assertThat(planner.inputReader().lines()).containsExactly("Moved.");
            for (String line = screen.readLine(); !"yard [], ship [bay-3]".equals(line); line = screen.readLine()) {
                assertThat(line).isEqualTo("yard [A-12], ship []");
            }
            console.getOutputStream().close();
            assertThat(console.waitFor()).isZero();
        }
    }

    @Test
    void namedModuleSharesOpenedAndExportedRecordsAndIsToldAboutOthers(@TempDir Path folder) throws Exception {
        String modulePath = Arrays.stream(CLASS_PATH.split(File.pathSeparator))
                .filter(entry -> LIBRARY.matcher(entry).find())
                .collect(Collectors.joining(File.pathSeparator));
        List<String> arguments = new ArrayList<>(List.of("-p", modulePath, "-d", folder.toString()));
        try (Stream<Path> files = Files.walk(Path.of("src/test/modular-application"))) {
            files.filter(Files::isRegularFile).forEach(file -> arguments.add(file.toString()));
        }
        ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
        assertThat(javac.run(System.out, System.err, arguments.toArray(String[]::new)))
                .isZero();

        try (TestCluster cluster = TestCluster.start()) {
            Process application =
                    java("-p", modulePath + File.pathSeparator + folder, "-m", "port/port.Main", cluster.addresses());
            assertThat(application.inputReader().lines())
                    .containsExactly(
                            "Crane[name=Goliath]",
                            "Ship[name=Emma]",
                            "Cannot reach the record port.hidden.Secret. Add 'opens port.hidden to dev.hawser;'"
                                    + " to the module-info.java of port.");
        }
    }

    private Process java(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        processes.add(process);
        return process;
    }
}
