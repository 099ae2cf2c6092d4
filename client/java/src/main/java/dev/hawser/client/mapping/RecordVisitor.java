package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Tag;
import org.jspecify.annotations.Nullable;

/** Is told of each record in what is stored, at any depth. */
interface RecordVisitor {
    /** The type is null for a choice of a sealed type that this version lacks. */
    void visit(@Nullable RecordCodec type, Slice fields);

    /** Visits the records in a value. It passes over what is damaged, since to write over that is the only way to repair it. */
    default void visitValue(Codec codec, Slice stored) {
        try {
            codec.anyLeaf(stored, (leaf, part) -> {
                if (leaf instanceof FieldsCodec choices && Tag.RECORD.marks(part)) {
                    visitFields(choices, Tag.RECORD.payload(part));
                }
                return false;
            });
        } catch (MalformedException damaged) {
            // Nothing can have been read from it, and so nothing copied.
        }
    }

    /** Visits the record that has these fields, and those inside it. */
    default void visitFields(FieldsCodec codec, Slice fields) {
        RecordCodec type = codec.recordIn(fields);
        visit(type, fields);
        if (type != null) {
            visitComponents(type, fields);
        }
    }

    default void visitComponents(RecordCodec type, Slice fields) {
        FieldCursor cursor = new FieldCursor(fields);
        for (Component component : type.components()) {
            Slice value = cursor.advanceTo(component.storedName());
            if (value != null) {
                visitValue(component.codec(), value);
            }
        }
    }
}
