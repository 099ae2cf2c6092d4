package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares decoded values by their contents. Their encodings would not do, as a record that was read keeps its stored form. Nor would
 * {@code equals}, which tells equal arrays apart, and which a record may define by its id alone.
 */
public final class ReadValues {
    private static final ByClass<Optional<Shape>> SHAPES = new ByClass<>() {
        @Override
        protected Optional<Shape> computeValue(Class<?> type) {
            return Optional.ofNullable(Shape.of(type));
        }
    };

    private static final ByClass<Optional<Function<Object, Form>>> FORMS = new ByClass<>() {
        @Override
        protected Optional<Function<Object, Form>> computeValue(Class<?> type) {
            Converter converter = Converter.of(Codecs.mappedAs(type));
            if (converter != null) {
                return Optional.of(value -> new Form(converter.type(), List.of(converter.store(value))));
            }
            try {
                return (Shape.isKotlin(type) ? SHAPES.get(type) : Optional.<Shape>empty())
                        .map(shape -> value -> new Form(type, Arrays.asList(shape.argumentsOf(value))));
            } catch (MappingException notShareable) {
                return Optional.empty();
            }
        }
    };

    /** What a value is stored as. */
    public record Form(Class<?> type, List<@Nullable Object> parts) {}

    private ReadValues() {}

    /** Returns what a converter makes of a value, or the properties of a Kotlin data class, or else null. */
    public static @Nullable Form formOf(Object value) {
        return FORMS.get(value.getClass()).map(form -> form.apply(value)).orElse(null);
    }

    static boolean same(@Nullable Object left, @Nullable Object right) {
        if (left instanceof Optional<?> one && right instanceof Optional<?> other) {
            return same(one.orElse(null), other.orElse(null));
        } else if (left instanceof List<?> one && right instanceof List<?> other) {
            return one.size() == other.size()
                    && IntStream.range(0, one.size()).allMatch(i -> same(one.get(i), other.get(i)));
        } else if (left instanceof Set<?> one && right instanceof Set<?> other) {
            return one.size() == other.size() && hasAll(one, other) && hasAll(other, one);
        } else if (left instanceof Map<?, ?> one && right instanceof Map<?, ?> other) {
            return same(one.entrySet(), other.entrySet());
        } else if (left instanceof Map.Entry<?, ?> one && right instanceof Map.Entry<?, ?> other) {
            return same(one.getKey(), other.getKey()) && same(one.getValue(), other.getValue());
        }
        Shape shape = left == null || left instanceof StoredRef
                ? null
                : SHAPES.get(left.getClass()).orElse(null);
        if (left == null || right == null) {
            return left == null && right == null;
        } else if (shape == null) {
            // Each read makes a new instance of a converted class, which may have no equals.
            Form one = formOf(left);
            Form other = formOf(right);
            return Objects.deepEquals(left, right) || (one != null && other != null && same(one.parts, other.parts));
        }
        return shape.type().isInstance(right)
                && shape.properties().stream().allMatch(property -> same(property.in(left), property.in(right)));
    }

    /** Tells whether a decoded value is a record of which each read makes a new instance. */
    static boolean isRecordOfItsOwn(Object value) {
        return !(value instanceof Enum)
                && SHAPES.get(value.getClass())
                        .filter(shape -> !shape.isSingleton())
                        .isPresent();
    }

    /** Only an element that {@code equals} does not find is searched for. */
    private static boolean hasAll(Collection<?> elements, Collection<?> sought) {
        Map<@Nullable Object, @Nullable Object> byEquals = new HashMap<>();
        elements.forEach(element -> byEquals.put(element, element));
        return sought.stream()
                .allMatch(one -> (byEquals.containsKey(one) && same(byEquals.get(one), one))
                        || elements.stream().anyMatch(other -> same(other, one)));
    }
}
