package dev.hawser.client.collections;

import dev.hawser.ChangeSet;
import dev.hawser.MappingException;
import dev.hawser.NoSuchShareException;
import dev.hawser.ReadContext;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.mapping.ByClass;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.mapping.Shape;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.values.KeyForm.Part;
import dev.hawser.kernel.values.KeyType;
import java.lang.invoke.MethodType;
import java.lang.reflect.Type;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Java class that can serve as a key, and how it is stored. A key is taken apart into strings, longs and UUIDs, which
 * sort as it does. A record gives the parts of its components in their order, and anything else gives one part.
 */
final class KeyClass<K> {
    private static final Map<Class<?>, Splitter> SCALARS = Map.ofEntries(
            Map.entry(String.class, new Scalar(Part.STRING, key -> (String) key)),
            Map.entry(UUID.class, new Scalar(Part.UUID, key -> (UUID) key)),
            Map.entry(Long.class, whole(part -> (Long) part)),
            Map.entry(Integer.class, whole(part -> Math.toIntExact((Long) part))),
            Map.entry(LocalDate.class, new Scalar(Part.DATE, key -> dated(key.toString()))),
            Map.entry(LocalDateTime.class, new Scalar(Part.DATE_TIME, key -> dated(key.toString()))),
            Map.entry(YearMonth.class, new Scalar(Part.MONTH, key -> dated(key.toString()))),
            Map.entry(LocalTime.class, new Scalar(Part.TIME, Object::toString)),
            Map.entry(Instant.class, new Scalar(Part.INSTANT, key -> dated(Part.INSTANT.spell(key)))));

    private static final ByClass<KeyClass<?>> BY_CLASS = new ByClass<>() {
        @Override
        protected KeyClass<?> computeValue(Class<?> type) {
            return new KeyClass<>(type);
        }
    };

    private final Class<K> type;
    private final Splitter splitter;
    private final List<Part> kinds;
    private final boolean hasTime;

    /** The names of its parts, or none if their types alone show their order. */
    private final List<String> partNames;

    private KeyClass(Class<K> type) {
        this.type = type;
        splitter = splitterOf(type, List.of());
        kinds = splitter.scalars().map(Scalar::kind).toList();
        hasTime = kinds.stream().anyMatch(Part::hasSpellings);
        boolean hasLikeParts =
                kinds.stream().map(kind -> kind.stored).distinct().count() < kinds.size();
        partNames = hasLikeParts ? splitter.namesUnder("").toList() : List.of();
    }

    @SuppressWarnings("unchecked")
    static <K> KeyClass<K> of(Class<K> type) {
        return (KeyClass<K>) BY_CLASS.get(type);
    }

    KeyType stored() {
        return splitter instanceof Scalar scalar ? scalar.kind().stored : KeyType.TUPLE;
    }

    /** Many classes are stored as strings or as tuples, so that only a key's form shows whether a date or a record is the right one. */
    boolean hasOwnForm() {
        return stored() == KeyType.TUPLE || kinds.get(0).isDateOrTime();
    }

    KeyForm formIn(CollectionKey collection) {
        return new KeyForm(collection.prefix(), kinds);
    }

    /** The check builds no key, since a constant that this version lacks, or a value or spelling that it rejects, is no sign of another type. */
    KeyTypeCheck checkFor(CollectionKey collection) {
        return new KeyTypeCheck(
                collection,
                hasOwnForm() ? formIn(collection) : null,
                type,
                partNames.isEmpty() ? null : new KeyNames(collection, formIn(collection), type, partNames));
    }

    @SuppressWarnings("unchecked") // It is only given that key.
    static KeyClass<Object> ofKey(Object key) {
        Class<?> type = key instanceof Enum<?> constant ? constant.getDeclaringClass() : key.getClass();
        return (KeyClass<Object>) of(type);
    }

    /** Returns its keys in a collection, or throws if the share's note has their parts in another order. */
    Keys checkedBy(StoredCollection collection, ShareReader share) {
        collection.keyCheck.requireOrderOfParts(share);
        return new Keys(collection.keys);
    }

    /** Does the same for the share as some changes leave it. If they are not about it, they have no key to read. */
    Keys checkedBy(StoredCollection collection, ChangeSet changes) {
        ShareReader after = Raw.after(changes, collection.share);
        return after == null ? new Keys(collection.keys) : checkedBy(collection, after);
    }

    /** Does the same with a copy of a share's notes, which is null if the share was deleted before they could be fetched. */
    Keys checkedBy(String share, CollectionKey collection, @Nullable Pages notes) {
        if (!partNames.isEmpty()) {
            if (notes == null) {
                throw new NoSuchShareException(share);
            }
            new KeyNames(collection, formIn(collection), type, partNames).check(share, notes);
        }
        return new Keys(collection);
    }

    /** Returns the stored form of a key that is not yet used: a bound of what is to be fetched, or the target of a reference. Its use is checked. */
    Key toCheckLater(CollectionKey collection, K key) {
        return new Keys(collection).store(key);
    }

    /** Returns a key as it is stored, but throws if the entry is there only under another spelling of its time. It would look absent. */
    Key locate(StoredCollection collection, ReadContext context, K key) {
        Keys keys = partNames.isEmpty()
                ? new Keys(collection.keys)
                : checkedBy(collection, Raw.reader(context, collection.share));
        Key stored = keys.store(key);
        Key other = hasTime ? collection.reader(context).otherSpellingOf(stored) : null;
        if (other != null) {
            var unused = keys.at(other);
        }
        return stored;
    }

    /** Turns keys into bytes and back. Nothing else can, and only a check against the share's notes gives one of these. */
    final class Keys {
        private final CollectionKey collection;

