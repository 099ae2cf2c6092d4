package dev.hawser.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the suite on a project of one class. */
class SuiteTest {
    private static final String SAMPLE = """
            import java.nio.file.*;
            import org.junit.jupiter.api.*;
            import org.junit.jupiter.params.ParameterizedTest;
            import org.junit.jupiter.params.provider.ValueSource;

            class SampleTest {
                static void ran(Object what) throws Exception {
                    System.out.print("a line without an end");
                    Files.createTempFile(Path.of("ran"), what + ".", "");
                }

                %s
            }
            """;

    @TempDir
    Path root;

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @ParameterizedTest
    @ValueSource(ints = {1, 170, 600})
    void eachTestRunsOnceHoweverItsClassIsDivided(int seconds) throws Exception {
        var times = new Times();
        times.add("module", "SampleTest#cases(int)", seconds);

        boolean isGreen = run(times, """
                static boolean isClosed;
                @BeforeAll static void open() { assert !isClosed; }
                @AfterAll static void close() { isClosed = true; }
                @Test void plain() throws Exception { ran("plain"); }
                @ParameterizedTest @ValueSource(ints = {1, 2, 3, 4}) void cases(int n) throws Exception { ran(n); }
                @Nested class Inner { @Test void nested() throws Exception { ran("nested"); } }
                @Test void impossible() { Assumptions.abort("no browser"); }
                """);

        assertThat(isGreen).as(output.toString(UTF_8)).isTrue();
        try (var ran = Files.list(root.resolve("module/ran"))) {
            assertThat(ran.map(file -> file.getFileName().toString().replaceFirst("\\..*", "")))
                    .containsExactlyInAnyOrder("plain", "1", "2", "3", "4", "nested");
        }
        assertThat(output.toString(UTF_8))
                .contains(seconds == 1 ? "Running 1 jobs" : "SampleTest#cases 3/")
                .contains("impossible(): no browser", "6 passed, 0 failed, 1 skipped");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "@Test void fails() { Assertions.fail(); }",
                "@Test void asserts() { assert false; }",
                "@Test void exits() { System.exit(0); }",
                "@Test void passes() {} @AfterAll static void fails() { Assertions.fail(); }",
                "@Test void passes() {} @BeforeAll static void fails() { Assertions.fail(); }"
            })
    void anyFailureFailsTheRun(String members) throws Exception {
        assertThat(run(new Times(), members)).isFalse();
        assertThat(output.toString(UTF_8)).contains("FAILED module SampleTest", " 1 failed");
    }

    @Test
    void soDoesATestClassThatCannotBeLoaded() throws Exception {
        Files.createDirectories(root.resolve("module/target/test-classes"));
        Files.writeString(root.resolve("module/target/test-classes/DamagedTest.class"), "no class");

        assertThat(run(new Times(), "@Test void passes() {}")).isFalse();
        assertThat(output.toString(UTF_8)).contains("DamagedTest");
    }

    @Test
    void soDoesARunOfNoTest() throws Exception {
        assertThat(run(new Times(), "")).isFalse();
    }

    private boolean run(Times times, String members) throws Exception {
        String classPath = System.getProperty("java.class.path");
        Path classes = Files.createDirectories(root.resolve("module/target/test-classes"));
        Files.createDirectories(root.resolve("module/ran"));
        Files.writeString(root.resolve("pom.xml"), "<module>module</module>");
        Files.writeString(root.resolve("module/target/test-classpath.txt"), classPath);
        Path source = Files.writeString(root.resolve("SampleTest.java"), SAMPLE.formatted(members));
        String[] arguments = List.of("-cp", classPath, "-d", classes.toString(), source.toString())
                .toArray(String[]::new);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
        return new Suite(root, 2, new PrintStream(output, true, UTF_8)).run(Pattern.compile(""), times);
    }
}
