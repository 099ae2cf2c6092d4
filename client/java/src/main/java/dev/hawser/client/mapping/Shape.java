package dev.hawser.client.mapping;

import dev.hawser.Added;
import dev.hawser.MappingException;
import dev.hawser.Required;
import dev.hawser.StoredAs;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a class and the way to build one, whichever language declared it.
 *
 * @param properties in the order of the constructor's parameters
 * @param isSingleton whether the builder always gives the same instance
 */
public record Shape(Class<?> type, List<Property> properties, Builder builder, boolean isSingleton) {
    /** Stands among a builder's arguments for a property that is to get its default. */
    static final Object DEFAULT = new Object();

    /**
     * One parameter of the constructor.
     *
     * @param accessor a handle from object to object
     * @param nullable whether its declaration says that it may be null or empty
     * @param hasDefault whether the builder takes {@link #DEFAULT} for it
     * @param isMutable whether it can be assigned after the instance was built
     */
    public record Property(
            String name,
            Type type,
            MethodHandle accessor,
            boolean nullable,
            boolean hasDefault,
            List<Annotation> annotations,
            boolean isMutable) {
        boolean isAdded() {
            return !annotations.isEmpty() && annotations.stream().anyMatch(Added.class::isInstance);
        }

        boolean isRequired() {
            return !annotations.isEmpty() && annotations.stream().anyMatch(Required.class::isInstance);
        }

        public String storedAs() {
            return annotations.stream()
                    .filter(StoredAs.class::isInstance)
                    .map(mark -> ((StoredAs) mark).value())
                    .findAny()
                    .orElse(name);
        }

        /** Returns it as a property of another class, which the handle converts, and which may be mutable. */
        Property reachedBy(MethodHandle conversion) {
            return new Property(
                    name,
                    type,
                    MethodHandles.filterReturnValue(conversion, accessor),
                    nullable,
                    hasDefault,
                    annotations,
                    true);
        }

        /** Returns the property's value in an instance. */
        public @Nullable Object in(Object instance) {
            try {
                return (Object) accessor.invokeExact(instance);
            } catch (RuntimeException | Error e) {
                throw e;
            } catch (Throwable e) {
                throw new MappingException(
                        "The accessor of " + instance.getClass().getSimpleName() + "." + name + " threw " + e, e);
            }
        }
    }

    public interface Builder {
        Object build(@Nullable Object[] arguments) throws Throwable;
    }

    @Nullable
    Object[] argumentsOf(Object instance) {
        return properties.stream().map(property -> property.in(instance)).toArray();
    }

    /** Builds an instance from stored values, in the order of the properties. */
    public Object build(@Nullable Object[] arguments) {
        try {
            return builder.build(arguments);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MappingException(
                    "The constructor of " + type.getName() + " rejected the stored values with " + e
                            + ". If a field is new, give it a default.",
                    e);
        }
    }

    /** Builds an instance from the application's values, and so lets the constructor's own exception pass. */
    Object construct(@Nullable Object[] arguments) {
        try {
            return builder.build(arguments);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new MappingException("The constructor of " + type.getName() + " threw " + e, e);
        }
    }

    /** Returns the shape of a record, or of a Kotlin data class or object. Any other class has none. */
    public static @Nullable Shape of(Class<?> type) {
        try {
            Converter converter = Converter.of(type);
            if (converter != null) {
                return converter.shape();
            }
            if (isKotlin(type) && !type.isEnum() && (hasKotlinReflection() || !isLikeJavaRecord(type))) {
                if (!hasKotlinReflection()) {
                    throw new MappingException("To share the Kotlin class " + type.getName()
                            + ", add org.jetbrains.kotlin:kotlin-reflect to the application's dependencies.");
                }
                return KotlinShapes.of(type);
            }
            return type.isRecord() ? ofRecord(type) : null;
        } catch (ReflectiveOperationException e) {
            throw new MappingException(
                    "Cannot reach the record " + type.getName() + ". Add 'opens " + type.getPackageName()
                            + " to dev.hawser;' to the module-info.java of "
                            + type.getModule().getName() + ".",
                    e);
        }
    }

    /** Goes by the annotation's name, since Kotlin's classes may not be there to load. */
    static boolean isKotlin(Class<?> type) {
        return Stream.of(type.getAnnotations())
                .anyMatch(annotation -> annotation.annotationType().getName().equals("kotlin.Metadata"));
    }

    /** Kotlin keeps defaults in a synthetic constructor, and annotations on parameters. A record's components show neither. */
    private static boolean isLikeJavaRecord(Class<?> type) {
        return type.isRecord()
                && Stream.of(type.getDeclaredConstructors())
                        .noneMatch(constructor -> constructor.isSynthetic()
                                || Stream.of(constructor.getParameterAnnotations())
                                        .flatMap(Stream::of)
                                        .anyMatch(mark -> mark.annotationType()
                                                .getPackageName()
                                                .equals(StoredAs.class.getPackageName())));
    }

    private static boolean hasKotlinReflection() {
        try {
            Class.forName("kotlin.reflect.full.KClasses");
            return true;
        } catch (ClassNotFoundException absent) {
            return false;
        }
    }

    /** A public record in an exported package needs no opening. */
    static MethodHandles.Lookup lookupFor(Class<?> type) throws IllegalAccessException {
        Module library = Shape.class.getModule();
        library.addReads(type.getModule());
        return type.getModule().isOpen(type.getPackageName(), library)
                ? MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                : MethodHandles.lookup();
    }

    static Builder calling(MethodHandle constructor) {
        int count = constructor.type().parameterCount();
        MethodHandle spread =
                constructor.asType(MethodType.genericMethodType(count)).asSpreader(Object[].class, count);
        return arguments -> (Object) spread.invokeExact(arguments);
    }

    private static Shape ofRecord(Class<?> type) throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = lookupFor(type);
        List<Property> properties = new ArrayList<>();
        Class<?>[] parameters = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        Annotation[][] onParameters = type.getDeclaredConstructor(parameters).getParameterAnnotations();
        for (RecordComponent component : type.getRecordComponents()) {
            MethodHandle accessor = lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1));
            properties.add(new Property(
                    component.getName(),
                    component.getGenericType(),
                    accessor,
                    isNullable(component),
                    false,
                    Stream.of(component.getAnnotations(), onParameters[properties.size()])
                            .flatMap(Stream::of)
                            .distinct()
                            .toList(),
                    false));
        }
        return new Shape(
                type,
                properties,
                calling(lookup.findConstructor(type, MethodType.methodType(void.class, parameters))),
                false);
    }

    private static boolean isNullable(RecordComponent component) {
        return component.getType() == Optional.class
                || Stream.of(component.getAnnotatedType(), component.getAccessor())
                        .flatMap(annotated -> Stream.of(annotated.getAnnotations()))
                        .anyMatch(annotation ->
                                annotation.annotationType().getSimpleName().equals("Nullable"));
    }
}
