package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.Ref;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Stream;

/** Builds the codec of a class and of all that it holds or refers to, so that an unsupported type fails before any write. */
final class Codecs {
    private static final List<Class<?>> GENERIC_TYPES =
            List.of(List.class, Set.class, Map.class, Optional.class, Ref.class);

    private static final List<Class<?>> SORTED_TYPES =
            List.of(SortedSet.class, NavigableSet.class, SortedMap.class, NavigableMap.class);

    /** The records and sealed types met so far, so that one which holds its own type ends the recursion. */
    private final Map<Class<?>, FieldsCodec> records = new HashMap<>();

    private Codecs() {}

    static Codec of(Class<?> type) {
        return new Codecs().build(type, "the collection's value");
    }

    /** Takes the class of a value, and returns that by which it is mapped. A zone, a constant with a body or a converted interface has another as its own. */
    static Class<?> mappedAs(Class<?> actual) {
        Class<?> parent = actual.getSuperclass();
        Class<?> own = parent != null && parent.isEnum() ? parent : actual;
        Class<?> mapped = withSupertypes(own)
                .filter(type -> ScalarCodec.of(type) != null || Converter.of(type) != null)
                .findFirst()
                .orElse(own);
        return mapped == own || own.isEnum() || Shape.of(own) != null ? own : mapped;
    }

    private static Stream<Class<?>> withSupertypes(Class<?> type) {
        return Stream.concat(
                Stream.of(type),
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
                        .flatMap(Codecs::withSupertypes));
    }

    /** Returns the mappings of all records that values of these mappings can be or hold. */
    static List<RecordCodec> recordsIn(List<Codec> roots) {
        List<RecordCodec> records = new ArrayList<>();
        Set<Codec> seen = new HashSet<>();
        for (var open = new ArrayDeque<>(roots); !open.isEmpty(); ) {
            Codec codec = open.pop();
            if (seen.add(codec)) {
                open.addAll(codec.parts());
                if (codec instanceof RecordCodec record) {
                    records.add(record);
                }
            }
        }
        return records;
    }

    private Codec build(Type type, String place) {
        if (type instanceof Class<?> plain) {
            return buildPlain(plain, place);
        }
        if (type instanceof ParameterizedType generic) {
            return buildGeneric(generic, place);
        }
        // Kotlin declares its lists and maps so.
        if (type instanceof WildcardType wildcard && wildcard.getUpperBounds()[0] != Object.class) {
            return build(wildcard.getUpperBounds()[0], place);
        }
        throw unsupported(type, place, "Name a concrete type, without wildcards or type variables.");
    }

    private Codec buildPlain(Class<?> type, String place) {
        Codec known = records.containsKey(type) ? records.get(type) : ScalarCodec.of(type);
        if (known != null) {
            return known;
        }
        Converter converter = Converter.of(type);
        Codec converted = converter == null ? null : converter.scalarCodec();
        if (converted != null) {
            return converted;
        }
        Codec codec = buildWithParts(type, place);
        if (converter == null) {
            Converter.ruleOut(type);
        }
        return codec;
    }

    private Codec buildWithParts(Class<?> type, String place) {
        if (type.isEnum() && Converter.of(type) == null) {
            return new EnumCodec(type);
        }
        Shape shape = Shape.of(type);
        if (shape != null) {
            RecordCodec codec = new RecordCodec(shape);
            records.put(type, codec);
            codec.mapComponents(this::build);
            return codec;
        }
        if (isChoice(type)) {
            SealedCodec codec = new SealedCodec(type);
            records.put(type, codec);
            leavesOf(type).distinct().forEach(leaf -> codec.permit(leaf, buildLeaf(leaf, type)));
            return codec;
        }
        throw unsupported(type, place, adviceFor(type));
    }

    private RecordCodec buildLeaf(Class<?> leaf, Class<?> sealed) {
        Shape shape = Shape.of(leaf);
        if (shape == null) {
            throw unsupported(leaf, "a choice of " + sealed.getSimpleName(), "Make it a record.");
        }
        RecordCodec codec = new RecordCodec(shape);
        codec.mapComponents(this::build);
        return codec;
    }

    private static Stream<Class<?>> leavesOf(Class<?> type) {
        return isChoice(type) ? Stream.of(type.getPermittedSubclasses()).flatMap(Codecs::leavesOf) : Stream.of(type);
    }

    private static boolean isChoice(Class<?> type) {
        return type.isSealed() && !type.isEnum() && Modifier.isAbstract(type.getModifiers());
    }

    private Codec buildGeneric(ParameterizedType type, String place) {
        Class<?> raw = (Class<?>) type.getRawType();
        Type[] arguments = type.getActualTypeArguments();
        if (raw == List.class) {
            return new ListCodec(build(arguments[0], place));
        }
        if (raw == Set.class) {
            return new SetCodec(build(arguments[0], place));
        }
        if (raw == Map.class) {
            return new MapCodec(build(arguments[0], place), build(arguments[1], place));
        }
        if (SORTED_TYPES.contains(raw)) {
            if (!(arguments[0] instanceof Class<?> key && Comparable.class.isAssignableFrom(key))) {
                throw unsupported(type, place, "Its keys must be Comparable.");
            }
            Codec keys = build(key, place);
            return new SortedCodec(
                    arguments.length == 1 ? new SetCodec(keys) : new MapCodec(keys, build(arguments[1], place)));
        }
        if (raw == Optional.class) {
            return new OptionalCodec(build(arguments[0], place));
        }
        if (raw == Ref.class && arguments[0] instanceof Class<?> target) {
            buildPlain(target, place);
            return new RefCodec(target);
        }
        throw unsupported(type, place, raw == Ref.class ? "Name the class of its target." : adviceFor(raw));
    }

    private static String adviceFor(Class<?> type) {
        if (GENERIC_TYPES.contains(type)) {
            return "Make it a component of a record, with its type arguments.";
        }
        if (type.isArray()) {
            return "Use a List; the only supported array is byte[].";
        }
        if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
            return "Declare it as List, Set, Map, SortedSet or SortedMap.";
        }
        if (java.util.Date.class.isAssignableFrom(type)) {
            return "Use Instant, or another type of java.time.";
        }
        if (type.getTypeParameters().length > 0) {
            return "Use a type without type parameters.";
        }
        if (Shape.isKotlin(type)) {
            return "Use a data class, an enum class, or a sealed type compiled for JVM target 17 or later.";
        }
        if (type.isInterface()) {
            return "Use a record. For a choice of records, make the interface sealed.";
        }
        return "Use a record, an enum or one of the types that the documentation of Share lists, or call Converters.register.";
    }

    private static MappingException unsupported(Type type, String place, String advice) {
        return new MappingException("Cannot share " + type.getTypeName() + ", the type of " + place + ". " + advice);
    }
}