        private Keys(CollectionKey collection) {
            this.collection = collection;
        }

        Key store(K key) {
            Objects.requireNonNull(key, () -> "A key in '" + collection.name() + "' cannot be null.");
            if (splitter instanceof Scalar scalar) {
                return collection.keyOf(scalar.toPart().apply(key));
            }
            List<Object> parts = new ArrayList<>();
            splitter.split(key, parts);
            return collection.keyOf(parts);
        }

        @SuppressWarnings("unchecked") // The class of a primitive cannot cast its own box.
        K at(Key stored) {
            try {
                return (K) splitter.join(
                        formIn(collection).partsOf(collection, stored).iterator());
            } catch (RuntimeException e) {
                throw KeyTypeCheck.isNo(type, stored, e);
            }
        }
    }

    private static Splitter splitterOf(Class<?> type, List<Class<?>> enclosing) {
        Splitter scalar = SCALARS.get(MethodType.methodType(type).wrap().returnType());
        if (scalar != null) {
            return scalar;
        }
        if (type.isEnum()) {
            Map<String, Object> byName = new HashMap<>();
            Stream.of(type.getEnumConstants()).forEach(constant -> byName.put(((Enum<?>) constant).name(), constant));
            return new Scalar(
                    Part.STRING,
                    key -> {
                        ObjectMapper.requireWhole(key);
                        return ((Enum<?>) key).name();
                    },
                    name -> Objects.requireNonNull(byName.get((String) name), "This version lacks that constant."));
        }
        Shape shape = enclosing.contains(type) ? null : Shape.of(type);
        if (shape == null || shape.properties().isEmpty()) {
            throw unsupported(type);
        }
        List<Class<?>> path =
                Stream.concat(enclosing.stream(), Stream.<Class<?>>of(type)).toList();
        List<Splitter> components = new ArrayList<>();
        for (Shape.Property property : shape.properties()) {
            if (!(property.type() instanceof Class<?> plain)) {
                throw unsupported(property.type());
            }
            components.add(splitterOf(plain, path));
        }
        return new Tuple(shape, components);
    }

    private static MappingException unsupported(Type type) {
        return new MappingException(
                type.getTypeName() + " cannot be a key, or a part of one. Use String, Long, Integer, UUID, "
                        + "an enum, LocalDate, LocalTime, LocalDateTime, YearMonth, Instant, or a record of those.");
    }

    private static Scalar whole(Function<Object, Object> narrow) {
        return new Scalar(Part.INTEGER, key -> ((Number) key).longValue(), narrow);
    }

    /** Text with a sign or a fifth digit in its year would sort out of order. */
    private static String dated(String text) {
        if (text.indexOf('-') != "yyyy".length()) {
            throw new IllegalArgumentException("The year of a key must be from 0 to 9999, unlike that of " + text
                    + ". For a scan without a bound, pass null.");
        }
        return text;
    }

    private interface Splitter {
        void split(Object key, List<Object> parts);

        Object join(Iterator<?> parts);

        Stream<Scalar> scalars();

        /** Returns a name for each part, such as {@code slot.row}. */
        default Stream<String> namesUnder(String path) {
            return Stream.of(path);
        }
    }

    private record Scalar(Part kind, Function<Object, Object> toPart, Function<Object, Object> fromPart)
            implements Splitter {
        Scalar(Part kind, Function<Object, Object> toPart) {
            this(kind, toPart, kind::read);
        }

        @Override
        public void split(Object key, List<Object> parts) {
            parts.add(toPart.apply(key));
        }

        @Override
        public Object join(Iterator<?> parts) {
            Object part = parts.next();
            Object key = fromPart.apply(part);
            Object own = kind.isDateOrTime() ? toPart.apply(key) : part;
            if (!own.equals(part)) {
                throw new IllegalArgumentException("Its writer must spell that as " + own
                        + ". To move the entry, open its collection with strings for times.");
            }
            return key;
        }

        @Override
        public Stream<Scalar> scalars() {
            return Stream.of(this);
        }
    }

    private record Tuple(Shape shape, List<Splitter> components) implements Splitter {
        @Override
        public Stream<Scalar> scalars() {
            return components.stream().flatMap(Splitter::scalars);
        }

        @Override
        public Stream<String> namesUnder(String path) {
            return IntStream.range(0, components.size()).boxed().flatMap(i -> {
                String name = shape.properties().get(i).storedAs();
                return components.get(i).namesUnder(path.isEmpty() ? name : path + "." + name);
            });
        }

        @Override
        public void split(Object key, List<Object> parts) {
            ObjectMapper.requireWhole(key);
            for (int i = 0; i < components.size(); i++) {
                Shape.Property property = shape.properties().get(i);
                Object component = Objects.requireNonNull(
                        property.in(key), () -> "The " + property.name() + " of the key " + key + " cannot be null.");
                components.get(i).split(component, parts);
            }
        }

        @Override
        public Object join(Iterator<?> parts) {
            Object[] given =
                    components.stream().map(component -> component.join(parts)).toArray();
            Object key = shape.build(given);
            for (int i = 0; i < given.length; i++) {
                Object kept = shape.properties().get(i).in(key);
                if (!given[i].equals(kept)
                        && (kept == null || !partsOf(i, given[i]).equals(partsOf(i, kept)))) {
                    throw new IllegalArgumentException(
                            "Its constructor makes that " + key
                                    + ", which names another entry. To move the entry, use a record that takes its parts as they are.");
                }
            }
            return key;
        }

        private List<Object> partsOf(int component, Object value) {
            List<Object> parts = new ArrayList<>();
            components.get(component).split(value, parts);
            return parts;
        }
    }
}
