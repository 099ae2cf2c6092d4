package dev.hawser.simulation.cluster;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what one server keeps alive, in a JVM that it shares with the whole simulation. It follows the server's references, and stops at
 * the simulated world. Where it must guess, it guesses low, so a real heap would hold at least as much.
 */
final class LiveBytes {
    private static final int HEADER_BYTES = 12;
    private static final int LEAST_FIELD_BYTES = 4;

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Object> unvisited = new ArrayDeque<>();
    private final Map<Class<?>, List<Field>> fieldsByClass = new HashMap<>();

    private LiveBytes() {}

    static long from(Object root) {
        var walk = new LiveBytes();
        walk.reach(root);
        long bytes = 0;
        while (!walk.unvisited.isEmpty()) {
            bytes += HEADER_BYTES + walk.visit(walk.unvisited.pop());
        }
        return bytes;
    }

    private void reach(@Nullable Object object) {
        if (object != null && !object.getClass().getName().startsWith("dev.hawser.simulation.") && seen.add(object)) {
            unvisited.push(object);
        }
    }

    private long visit(Object object) {
        if (object instanceof Object[] elements) {
            return reachAll(Arrays.asList(elements));
        } else if (object instanceof long[] numbers) {
            return (long) Long.BYTES * numbers.length;
        } else if (object instanceof int[] numbers) {
            return (long) Integer.BYTES * numbers.length;
        } else if (object.getClass().isArray()) {
            return Array.getLength(object);
        }
        return object.getClass().getModule().isNamed() ? visitOfTheJdk(object) : visitFields(object);
    }

    /** The fields of the JDK's classes cannot be read. */
    private long visitOfTheJdk(Object object) {
        if (object instanceof Collection<?> elements) {
            return reachAll(elements);
        } else if (object instanceof Map<?, ?> map) {
            return reachAll(map.keySet()) + reachAll(map.values());
        } else if (object instanceof AtomicReference<?> reference) {
            reach(reference.get());
        } else if (object instanceof ByteBuffer buffer && buffer.hasArray()) {
            reach(buffer.array());
        }
        return 0;
    }

    private long reachAll(Collection<?> elements) {
        elements.forEach(this::reach);
        return (long) LEAST_FIELD_BYTES * elements.size();
    }

    private long visitFields(Object object) {
        List<Field> fields = fieldsByClass.computeIfAbsent(object.getClass(), LiveBytes::fieldsOf);
        try {
            for (Field field : fields) {
                if (!field.getType().isPrimitive()) {
                    reach(field.get(object));
                }
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
        return (long) LEAST_FIELD_BYTES * fields.size();
    }

    private static List<Field> fieldsOf(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        for (Class<?> level = type; level != null; level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                    fields.add(field);
                }
            }
        }
        return fields;
    }
}
