package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import kotlin.jvm.JvmClassMappingKt;
import kotlin.reflect.KClass;
import kotlin.reflect.KFunction;
import kotlin.reflect.KParameter;
import kotlin.reflect.full.KClasses;
import kotlin.reflect.jvm.KCallablesJvm;
import kotlin.reflect.jvm.ReflectJvmMapping;
import org.jspecify.annotations.Nullable;

/** Finds the shape of a Kotlin class. Nothing else names Kotlin's libraries, and this is loaded only if they are there. */
final class KotlinShapes {
    private KotlinShapes() {}

    /** Returns the shape of a data class or an object, or null for any other class. */
    static @Nullable Shape of(Class<?> type) throws ReflectiveOperationException {
        KClass<?> kotlin = JvmClassMappingKt.getKotlinClass(type);
        KFunction<?> constructor = KClasses.getPrimaryConstructor(kotlin);
        if (constructor == null) {
            return Modifier.isAbstract(type.getModifiers()) ? null : ofObject(type);
        }
        if (!kotlin.isData()) {
            return null;
        }
        MethodHandles.Lookup lookup = Shape.lookupFor(type);
        List<KParameter> parameters = constructor.getParameters();
        List<Shape.Property> properties = new ArrayList<>();
        for (KParameter parameter : parameters) {
            properties.add(propertyFor(parameter, type, lookup));
        }
        KCallablesJvm.setAccessible(constructor, true);
        Shape.Builder direct = Shape.calling(
                lookup.unreflectConstructor(Objects.requireNonNull(ReflectJvmMapping.getJavaConstructor(constructor))));
        // Only Kotlin's reflection can leave arguments out, but it is slower, and most objects have every field.
        return new Shape(
                type,
                properties,
                arguments -> Arrays.asList(arguments).contains(Shape.DEFAULT)
                        ? buildWithDefaults(constructor, arguments)
                        : direct.build(arguments),
                false);
    }

    private static @Nullable Shape ofObject(Class<?> type) throws ReflectiveOperationException {
        if (Stream.of(type.getFields()).noneMatch(field -> field.getName().equals("INSTANCE"))) {
            return null;
        }
        if (JvmClassMappingKt.getKotlinClass(type).isData()) {
            // All instances of a data object are equal, so each value can be read as one of its own, with its unknown
            // parts.
            MethodHandle constructor = Shape.lookupFor(type).findConstructor(type, MethodType.methodType(void.class));
            return new Shape(type, List.of(), Shape.calling(constructor), false);
        }
        MethodHandle instance = Shape.lookupFor(type).findStaticGetter(type, "INSTANCE", type);
        return new Shape(type, List.of(), Shape.calling(instance), true);
    }

    private static Shape.Property propertyFor(KParameter parameter, Class<?> type, MethodHandles.Lookup lookup)
            throws ReflectiveOperationException {
        String name = Objects.requireNonNull(parameter.getName());
        if (parameter.getType().getClassifier() instanceof KClass<?> declared && declared.isValue()) {
            throw new MappingException("Cannot share " + type.getSimpleName() + "." + name + ", because "
                    + declared.getSimpleName() + " is a value class. Use the type that it wraps, or a data class.");
        }
        Field field = type.getDeclaredField(name);
        MethodHandle accessor = lookup.unreflectGetter(field).asType(MethodType.genericMethodType(1));
        return new Shape.Property(
                name,
                field.getGenericType(),
                accessor,
                parameter.getType().isMarkedNullable(),
                parameter.isOptional(),
                parameter.getAnnotations(),
                !Modifier.isFinal(field.getModifiers()));
    }

    private static Object buildWithDefaults(KFunction<?> constructor, @Nullable Object[] arguments) throws Throwable {
        Map<KParameter, @Nullable Object> given = new HashMap<>();
        for (KParameter parameter : constructor.getParameters()) {
            if (!Shape.DEFAULT.equals(arguments[parameter.getIndex()])) {
                given.put(parameter, arguments[parameter.getIndex()]);
            }
        }
        try {
            return constructor.callBy(given);
        } catch (Exception e) {
            throw e instanceof InvocationTargetException wrapper ? wrapper.getTargetException() : e;
        }
    }
}
