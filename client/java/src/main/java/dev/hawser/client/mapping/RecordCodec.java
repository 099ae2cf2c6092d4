package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Stores a record's components by name, in the order of the names' bytes, so that versions can differ in them. */
final class RecordCodec implements FieldsCodec {
    private final Shape shape;
    private final List<Component> components = new ArrayList<>();

    /** Makes a codec that {@link #mapComponents} must complete. They are two steps because a record may hold its own type. */
    RecordCodec(Shape shape) {
        this.shape = shape;
    }

    /** Finds each component's codec, given its type and a description of its place. */
    void mapComponents(BiFunction<Type, String, Codec> codecs) {
        int position = 0;
        for (Shape.Property property : shape.properties()) {
            add(new Component(property, position++, codecs.apply(property.type(), describe(property.name()))));
        }
    }

    void add(Component component) {
        components.add(component);
        components.sort(Comparator.comparing(Component::storedName, Arrays::compareUnsigned));
    }

    /** Returns the components in stored order. */
    List<Component> components() {
        return components;
    }

    @Override
    public RecordCodec recordFor(Object value) {
        var unused = shape.type().cast(value);
        return this;
    }

    @Override
    public RecordCodec recordIn(Slice fields) {
        return this;
    }

    /**
     * Adds pairs of name and value to the output, and returns all of it. A record that was read brings its own hidden
     * parts. One that the application built gets those of the fields that it edits, if it edits any.
     */
    byte[] encodeFields(Object record, @Nullable Slice edited, ByteWriter out) {
        byte[] stored = ReadRecords.hiddenFrom(record);
        Slice kept = Slice.of(stored == null ? Fields.NONE : stored);
        FieldCursor cursor = new FieldCursor(edited != null && !ReadRecords.wasRead(record) ? edited : kept);
        for (Component component : components) {
            cursor.copyUntil(component.storedName(), out);
            byte[] value = component
                    .codec()
                    .encodeOver(component.property().in(record), cursor.advanceTo(component.storedName()));
            if (!component.omits(value)) {
                out.writeBytes(component.storedName()).writeBytes(value);
            }
        }
        cursor.copyUntil(null, out);
        return out.toArray();
    }

    @Override
    public Object decodeFields(Slice fields) {
        @Nullable Object[] arguments = new Object[shape.properties().size()];
        FieldCursor cursor = new FieldCursor(fields);
        boolean hides = false;
        for (Component component : components) {
            Slice value = cursor.advanceTo(component.storedName());
            if (component.position() >= 0) {
                arguments[component.position()] = value == null ? component.whenMissing() : decode(component, value);
                hides = hides || (value != null && component.codec().hides(value));
            }
        }
        Object record = shape.build(arguments);
        if (!shape.isSingleton()) {
            ReadRecords.remember(record, hides || cursor.hasOthers() ? Values.copy(fields) : null);
        }
        return record;
    }

    /** Does for pairs of name and value what {@link #hides} does for a value. */
    boolean hidesIn(Slice fields) {
        FieldCursor cursor = new FieldCursor(fields);
        for (Component component : components) {
            Slice value = cursor.advanceTo(component.storedName());
            if (value != null && component.codec().hides(value)) {
                return true;
            }
        }
        return cursor.hasOthers();
    }

    /** Returns whether some stored field is no component. */
    boolean lacksAnyOf(Slice fields) {
        FieldCursor cursor = new FieldCursor(fields);
        components.forEach(component -> cursor.advanceTo(component.storedName()));
        return cursor.hasOthers();
    }

    /** Returns whether some stored field is a component. */
    boolean hasAnyOf(Slice fields) {
        FieldCursor cursor = new FieldCursor(fields);
        for (Component component : components) {
            if (cursor.advanceTo(component.storedName()) != null) {
                return true;
            }
        }
        return false;
    }

    /** Throws if a stored field has the name of a component, and a value of another type. */
    void requireFit(Slice fields) {
        FieldCursor cursor = new FieldCursor(fields);
        for (Component component : components) {
            Slice value = cursor.advanceTo(component.storedName());
            if (value != null) {
                decode(component, value);
            }
        }
    }

    private @Nullable Object decode(Component component, Slice value) {
        try {
            return component.codec().decodeNullable(value);
        } catch (MalformedException e) {
            throw new MappingException(
                    "The stored value of " + describe(component.name()) + " does not fit its type: " + e.getMessage()
                            + ". Either its writer has the wrong type, or the field's type has changed, which takes a new name.",
                    e);
        }
    }

    private String describe(String component) {
        return shape.type().getSimpleName() + "." + component;
    }
}
