package dev.hawser.kernel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.codegen.CodecProcessor;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles small families of messages, as the build does. */
class DescriptionsTest {
    private final Path folder;

    DescriptionsTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SERVER | record B() | needs a @Kind
            SERVER | record B() implements Sample { void write(Object out) {} } @Kind(3) record C() | needs a @Kind
            SERVER | @Kind(1) record B() | has the kind 1
            SERVER | @Kind(2) record B(@Longer(1) int n) | has the kind 1
            SERVER | @Kind(255) record B() | from 1 to 254
            SERVER | @Kind(2) record B(double n) | cannot be encoded
            SERVER | @Kind(2) record B(@Fixed int n) | always a varint
            SERVER | @Kind(2) record B(java.time.Instant n) | must be a record of this module
            SERVER | @Kind(2) record B(@OptionalField(2) int m, @OptionalField(2) int n) | must rise
            SERVER | @Kind(2) record B(@OptionalField(1) A n) | must be @Nullable
            LOG | @Kind(2) record B(@OptionalField(1) int n) | Replicas would differ
            """)
    void aFlawIsAnErrorOfTheBuild(String reader, String message, String error) throws IOException {
        assertThat(compile(reader, message)).contains(error);
    }

    @Test
    void anOptionalFieldReachesTypeScriptAndTheTables() throws IOException {
        String message = "@Kind(2) record B(@OptionalField(4) int window)";

        assertThat(compile("GATEWAY", message)).isEmpty();
        assertThat(folder.resolve("messages.ts"))
                .content()
                .contains(
                        "{ kind: 'b'; window?: number }",
                        "[4, value.window ? (out) => out.varint(value.window!) : undefined]");
        assertThat(compile("PROCESS", message)).isEmpty();
        assertThat(folder.resolve("messages.ts"))
                .content()
                .contains("window: optionals.get(optional, 4, (input) => input.varint())");
        assertThat(folder.resolve("wire-messages.md")).content().contains("4: `window:int`");
    }

    /** Returns the compiler's errors. */
    private String compile(String reader, String message) throws IOException {
        Path source = Files.writeString(folder.resolve("Sample.java"), """
                package sample;
                import dev.hawser.codegen.Wire.*;
                @Family(Reader.%s) sealed interface Sample {
                    @Kind(1) record A() implements Sample {}
                    %s implements Sample {}
                }
                """.formatted(reader, message));
        var errors = new StringWriter();
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, null)) {
            JavaCompiler.CompilationTask task = compiler.getTask(
                    errors, files, null, List.of("-d", folder.toString()), null, files.getJavaFileObjects(source));
            task.setProcessors(List.of(new CodecProcessor()));
            task.call();
        }
        return errors.toString();
    }
}
