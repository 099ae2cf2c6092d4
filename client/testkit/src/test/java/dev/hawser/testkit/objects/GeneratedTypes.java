package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Compiles the records that a test has drawn. */
final class GeneratedTypes {
    private final ClassLoader loader;

    GeneratedTypes(Path folder, CharSequence declarations) throws Exception {
        Path source = Files.writeString(
                folder.resolve("Types.java"),
                "import dev.hawser.*; import java.math.*; import java.util.*; public class Types {\n" + declarations
                        + "}");
        var errors = new ByteArrayOutputStream();
        int status = ToolProvider.getSystemJavaCompiler()
                .run(null, null, errors, "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
        assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
        loader = new URLClassLoader(new URL[] {folder.toUri().toURL()}, GeneratedTypes.class.getClassLoader());
    }

    @SuppressWarnings("unchecked") // Its instances are only handled as objects.
    Class<Object> named(String name) throws ClassNotFoundException {
        return (Class<Object>) loader.loadClass("Types$" + name);
    }

    static Object build(Class<?> record, Function<RecordComponent, Object> values) {
        try {
            return record.getConstructors()[0].newInstance(
                    Stream.of(record.getRecordComponents()).map(values).toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
