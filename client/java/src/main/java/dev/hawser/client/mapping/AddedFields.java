package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a record to the rule that a missing {@link dev.hawser.Added} field is zero, false, empty or null. Leaders, indexes and other languages
 * run no constructor, and could follow no other default.
 *
 * <p>A constructor may give one for some values only, so every read and write is checked. The trial on first use only makes the error come early.
 */
final class AddedFields {
    private static final Map<Type, Object> SAMPLES = Map.of(
            boolean.class,
            true,
            String.class,
            "A",
            int.class,
            100,
            Integer.class,
            100,
            long.class,
            100L,
            Long.class,
            100L,
            BigDecimal.class,
            BigDecimal.TEN,
            Instant.class,
            Instant.EPOCH,
            Duration.class,
            Duration.ofHours(1));

    private final Shape shape;
    private final List<Component> all;

    /** The added fields to which the record's own code may give a default. */
    private final List<Component> doubtful;

    AddedFields(Shape shape, List<Component> components) {
        this.shape = shape;
        all = List.copyOf(components);
        doubtful = components.stream()
                .filter(component -> component.property().isAdded()
                        && (component.property().hasDefault()
                                || !UntouchedFields.has(shape.type(), component.property())))
                .toList();
    }

    /** Tries the constructor on made-up values, which proves nothing if it rejects them. */
    void tryOnSamples() {
        for (Component component : doubtful) {
            tryWithout(component, other -> other.property().isAdded());
            tryWithout(component, component::equals);
        }
    }

    private void tryWithout(Component tried, Predicate<Component> isMissing) {
        @Nullable Object[] arguments = new Object[shape.properties().size()];
        for (Component component : all) {
            Object sample = SAMPLES.get(component.property().type());
            arguments[component.position()] =
                    sample == null || isMissing.test(component) ? component.whenMissing() : sample;
        }
        try {
            if (tried.holdsPlainValueIn(shape.build(arguments))) {
                return;
            }
        } catch (RuntimeException | AssertionError rejected) {
            return;
        }
        throw refusal(tried);
    }

    /** Checks a record that was built from these stored fields. */
    void checkRead(Object record, Slice fields) {
        for (Component component : doubtful) {
            if (!new FieldCursor(fields).skip(component.storedName())) {
                requirePlain(component, record);
            }
        }
    }

    /** Checks what the record would be read as without each field. */
    void checkWritten(Object record) {
        for (Component component : doubtful) {
            @Nullable Object[] arguments = shape.argumentsOf(record);
            arguments[component.position()] = component.whenMissing();
            Object without;
            try {
                without = shape.build(arguments);
            } catch (MappingException | AssertionError rejected) {
                if (component.holdsPlainValueIn(record)) {
                    throw refusal(component);
                }
                continue;
            }
            requirePlain(component, without);
        }
    }

    private void requirePlain(Component component, Object record) {
        if (!component.holdsPlainValueIn(record)) {
            throw refusal(component);
        }
    }

    private MappingException refusal(Component component) {
        return new MappingException(
                ("Cannot share %s.%s, because it is @Added and has a default of its own, which servers and other programs cannot know."
                                + " If no program without the field is left, remove @Added and keep the default: stored objects are then read as before."
                                + " Otherwise leave the field null, an empty collection, or a primitive's zero or false, and give the default from a method such as %2$sOrDefault().")
                        .formatted(shape.type().getSimpleName(), component.name()));
    }
}
