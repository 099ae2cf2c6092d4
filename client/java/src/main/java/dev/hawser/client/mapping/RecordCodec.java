package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Stores a record's components by name, in the order of the names' bytes, so that versions can differ in them. */
final class RecordCodec implements Codec {
    private final Class<?> type;
    private final MethodHandle constructor;
    private final List<Component> components = new ArrayList<>();
    private final MethodHandles.Lookup lookup;

    /** Makes a codec that {@link #mapComponents} must complete. They are two steps because a record may hold its own type. */
    RecordCodec(Class<?> type) {
        this.type = type;
        Class<?>[] parameters = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        try {
            lookup = lookupFor(type);
            constructor = lookup.findConstructor(type, MethodType.methodType(void.class, parameters))
                    .asType(MethodType.genericMethodType(parameters.length))
                    .asSpreader(Object[].class, parameters.length);
        } catch (ReflectiveOperationException e) {
            throw inaccessible(e);
        }
    }

    /** Finds each component's codec, given its type and a description of its place. */
    void mapComponents(BiFunction<Type, String, Codec> codecs) {
        for (RecordComponent component : type.getRecordComponents()) {
            String name = component.getName();
            MethodHandle accessor;
            try {
                accessor = lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1));
            } catch (IllegalAccessException e) {
                throw inaccessible(e);
            }
            Codec codec = codecs.apply(component.getGenericType(), type.getSimpleName() + "." + name);
            components.add(
                    new Component(name, name.getBytes(StandardCharsets.UTF_8), components.size(), accessor, codec));
        }
        components.sort(Comparator.comparing(Component::storedName, Arrays::compareUnsigned));
    }

    /** Returns the components in stored order. */
    List<Component> components() {
        return components;
    }

    /** Encodes one component of a record. */
    byte[] encode(Component component, Object record) {
        Object value;
        try {
            value = (Object) component.accessor().invokeExact(record);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MappingException("The accessor of " + describe(component) + " threw " + e, e);
        }
        return component.codec().encodeNullable(value);
    }

    @Override
    public byte[] encode(Object record) {
        return encodeFields(type.cast(record), Tag.RECORD.start(16 * components.size()));
    }

    /** Adds pairs of name and value to the output, and returns all of it. */
    byte[] encodeFields(Object record, ByteWriter out) {
        for (Component component : components) {
            byte[] value = encode(component, record);
            if (!component.omits(value)) {
                out.writeBytes(component.storedName()).writeBytes(value);
            }
        }
        return out.toArray();
    }

    @Override
    public Object decode(Slice value) {
        return decodeFields(Tag.RECORD.payload(value).reader());
    }

    /** Builds a record from pairs of name and value. */
    Object decodeFields(ByteReader fields) {
        @Nullable Object[] arguments = new Object[components.size()];
        FieldCursor cursor = new FieldCursor(fields);
        for (Component component : components) {
            Slice value = cursor.advanceTo(component.storedName());
            arguments[component.position()] =
                    value == null ? component.codec().whenMissing() : decode(component, value);
        }
        return construct(arguments);
    }

    @Override
    public boolean evolves() {
        return true;
    }

    @Override
    public byte[] restoreUnknown(byte[] stored, byte[] fresh) {
        NavigableMap<byte[], byte[]> fields = Values.toPairs(Tag.RECORD, Slice.of(stored));
        NavigableMap<byte[], byte[]> freshFields = Values.toPairs(Tag.RECORD, Slice.of(fresh));
        for (Component component : components) {
            byte[] name = component.storedName();
            byte[] value = component
                    .codec()
                    .overwrite(fields.getOrDefault(name, Values.NULL), freshFields.getOrDefault(name, Values.NULL));
            if (component.omits(value)) {
                fields.remove(name);
            } else {
                fields.put(name, value);
            }
        }
        return Values.ofPairs(Tag.RECORD, fields);
    }

    private @Nullable Object decode(Component component, Slice value) {
        try {
            return component.codec().decodeNullable(value);
        } catch (MalformedException e) {
            throw new MappingException(
                    "The stored value of " + describe(component) + " does not fit its type: " + e.getMessage()
                            + ". To change a field's type, give the field a new name.",
                    e);
        }
    }

    private Object construct(@Nullable Object[] arguments) {
        try {
            return (Object) constructor.invokeExact(arguments);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MappingException(
                    "The constructor of " + type.getName() + " rejected a stored object with " + e
                            + ". If a field is new, have the constructor replace null with a default.",
                    e);
        }
    }

    private String describe(Component component) {
        return type.getSimpleName() + "." + component.name();
    }

    private MappingException inaccessible(ReflectiveOperationException cause) {
        return new MappingException(
                "Cannot reach the record " + type.getName() + ". Add 'opens " + type.getPackageName()
                        + " to dev.hawser;' to the module-info.java of "
                        + type.getModule().getName() + ".",
                cause);
    }

    /** A public record in an exported package needs no opening. */
    private static MethodHandles.Lookup lookupFor(Class<?> type) throws IllegalAccessException {
        Module library = RecordCodec.class.getModule();
        library.addReads(type.getModule());
        return type.getModule().isOpen(type.getPackageName(), library)
                ? MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                : MethodHandles.lookup();
    }
}
