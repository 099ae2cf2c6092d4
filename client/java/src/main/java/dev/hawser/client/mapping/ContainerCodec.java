package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import java.util.stream.Stream;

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

    /** Refuses to show several elements or keys as one, since the application would then drop or change those that it cannot see. */
    static void requireNoneHiddenBehindAnother(Codec element, Stream<Slice> stored) {
        if (stored.anyMatch(part -> element.hidesIn(FieldsCodec.class, part))) {
            throw new MappingException(
                    "A nested set or map has elements or keys that only a newer version can tell apart. "
                            + "Read it with that version.");
        }
    }
}
