package dev.hawser.client.mapping;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Something that is computed once for each class. A {@link ClassValue} alone would hang it on classes such as {@code String}, and so keep the
 * library's class loader alive for ever. A map alone would keep those of applications.
 */
public abstract class ByClass<T> {
    private final Map<Class<?>, T> ofTheJdk = new ConcurrentHashMap<>();
    private final ClassValue<T> ofOthers = new ClassValue<>() {
        @Override
        protected T computeValue(Class<?> type) {
            return ByClass.this.computeValue(type);
        }
    };

    protected abstract T computeValue(Class<?> type);

    public final T get(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        if (loader != null && !loader.equals(ClassLoader.getPlatformClassLoader())) {
            return ofOthers.get(type);
        }
        if (!ofTheJdk.containsKey(type)) {
            ofTheJdk.putIfAbsent(type, computeValue(type));
        }
        return Objects.requireNonNull(ofTheJdk.get(type));
    }
}
