package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.MalformedException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The form in which the application has a class stored. */
public record Converter(
        Class<?> type, Class<?> stored, Function<Object, Object> toStored, Function<Object, Object> fromStored) {
    private static final ByClass<AtomicReference<@Nullable Converter>> BY_CLASS = new ByClass<>() {
        @Override
        protected AtomicReference<@Nullable Converter> computeValue(Class<?> type) {
            return new AtomicReference<>();
        }
    };

    /** Does what {@link dev.hawser.Converters#register} says. */
    public static void register(
            Class<?> type, Class<?> stored, Function<Object, Object> toStored, Function<Object, Object> fromStored) {
        if (stored.isPrimitive() || (ScalarCodec.of(stored) == null && Shape.of(stored) == null)) {
            throw new MappingException("Cannot store " + type.getName() + " as " + stored.getName()
                    + ". Convert it to a record, or to a class without parts, such as String or Long.");
        }
        if (ScalarCodec.of(type) != null) {
            throw new MappingException(type.getName() + " can be shared as it is, and takes no converter.");
        }
        settle(new Converter(type, stored, toStored, fromStored));
    }

    /** Notes that a class is stored as it is. Mappings are kept, so a later converter would reach only some. */
    static void ruleOut(Class<?> type) {
        settle(new Converter(type, type, Function.identity(), Function.identity()));
    }

    private static void settle(Converter form) {
        Converter earlier = BY_CLASS.get(form.type).compareAndExchange(null, form);
        if (earlier != null && earlier.stored != form.stored) {
            throw new MappingException(form.type.getName() + " is already stored as " + earlier.stored.getName()
                    + ". Register one converter for it, before its first use.");
        }
    }

    static @Nullable Converter of(Class<?> type) {
        Converter form = BY_CLASS.get(type).get();
        return form == null || form.stored == type ? null : form;
    }

    /** Returns the class in whose form a class is stored, which is mostly itself. */
    static Class<?> storedClassOf(Class<?> type) {
        Converter converter = of(type);
        return converter == null ? type : storedClassOf(converter.stored);
    }

    /** Returns the class's mapping, or null if it is stored as a record. */
    @Nullable
    Codec scalarCodec() {
        if (!(ScalarCodec.of(stored) instanceof ScalarCodec inner)) {
            return null;
        }
        return new ScalarCodec(
                inner.encoder().compose(this::store), inner.decoder().andThen(this::load), null, inner.isInexact());
    }

    /** Returns the stored record's shape, as if it were the class's own. An instance that was read then carries unknown fields, as records do. */
    @Nullable
    Shape shape() throws ReflectiveOperationException {
        Shape record = Shape.of(stored);
        if (record == null) {
            return null;
        }
        MethodHandle store = MethodHandles.lookup().bind(this, "store", MethodType.genericMethodType(1));
        return new Shape(
                type,
                record.properties().stream()
                        .map(property -> property.reachedBy(store))
                        .toList(),
                arguments -> requireOwnClass(fromStored.apply(record.builder().build(arguments))),
                false);
    }

    /** What an instance carries is found by its class. */
    private Object requireOwnClass(Object value) {
        if (value.getClass() != type) {
            throw new MappingException(
                    "A converter from a record must give a " + type.getName() + ", and no subclass.");
        }
        return value;
    }

    Object store(Object value) {
        return Objects.requireNonNull(
                toStored.apply(value), () -> "The converter of " + type.getName() + " gave null.");
    }

    private Object load(Object value) {
        try {
            return Objects.requireNonNull(fromStored.apply(value), "it gave null");
        } catch (Exception refusal) {
            throw new MalformedException("the converter of " + type.getSimpleName() + " threw " + refusal);
        }
    }
}
