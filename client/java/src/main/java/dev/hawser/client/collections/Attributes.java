package dev.hawser.client.collections;

import dev.hawser.client.mapping.ReadValues;
import dev.hawser.kernel.values.NormalForm;
import dev.hawser.kernel.values.Values;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the attributes of a local index as the servers' indexes do: numbers by value, and bytes by content. */
final class Attributes {
    private record NumberValue(ByteBuffer normalForm) {}

    private record RecordValue(Class<?> type, List<@Nullable Object> components) {}

    private static final Attributes AS_STORED = new Attributes(true);
    private static final Attributes BY_EQUALS = new Attributes(false);

    private final boolean opensForms;

    private Attributes(boolean opensForms) {
        this.opensForms = opensForms;
    }

    /**
     * Returns one or two things, of which two attributes share one if they count as the same, or none for null. Nothing shows whether the
     * author of a data class or a converted class has written its {@code equals}, so both that and its stored form count.
     */
    static List<Object> comparables(@Nullable Object attribute) {
        Object stored = AS_STORED.comparable(attribute);
        Object own = BY_EQUALS.comparable(attribute);
        return stored == null || own == null ? List.of() : stored.equals(own) ? List.of(stored) : List.of(stored, own);
    }

    private @Nullable Object comparable(@Nullable Object attribute) {
        byte[] number = attribute instanceof Number given ? normalFormOf(given) : null;
        if (number != null) {
            return new NumberValue(ByteBuffer.wrap(number));
        } else if (attribute instanceof byte[] bytes) {
            return ByteBuffer.wrap(bytes);
        } else if (attribute instanceof Optional<?> optional) {
            return optional.map(this::comparable);
        } else if (attribute instanceof List<?> list) {
            return list.stream().map(this::comparable).toList();
        } else if (attribute instanceof Set<?> set) {
            return new HashSet<>(set.stream().map(this::comparable).toList());
        } else if (attribute instanceof Map<?, ?> map) {
            Map<@Nullable Object, @Nullable Object> entries = new HashMap<>();
            map.forEach((key, value) -> entries.put(comparable(key), comparable(value)));
            return entries;
        }
        ReadValues.Form form = opensForms && attribute != null ? ReadValues.formOf(attribute) : null;
        if (form != null) {
            return new RecordValue(
                    form.type(), form.parts().stream().map(this::comparable).toList());
        }
        return attribute instanceof Record record ? comparableRecord(record) : attribute;
    }

    private static byte @Nullable [] normalFormOf(Number number) {
        if (number instanceof BigDecimal decimal) {
            return NormalForm.ofNumber(decimal);
        } else if (number instanceof BigInteger whole) {
            return NormalForm.ofNumber(new BigDecimal(whole));
        } else if (number instanceof Double || number instanceof Float) {
            return NormalForm.ofNumber(number.doubleValue());
        }
        boolean isWhole = number instanceof Long
                || number instanceof Integer
                || number instanceof Short
                || number instanceof Byte;
        return isWhole ? Values.ofLong(number.longValue()) : null;
    }

    /** A record keeps an {@code equals} that its author wrote. The one that the compiler writes is final. */
    private Object comparableRecord(Record record) {
        try {
            if (!Modifier.isFinal(
                    record.getClass().getMethod("equals", Object.class).getModifiers())) {
                return record;
            }
            List<@Nullable Object> components = new ArrayList<>();
            for (RecordComponent component : record.getClass().getRecordComponents()) {
                Method accessor = component.getAccessor();
                if (!accessor.trySetAccessible()) {
                    return record;
                }
                components.add(comparable(accessor.invoke(record)));
            }
            return new RecordValue(record.getClass(), components);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("Cannot read the components of " + record.getClass() + ".", e);
        }
    }
}
