package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the mappings of lists, sets and maps have in common. */
interface ContainerCodec extends Codec {
    /** A missing field is read as an empty container, so a null must be stored to come back as one. */
    @Override
    default boolean omitsNull() {
        return false;
    }

    @Override
    default boolean hides(Slice stored) {
        return canHide() && anyLeaf(stored, Codec::hides);
    }

    /** Returns keys in their natural order, if they have one. That of their bytes would put 200 before 100. */
    static Stream<@Nullable Object> inOrder(Set<@Nullable Object> keys) {
        return keys.stream().allMatch(Comparable.class::isInstance)
                        && keys.stream().map(ContainerCodec::kindOf).distinct().count() == 1
                ? keys.stream().sorted()
                : keys.stream();
    }

    private static Class<?> kindOf(@Nullable Object key) {
        return key instanceof Enum<?> constant
                ? constant.getDeclaringClass()
                : Objects.requireNonNull(key).getClass();
    }

    /** Refuses to show several elements or keys as one, since the application would then drop or change those that it cannot see. Only unknown constants may share their stand-in, as that is never written. */
    static void requireNoneHiddenBehindAnother(Codec element, Stream<Slice> stored) {
        Set<@Nullable Object> shown = new HashSet<>();
        if (stored.anyMatch(part -> element.hidesIn(FieldsCodec.class, part)
                || (!element.hidesIn(EnumCodec.class, part) && !shown.add(element.decodeNullable(part))))) {
            throw new MappingException(
                    "A nested set or map has elements or keys that only a newer version can tell apart. "
                            + "Read it with that version.");
        }
    }
}
