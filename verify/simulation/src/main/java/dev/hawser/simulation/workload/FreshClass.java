package dev.hawser.simulation.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Loads a class once more. The library remembers for each class what it has met, so runs that shared one would depend on each other. */
final class FreshClass extends ClassLoader {
    private FreshClass(Class<?> original) {
        super(original.getClassLoader());
    }

    static Class<?> like(Class<?> original) {
        try (InputStream file = original.getResourceAsStream(original.getSimpleName() + ".class")) {
            byte[] code = file.readAllBytes();
            return new FreshClass(original).defineClass(original.getName(), code, 0, code.length);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
