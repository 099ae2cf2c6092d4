package dev.hawser.codegen;

import java.util.Comparator;
import java.util.List;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.TypeMirror;
import org.jspecify.annotations.Nullable;

/**
 * How a record is written.
 *
 * @param kinds a message's kinds, the shortest first. Other records have none
 * @param fields in the order of the record's components
 * @param isChecked whether it has a method {@code requireWellFormed}
 */
record Layout(TypeElement type, List<Integer> kinds, List<Field> fields, boolean isChecked) {
    /**
     * One component.
     *
     * @param kinds the kinds that have it, or none if all do
     * @param tag that of an optional field, or else 0
     */
    record Field(
            String name,
            TypeMirror type,
            Encoding encoding,
            List<Integer> kinds,
            Wire.@Nullable Longer longer,
            int tag) {
        boolean isIn(int kind) {
            return kinds.isEmpty() || kinds.contains(kind);
        }
    }

    String name() {
        return type.getSimpleName().toString();
    }

    List<Field> optionalFields() {
        return fields.stream().filter(field -> field.tag != 0).toList();
    }

    /** Returns the fields that follow the kind. */
    List<Field> inWrittenOrder() {
        return fields.stream()
                .filter(field -> field.tag == 0)
                .sorted(Comparator.comparing(field -> field.longer == null || !field.longer.first()))
                .toList();
    }
}
